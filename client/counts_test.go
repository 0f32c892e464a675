package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/wire"
)

// scripted is a signer whose answers a test writes. With nil it is down.
type scripted func(*http.Request) any

func (scripted) CloseIdleConnections() {}

func (s scripted) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(time.Millisecond)
	answer := s(r)
	if answer == nil {
		return nil, io.EOF
	}
	text, err := json.Marshal(answer)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(text))}, err
}

func withScript(t *testing.T, group *chartertest.Group, answer func(signer int, r *http.Request) any, test func(context.Context, *testing.T, *Client)) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New(Config{Charter: group.Charter, Key: group.Requester, URLs: slices.Repeat([]string{"http://localhost"}, group.Charter.Size())})
		require.NoError(t, err)
		defer time.Sleep(time.Second) // for the tries that outlive the client
		defer c.Close()
		for i, e := range c.signers() {
			e.transport = scripted(func(r *http.Request) any { return answer(i, r) })
		}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		test(ctx, t, c)
	})
}

func TestDepositsEndOnlyWhereEnoughSignersSaySo(t *testing.T) {
	var all []Deposit
	for i := range 12 {
		all = append(all, Deposit{Amount: int64(1000 + i)})
	}
	for name, rows := range map[string]func(signer int) int{
		"one row a page": func(int) int { return 1 },
		"unequal pages":  func(signer int) int { return signer - 2 },
	} {
		t.Run(name, func(t *testing.T) {
			withScript(t, chartertest.New(5, 7), func(signer int, r *http.Request) any {
				after, _ := strconv.Atoi(r.URL.Query().Get("after"))
				if signer < 2 { // liars
					return Deposits{Next: uint64(after)}
				}
				next := min(after+rows(signer), len(all))
				return Deposits{Deposits: all[after:next], Next: uint64(next), More: next < len(all)}
			}, func(ctx context.Context, t *testing.T, c *Client) {
				var got []Deposit
				for page := (Deposits{More: true}); page.More; got = append(got, page.Deposits...) {
					var err error
					page, err = c.Deposits(ctx, page.Next, 1000)
					require.NoError(t, err)
				}
				require.Equal(t, all, got)
			})
		})
	}
}

func TestRequestsEndOnlyWhereEnoughSignersSaySo(t *testing.T) {
	const last = 6
	withScript(t, chartertest.New(5, 7), func(signer int, r *http.Request) any {
		after, _ := strconv.ParseUint(r.URL.Query().Get("after"), 10, 64)
		if signer < 2 { // liars
			return Page{Next: after}
		}
		return Page{Results: []Result{{ID: "a", Status: Received, Number: after + 1}}[:after%2], Next: after + 1, More: after+1 < last}
	}, func(ctx context.Context, t *testing.T, c *Client) {
		var got []Result
		for page := (Page{More: true}); page.More; got = append(got, page.Results...) {
			var err error
			page, err = c.List(ctx, Query{After: page.Next})
			require.NoError(t, err)
		}
		require.Len(t, got, last/2)
	})
}

func TestAQuorumSufficesForAnEstimateInEveryGroup(t *testing.T) {
	want := Estimate{Fee: 300, Limit: 900, Allowed: true}
	for size := 3; size <= 9; size++ {
		for threshold := 1; threshold <= size; threshold++ {
			t.Run(fmt.Sprint(threshold, "-of-", size), func(t *testing.T) {
				group := chartertest.New(threshold, size)
				quorum := group.Charter.Quorum()
				withScript(t, group, func(signer int, _ *http.Request) any {
					switch {
					case signer >= quorum:
						return nil
					case signer < min(group.Charter.Liars(), quorum-group.Charter.WeakQuorum()):
						return wire.Estimates{Estimates: []Estimate{{Fee: -1, Refusal: CodeAmountLimit, Short: true}}}
					}
					return wire.Estimates{Estimates: []Estimate{want}}
				}, func(ctx context.Context, t *testing.T, c *Client) {
					got, err := c.Estimate(ctx, []Withdrawal{withdrawal("a", 5000)})
					require.NoError(t, err)
					require.Equal(t, []Estimate{want}, got)
				})
			})
		}
	}
}

func TestTheCursorOfAllTreasuriesNeedsNoCommonEpoch(t *testing.T) {
	withScript(t, chartertest.New(5, 7), func(signer int, r *http.Request) any {
		if signer >= 5 || r.URL.Query().Has("epoch") {
			return nil
		}
		return Balance{Epoch: uint64(10 + signer), Cursor: uint64(20 + signer)}
	}, func(ctx context.Context, t *testing.T, c *Client) {
		got, err := c.Treasury(All).Balance(ctx)
		require.NoError(t, err)
		require.Equal(t, Balance{Epoch: 12, Cursor: 22}, got)
	})
}
