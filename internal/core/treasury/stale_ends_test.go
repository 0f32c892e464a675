package treasury_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
)

// oldSigner is one signer of a group that is past request 2^28, and whose treasury 1 lets requests gather.
type oldSigner struct {
	*treasurytest.World
	t   *testing.T
	odd bool // it restarts or saves where its peers don't
}

func newOldSigner(t *testing.T, plan treasurytest.Speaking, odd bool) oldSigner {
	s := oldSigner{plan.New(memstore.New().State, treasurytest.Coins(1, 1e9)), t, odd}
	p := s.Group.Charter.Policy
	p.ShareUpTo, p.ShareWait = 100, time.Second
	s.Create(1, &p)
	s.Settle(100)
	s.DepositTo(1, 1e9)
	s.drain()
	s.SkipRequests(1 << 28)
	s.ask(60)
	check(s.Flush(nil))
	return s
}

func (s oldSigner) ask(n int) {
	for i := range n {
		s.Send(request.Withdrawal{Treasury: 1, ID: fmt.Sprint("r", s.Epoch, "-", i), Script: treasurytest.Payee, Amount: 5000})
	}
	s.Step()
}

func (s oldSigner) run(epochs int) {
	for range epochs {
		s.Step()
	}
}

func (s oldSigner) drain() { s.run(4 * perSecond) }

// strand empties the line, whose end was saved apart, and saves again.
func (s oldSigner) strand() {
	s.drain()
	check(s.Flush(nil))
}

func (s oldSigner) upgrade(plan int) {
	s.Speaks = plan
	s.run(10)
	require.Equal(s.t, plan, s.Version())
}

func (s oldSigner) mayRestart() {
	if s.odd {
		s.Evict(1)
	}
}

func (s oldSigner) maySave() {
	if s.odd {
		check(s.Flush(nil))
	}
}

func TestOldGroupsStoreTheSameWheneverTheySaveOrRestart(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(oldSigner){
		"a restart after the page was left": func(s oldSigner) {
			s.strand()
			s.mayRestart()
			s.upgrade(treasury.Version)
			s.ask(1)
			s.drain()
		},
		"a save during a later burst": func(s oldSigner) {
			s.strand()
			s.Evict(1)
			s.upgrade(treasury.Version)
			s.ask(60)
			s.maySave()
			s.drain()
		},
		"a line that still has its page": func(s oldSigner) {
			s.mayRestart()
			s.upgrade(treasury.Version)
			s.ask(1)
			check(s.Flush(nil))
			s.Evict(1)
			s.drain()
			require.Zero(s.t, must(s.Account(1)).Line().Parked)
		},
		"woken under plan 7, and saved before or after it ends": func(s oldSigner) {
			s.strand()
			s.Evict(1)
			s.upgrade(7)
			s.ask(1)
			s.maySave()
			s.upgrade(treasury.Version)
		},
		"emptied under plan 6, and saved before or after it ends": func(s oldSigner) {
			for must(s.Account(1)).Line().Parked > 0 {
				s.Step()
			}
			s.run(20)
			s.maySave()
			s.upgrade(treasury.Version)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stored := func(odd bool) map[string]string {
				s := newOldSigner(t, 6, odd)
				story(s)
				check(s.Flush(nil))
				return dump(t, s.KV)
			}
			require.True(t, maps.Equal(stored(false), stored(true)), "the signers store different pages")
		})
	}
}
