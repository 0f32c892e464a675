package host

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/wire"
)

// castaway is adrift until it knows of an era.
type castaway struct {
	follower
	until atomic.Uint64
}

func (c *castaway) Adrift() bool { return c.Committee().Era() < c.until.Load() }

// chainServers answers each host's calls with its chain. The others never answer.
type chainServers struct {
	chains map[string][]byte
	calls  atomic.Int64
}

func (s *chainServers) RoundTrip(r *http.Request) (*http.Response, error) {
	s.calls.Add(1)
	chain, ok := s.chains[r.Host]
	if !ok {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	w := httptest.NewRecorder()
	err := json.NewEncoder(w).Encode(wire.Eras{Era: 99, Chain: chain})
	return w.Result(), err
}

func TestASignerPollsOnlyWhileAdriftAndNoServerMisleadsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		founders := chartertest.New(5, 7)
		first := founders.Replacing(6, "hal")
		second := first.Replacing(5, "ida")
		forged := second.Replacing(4, "eve").Committee.Chain()
		forged[len(forged)-1]++
		servers := &chainServers{chains: map[string][]byte{"leaver": first.Committee.Chain(), "hal": second.Committee.Chain(), "liar": forged}}
		p, d := newPoller(), &castaway{follower: follower{known: founders.Committee}}
		p.client.Transport = servers
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go p.keepPolling(ctx, d, func(c *charter.Committee) []string {
			if c.Era() == 0 {
				return []string{"http://frozen", "http://liar", "http://leaver"}
			}
			return []string{"http://frozen", "http://liar", "http://hal"} // which only the first link names
		}, slog.New(slog.DiscardHandler))

		time.Sleep(time.Minute)
		require.Zero(t, servers.calls.Load())
		d.until.Store(2)
		time.Sleep(2 * (pollTimeout + 2*shortestPoll))
		require.Equal(t, second.Committee.Seating(), d.Committee().Seating())
		calls := servers.calls.Load()
		time.Sleep(time.Minute)
		require.Equal(t, calls, servers.calls.Load())
	})
}

func TestManyGroupsThatAreAdriftShareOneBudgetOfPolls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		founders := chartertest.New(5, 7).Committee
		servers, p := &chainServers{chains: map[string][]byte{"peer": nil}}, newPoller()
		p.client.Transport = servers
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		for range 200 {
			d := &castaway{follower: follower{known: founders}}
			d.until.Store(1)
			go p.keepPolling(ctx, d, func(*charter.Committee) []string { return slices.Repeat([]string{"http://peer"}, 7) }, slog.New(slog.DiscardHandler))
		}
		time.Sleep(10 * time.Second)
		require.InDelta(t, 10*pollsPerSecond, servers.calls.Load(), pollsPerSecond)
	})
}

// follower is a [learner] that is no signer.
type follower struct {
	mu    sync.Mutex
	known *charter.Committee
}

func (f *follower) Committee() *charter.Committee {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.known
}

func (f *follower) Learn(chain []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	later, err := f.known.Follow(chain)
	f.known = cmp.Or(later, f.known)
	return err
}
