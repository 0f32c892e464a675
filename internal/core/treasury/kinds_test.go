package treasury_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/tag"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// shownKinds is what the transactions of each kind of template have shown themselves to be.
type shownKinds map[string]map[tag.Kind]bool

func (s shownKinds) watch(w *treasurytest.World) *treasurytest.World {
	before := w.Planned
	w.Planned = func(n uint64, template *bitcoin.Template) {
		name := w.KindName(n)
		if s[name] == nil {
			s[name] = map[tag.Kind]bool{}
		}
		s[name][tag.KindOf(must(bitcoin.ParseTx(template.AppendUnsigned(nil))))] = true
		if before != nil {
			before(n, template)
		}
	}
	return w
}

func (s shownKinds) of(name string) []tag.Kind { return slices.Sorted(maps.Keys(s[name])) }

// returnAndSweep has a treasury send a deposit back, and sweep many coins and then one.
func (s shownKinds) returnAndSweep(t *testing.T, plan int) {
	w := s.watch(worldWithAddresses(plan, true))
	carryOut(w, sendingBack(freeze(t, w, 5e6), treasurytest.Payee))
	carryOut(w, charter.Change{Action: charter.Retire, Successor: bitcoin.FormatAddress(bitcoin.Regtest, coldScript)})
	releaseAs(w, "ann", freeze(t, w, 7e6))
	require.True(t, w.Settle(1000))
}

func TestEachKindOfTemplateShowsWhatItIs(t *testing.T) {
	shown := shownKinds{}
	shown.returnAndSweep(t, treasury.Version)

	w := shown.watch(treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e10)))
	for _, id := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
		w.Withdraw(id, 5000)
	}
	require.True(t, w.Settle(5000))

	w = shown.watch(treasurytest.New(memstore.New().State, treasurytest.Coins(5000, 20_000)))
	w.Withdraw("of many coins", 2e7)
	require.True(t, w.Settle(5000))

	runFor(shown.watch(pile(300, 50_000, levelAt(10))), 30)

	b := newBumping(func(*charter.Policy) {})
	shown.watch(b.World)
	b.pay("stuck", 1e6)
	b.bump("stuck", 30)
	b.steps()

	w, _ = withOldCoins(t, 1, alike(3, 100_000))
	carryOut(shown.watch(w), moving(ampleBudget))

	for _, name := range treasury.KindNames() {
		want, marked := map[string][]tag.Kind{"payment": {tag.Payment}, "return": {tag.Return}, "sweep": {tag.Sweep, tag.SweepOrReturn}}[name]
		if !marked {
			want = []tag.Kind{tag.Unmarked}
		}
		if !slices.Equal(want, shown.of(name)) {
			t.Errorf("a %s shows itself as %v, want %v", name, shown.of(name), want)
		}
	}
}

func TestAReturnOfPlan7CannotBeToldFromASweep(t *testing.T) {
	shown := shownKinds{}
	shown.returnAndSweep(t, 7)
	require.Equal(t, []tag.Kind{tag.SweepOrReturn}, shown.of("return"))
	require.Equal(t, []tag.Kind{tag.Sweep, tag.SweepOrReturn}, shown.of("sweep"))
}
