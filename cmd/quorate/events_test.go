package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/base/sleep"
	"quorate/internal/identity/charter/chartertest"
)

func TestEventsGivesUpOnHeartbeatsFromThePast(t *testing.T) {
	stuck := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for sleep.For(r.Context(), 10*time.Millisecond) {
			fmt.Fprintln(w, `{"cursor":0}`)
			w.(http.Flusher).Flush()
		}
	}))
	defer stuck.Close()
	g := chartertest.New(5, 7)
	c, err := client.New(client.Config{Charter: g.Charter, Key: g.Requester, URLs: slices.Repeat([]string{stuck.URL}, 7)})
	require.NoError(t, err)
	defer c.Close()

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s := session{Client: c, clientFlags: &clientFlags{timeout: 500 * time.Millisecond}}
	require.ErrorContains(t, s.printEvents(ctx, s.Events, client.Filter{}, 0, 5, false), "after cursor 0 did not come")
}

// lingering holds the command up at the end of each run of events, as a slow reader of its output would.
type lingering struct{ context.Context }

func (lingering) Err() error {
	time.Sleep(time.Hour)
	return nil
}

func TestEventsDoesNotCountItsOwnWaitAgainstTheSigners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		events := func(ctx context.Context, after uint64, _ client.Filter, each func(client.Event) error) error {
			require.NoError(t, each(client.Event{Cursor: &after}))
			return ctx.Err()
		}
		s := session{clientFlags: &clientFlags{timeout: time.Second}}
		require.NoError(t, s.printEvents(lingering{context.Background()}, events, client.Filter{}, 0, 0, true))
	})
}
