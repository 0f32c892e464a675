package access

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

func policyOf(keys ...byte) *charter.Policy {
	p := new(charter.Policy)
	for _, k := range keys {
		p.Requesters = append(p.Requesters, charter.Requester{Name: string('a' + k), Key: (&Key{k})[:]})
	}
	return p
}

func TestTheIndexAgreesWithThePoliciesThroughRandomChanges(t *testing.T) {
	rng, keys := rand.New(rand.NewPCG(1, 2)), new(Keys)
	var policies []*charter.Policy
	for range 500 {
		n := rng.IntN(min(len(policies)+1, 20))
		if n == len(policies) {
			policies = append(policies, nil)
		}
		policies[n] = policyOf(slices.DeleteFunc([]byte{0, 1, 2, 3}, func(k byte) bool { return rng.IntN(2<<(2*k)) > 0 })...)
		keys.Set(uint32(n), 0, policies[n])
		for k := range byte(4) {
			var want []Listing
			for i, p := range policies {
				name, listed := p.Requester((&Key{k})[:])
				if listed {
					want = append(want, Listing{uint32(i), request.Qualify(uint32(i), name)})
				}
				if shown := (Scope{Treasury: request.All, Key: &Key{k}}).Shows(keys, request.Qualify(uint32(i), string('a'+k))); shown != listed {
					t.Fatalf("key %d in treasury %d: shown %t, listed %t", k, i, shown, listed)
				}
			}
			if got := keys.Listings(Key{k}, 0, 100); !slices.Equal(got, want) || keys.Listed(Key{k}) != (want != nil) {
				t.Fatalf("key %d has %v, want %v", k, got, want)
			}
		}
	}
}

func TestABatchTakesOnlyAShareThatIsItsKeys(t *testing.T) {
	keys := new(Keys)
	for n, p := range []*charter.Policy{policyOf(0), policyOf(1), policyOf(1), policyOf(2)} {
		keys.Set(uint32(n), 0, p)
	}
	for _, c := range []struct {
		key        byte
		treasuries []uint32
		want       Share
	}{
		{0, []uint32{1, 1, 0}, Share{Treasury: 0, Requester: "a"}},
		{1, []uint32{1, 2, 2}, Share{Treasury: 2, Requester: "2/b"}},
		{1, []uint32{1, 2, 1, 2}, Spanning(Key{1})},
		{1, []uint32{3, 3, 1}, Spanning(Key{1})},
		{9, []uint32{0}, Spanning(Key{9})},
	} {
		b := &request.Batch{Key: Key{c.key}}
		for _, n := range c.treasuries {
			b.Items = append(b.Items, request.Withdrawal{Treasury: n})
		}
		if got := keys.ShareOf(b); got != c.want {
			t.Errorf("key %d for %v takes %v", c.key, c.treasuries, got)
		}
	}
}

func TestRunsAgreeWithAMap(t *testing.T) {
	rng, x, want := rand.New(rand.NewPCG(3, 4)), index{}, map[uint32]string{}
	for range 5000 {
		if n, name := uint32(rng.IntN(12)), []string{"", "a", "a", "a", "b"}[rng.IntN(5)]; name == "" {
			x.listIf(false, Key{}, n)
			delete(want, n)
		} else {
			x.list(Key{}, n, name)
			want[n] = name
		}
		rs, changes := x[Key{}], 0
		for n := range uint32(13) {
			if rs.name(n) != want[n] {
				t.Fatalf("treasury %d has %q in %v, want %q", n, rs.name(n), rs, want[n])
			}
			if want[n] != "" && want[n] != want[n+1] {
				changes++
			}
		}
		if len(rs) != changes || len(slices.Collect(rs.from(0))) != len(want) {
			t.Fatalf("%v stands for %v", rs, want)
		}
	}
}

func TestTreasuriesWithTheSameRequestersTakeLittleMemory(t *testing.T) {
	const treasuries = 1000
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	p := new(charter.Policy)
	for k := range 256 {
		p.Requesters = append(p.Requesters, charter.Requester{Name: fmt.Sprint("desk-", k), Key: (&Key{byte(k)})[:]})
	}
	before, keys := heap(), new(Keys)
	for n := range uint32(treasuries) {
		keys.Set(n, 0, p)
	}
	if each := (heap() - before) / treasuries; each > 1000 || keys.Requester(Key{7}, 999) != "999/desk-7" {
		t.Errorf("each takes %d bytes", each)
	}
}
