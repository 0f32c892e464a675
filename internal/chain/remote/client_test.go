package remote

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

// The tests of package node run this client against a real node. These are for a faulty one.
func TestFollowGivesUpOnAFaultyNode(t *testing.T) {
	skipping := protocol.AppendUpdate(nil, protocol.Update{Current: true, FeeRate: 2}, protocol.AppendEntry(nil, &protocol.Entry{Position: 2, Spends: []bitcoin.TxID{{1}}}))
	for want, frames := range map[string][]byte{
		"silent":          protocol.AppendUpdate(nil, protocol.Update{Current: true, FeeRate: 2}, nil),
		"in place of 1":   skipping,
		"above the limit": {0xff, 0xff, 0xff, 0xff},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(protocol.PointHeader, protocol.FormatPoint(ledger.Point{}))
			_, _ = w.Write(frames)
			_ = http.NewResponseController(w).Flush()
			<-r.Context().Done()
		}))
		err := New(server.Listener.Addr().String(), nil).Watch(nil).Follow(t.Context(), ledger.Point{}, func(u ledger.Update) error {
			if len(u.Entries) > 0 {
				t.Errorf("passed on %+v", u)
			}
			return nil
		})
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		server.Close()
	}
}

func TestCallsToAHungNodeShareAFewConnections(t *testing.T) {
	const limit, calls = 3, 20
	var connections atomic.Int64
	arrived, answer := make(chan struct{}, calls), make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, protocol.Totals) {
			arrived <- struct{}{}
			<-answer
			_, _ = w.Write([]byte("{}"))
		}
	}))
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context { connections.Add(1); return ctx }
	server.Start()
	defer server.Close()

	l := New(server.Listener.Addr().String(), nil).WithCallLimit(limit).Watch(nil)
	var calling errgroup.Group
	for range calls {
		calling.Go(func() error { _, err := l.Head(t.Context()); return err })
	}
	for range limit {
		<-arrived
	}
	streamErr := l.Coins(t.Context(), 0, nil) // a stream does not queue behind them
	close(answer)
	if err := errors.Join(streamErr, calling.Wait()); err != nil || connections.Load() != limit+1 {
		t.Errorf("%d connections, %v", connections.Load(), err)
	}
}

func TestOnlyADefiniteNoIsAnAnswer(t *testing.T) {
	for status, silent := range map[int]bool{0: true, http.StatusServiceUnavailable: true, http.StatusBadRequest: false, http.StatusNotFound: false} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if status == 0 {
				panic(http.ErrAbortHandler)
			}
			w.WriteHeader(status)
		}))
		if _, err := New(server.Listener.Addr().String(), nil).Totals(t.Context(), nil); err == nil || errors.Is(err, ledger.ErrNoAnswer) != silent {
			t.Errorf("status %d: %v", status, err)
		}
		server.Close()
	}
}

func TestADepositWaitsOnlyWhileTheNodeAnswers(t *testing.T) {
	const answers = 15 // which take longer than the patience
	var asked atomic.Int64
	thaw := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost || asked.Add(1) > answers {
			<-thaw
		}
	}))
	defer server.Close()
	defer close(thaw)
	c := New(server.Listener.Addr().String(), nil)
	ctx, stop := c.WhileAnswering(t.Context(), nil, time.Second)
	defer stop()
	if err := c.MintMany(ctx, nil, "id", 1000, 1); !errors.Is(err, ledger.ErrNoAnswer) || asked.Load() <= answers {
		t.Errorf("after %d questions: %v", asked.Load(), err)
	}
}
