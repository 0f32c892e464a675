package treasury_test

import (
	"crypto/sha256"
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// withDesks returns a policy with the most requesters. Each seed gives other keys.
func withDesks(p charter.Policy, seed int) *charter.Policy {
	p.Requesters = p.Requesters[:1:1]
	for i := range 255 {
		key := sha256.Sum256(fmt.Append(nil, seed, i))
		p.Requesters = append(p.Requesters, charter.Requester{Name: fmt.Sprint("desk-", i), Key: key[:]})
	}
	return &p
}

func TestTheCacheOfTreasuriesKeepsToItsBytes(t *testing.T) {
	const treasuries, limit = 400, 8 << 20
	for name, c := range map[string]struct{ policies, leastCached, mostCached int }{
		"one policy":     {1, treasuries, treasuries + 1},
		"each one's own": {treasuries, 40, 100},
	} {
		t.Run(name, func(t *testing.T) {
			w := groupUnder(treasury.Version, 1)
			for seed := range c.policies {
				w.Create(treasuries/c.policies, withDesks(*w.Policy(), seed))
			}
			restart(w)
			w.CacheRuleBytes(limit)
			before := liveHeap()
			for n := range w.Treasuries() {
				must(w.Account(n))
			}
			require.Less(t, liveHeap()-before, limit*5/4)
			require.GreaterOrEqual(t, w.CachedAccounts(), c.leastCached)
			require.LessOrEqual(t, w.CachedAccounts(), c.mostCached)
		})
	}
}

func TestTreasuriesThatShareAPolicyKeepTheirOwnLimitsAndChanges(t *testing.T) {
	w := groupUnder(treasury.Version, 1)
	p := withDesks(*w.Policy(), 0)
	p.Requesters[0].Limits.MaxAmount = 5000
	w.Create(3, p)
	for n := range uint32(3) {
		depositCoins(w, n+1, 1, 1e6)
	}
	changed := withDesks(*p, 1)
	changed.Requesters[0].Limits.MaxAmount, changed.Requesters[1].Name = 0, "newcomer"
	w.Carry(charter.Change{Action: charter.SetPolicy, Treasury: 2, Policy: changed})
	require.True(t, w.Settle(100))
	for n, want := range []request.Code{request.CodeAmountLimit, "", request.CodeAmountLimit} {
		item := payout("large", 6000)
		item.Treasury = uint32(n + 1)
		a := sendAs(w, requester, item)
		require.Equal(t, []any{want, request.Qualify(item.Treasury, requester)}, []any{code(a), a.Requester})
	}
	restart(w)
	require.Empty(t, must(w.FormerRequesters(3, 1)))
	require.Len(t, must(w.FormerRequesters(2, 1)), 255)
}
