package gateway

import (
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/client"
)

func TestAFloodHoldsUpNoOtherTreasurysWebhook(t *testing.T) {
	const flood, batch = 3 * maxQueue, 100
	w, sequence := newWorld(t), regexp.MustCompile(`"type":"deposit.confirmed","sequence":(\d+)`)
	for range flood / 1000 {
		w.group.DepositTo(1, 0, 1000, 5000)
	}
	w.group.DepositTo(0, 0, 1, 5000)
	var mu sync.Mutex
	var taken []uint64
	hasRead := make(chan struct{})
	s := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		select {
		case <-hasRead:
		case <-r.Context().Done():
			return
		}
		mu.Lock()
		defer mu.Unlock()
		for _, match := range sequence.FindAllSubmatch(body, -1) {
			n, _ := strconv.ParseUint(string(match[1]), 10, 64)
			taken = append(taken, n)
		}
	}))
	t.Cleanup(s.Close)
	c := w.client(client.All)
	cursor, err := openState(t).Cursor(c, 20)
	w.must(err)
	hook := &Webhook{Client: c, Filter: client.Filter{Deposits: true}, Endpoint: NewEndpoint(s.URL, nil), Cursor: cursor, Batch: batch, Log: slog.New(slog.DiscardHandler)}
	g := w.run(&Gateway{Client: c, Token: token, Webhook: hook})
	last := *get[healthReport](g, "health").Cursor
	w.eventually("it has read past the flood", func() bool { return hook.queues.progress().At == last })
	close(hasRead)
	w.eventually("all were taken", func() bool { return hook.queues.progress().start() == last })

	mu.Lock()
	defer mu.Unlock()
	quiet := slices.Index(taken, last)
	require.LessOrEqual(t, quiet, 2*batch)
	require.Len(t, taken, flood+1)
	require.IsIncreasing(t, slices.Delete(taken, quiet, quiet+1))
}

// The streams, the back end, rejections and restarts take their steps in any order.
func TestQueuesSkipNoEventAndKeepEachTreasurysOrder(t *testing.T) {
	stopped, cancel := context.WithCancel(t.Context())
	cancel()
	var cuts, waits, parkings int
	for seed := range uint64(4) {
		r := rand.New(rand.NewPCG(seed, 1))
		all, open := make([]message, 5*maxQueue), map[uint32][]uint64{}
		for i := range all {
			all[i] = message{Sequence: uint64(2*i + 2), treasury: []uint32{0, 0, 0, 0, 1, 1, 1, 2, 3}[r.IntN(9)]}
			open[all[i].treasury] = append(open[all[i].treasury], all[i].Sequence)
		}
		end, followed := all[len(all)-1].Sequence, []uint32{0, 1, 2, 3}
		q, read := new(queues), uint64(0)
		q.reset(progress{Followed: followed}, 1+int(seed%2))
		for q.progress().start() < end || len(q.progress().unlisted()) > 0 {
			switch step := r.IntN(200); {
			case step < 50:
				for range r.IntN(4000) {
					if read >= end || q.add(stopped, all[read/2], func() { waits++ }) != nil {
						break
					}
					read = all[read/2].Sequence
				}
				q.reach(read)
			case step < 100:
				treasury, at, err := q.nextRefill(stopped)
				for left := r.IntN(6000); err == nil && left > 0; left-- {
					at++
					var m *message
					if at%2 == 0 && at <= end {
						m = &all[at/2-1]
					}
					if !q.refill(treasury, at, m) {
						break
					}
				}
			case step < 198:
				turn := q.turn(r.IntN(500))
				turn = turn[:r.IntN(len(turn)+1)]
				for _, e := range turn {
					if e.Sequence != open[e.treasury][0] {
						t.Fatalf("seed %d: treasury %d got %d, want %d", seed, e.treasury, e.Sequence, open[e.treasury][0])
					}
					open[e.treasury] = open[e.treasury][1:]
				}
				q.take(turn)
			case step == 198 && q.total > 0:
				q.park(q.turn(1)[0].treasury)
				parkings++
			default:
				from := q.progress()
				from.Followed = followed
				q.reset(from, q.mayCut)
				read = from.start()
			}
			cuts += len(q.cuts)
			p := q.progress()
			for treasury, left := range open {
				require.True(t, len(left) == 0 || p.of(treasury) < left[0], "seed %d: the cursor of treasury %d has passed an event", seed, treasury)
				require.LessOrEqual(t, len(q.events[treasury]), maxQueue)
			}
		}
	}
	require.Positive(t, min(cuts, waits, parkings))
}

func TestOneCursorWaitsForEveryTreasuryThatHasNoneOfItsOwn(t *testing.T) {
	p := progress{At: 90, Followed: []uint32{1}}.trailing(map[uint32]uint64{1: 10, 2: 50, 3: 30, 4: 70})
	require.Equal(t, progress{At: 30, Followed: []uint32{1}, Behind: map[uint32]uint64{1: 10}}, p)
}
