package treasury

import (
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/invariant"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// Before [denseKeys], each screened deposit added two branches to the checkpoint's manifest. The first epochs under that rule
// copy those pages to dense keys, a few at a time, and then drop the old parts whole. Meanwhile a read looks in both places,
// and every write goes to the dense key.

const (
	// rekeyTurn is about how many pages an epoch copies, or treasuries it passes over.
	rekeyTurn = 1024
	// sumsInScan is how many pages of events have their frozen sums looked for at once.
	sumsInScan = 8
)

// rekeying is how far that has come. It is zero when there is nothing to copy.
type rekeying struct {
	deposits uint64 // so many have yet to be copied
	treasury uint32 // whose come next
	copied   uint64 // of that treasury's

	events uint64 // the pages of events below this number have yet to have their frozen sums copied
}

var rekeyingKey = paged.Key{Space: spaceRoster, Part: partRekeying}

func (k *rekeying) busy() bool { return *k != rekeying{} }

// beginRekeying comes before an epoch adopts its plan.
func (g *group) beginRekeying() {
	if screened := g.roster.sums.screened; screened > 0 && !g.has(denseKeys) && g.gate.agreed >= int(denseKeys) {
		g.roster.rekeying = rekeying{deposits: screened, events: g.events.count/eventsInPage + 1}
	}
}

// rekey does an epoch's part.
func (t *Treasury) rekey() {
	k := &t.group().roster.rekeying
	switch {
	case !k.busy():
		return
	case k.deposits > 0:
		t.rekeyDeposits(k)
	default:
		t.rekeySums(k)
	}
	if k.busy() {
		t.store.Set(rekeyingKey, appendNumbers(nil, k.deposits, uint64(k.treasury), k.copied, k.events))
	} else {
		t.store.Delete(rekeyingKey)
	}
}

func (t *Treasury) rekeyDeposits(k *rekeying) {
	for range rekeyTurn {
		invariant.Assert(k.treasury < t.Treasuries(), "every screened deposit has a page")
		number := k.copied + 1
		page := t.store.Find(screenedPages.scatteredKey(k.treasury, number))
		if page == nil {
			k.treasury, k.copied = k.treasury+1, 0
			continue
		}
		if key := screenedPages.denseKey(k.treasury, number); t.store.Find(key) == nil { // or its fate has changed since
			t.store.Set(key, page)
		}
		a := t.wake(k.treasury)
		a.index(a.getScreened(number).Outpoint, number)
		k.deposits, k.copied = k.deposits-1, number
		if k.deposits == 0 {
			*k = rekeying{events: k.events}
			t.dropPart(partScreened)
			t.dropPart(partScreenedCoins)
			return
		}
	}
}

func (t *Treasury) rekeySums(k *rekeying) {
	for work := 0; work < rekeyTurn && k.events > 0; work += sumsInScan {
		from := k.events - min(k.events, sumsInScan)
		for _, number := range t.store.Between(scatteredSumKey(from, 0), scatteredSumKey(k.events, 0)) {
			events, treasury := number>>32, uint32(number)
			t.store.Read(scatteredSumKey(events, treasury), func(r *codec.Reader) { addFrozenSum(t.store, events, treasury, bitcoin.ReadSum(r)) })
			work++
		}
		k.events = from
	}
	if k.events == 0 {
		t.dropPart(partFrozenSums)
	}
}

func (t *Treasury) dropPart(part uint16) {
	t.store.Drop(paged.Key{Space: spaceBooks, Part: part}, paged.Key{Space: spaceBooks, Part: part + 1})
}

func (k *rekeying) load(s *paged.Store) {
	s.ReadIfAny(rekeyingKey, func(r *codec.Reader) {
		*k = rekeying{r.Uvarint(), uint32(r.Int(charter.MaxTreasuries)), r.Uvarint(), r.Uvarint()}
	})
}
