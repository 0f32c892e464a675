package treasury_test

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// oldWorld is under rules 1 until it is upgraded.
func oldWorld(edits ...func(*charter.Charter)) *treasurytest.World {
	return treasurytest.Founded(memstore.New().State, treasurytest.Coins(10, 1e8), edits...)
}

func upgrade(w *treasurytest.World) { upgradeTo(w, treasury.Version) }

func upgradeTo(w *treasurytest.World, version int) {
	w.Speaks = version
	w.Step()
	w.Step()
	restart(w)
}

func restart(w *treasurytest.World) {
	check(w.Flush(nil))
	w.Reopen()
}

// step runs an epoch in which edit may change each member's payload, or drop it by returning false.
func step(w *treasurytest.World, edit func(member int, p *treasury.Payload) bool) (treasury.Outcome, error) {
	var in []treasury.Input
	for _, block := range w.Next() {
		block.Payload = new(*block.Payload)
		if edit(block.Author, block.Payload) {
			in = append(in, block)
		}
	}
	return w.Try(in)
}

// awaitOlder runs an epoch in which the last two members know only an older version.
func awaitOlder(w *treasurytest.World, version int) treasury.Outcome {
	return must(step(w, func(member int, p *treasury.Payload) bool {
		if p.Speaks = treasury.Version; member >= 5 {
			p.Speaks = version
		}
		return true
	}))
}

func TestRulesChangeInTheEpochAfterAQuorumKnowsThem(t *testing.T) {
	w := oldWorld()
	say(w, treasury.Payload{Speaks: 2}, 0, 1, 2, 3)
	say(w, treasury.Payload{Speaks: 1}, 3, 4, 5, 6)
	say(w, treasury.Payload{Speaks: 2}, 4)
	if say(w, treasury.Payload{Speaks: 2}, 4); w.Version() != 1 || w.Treasury.Speaks(3) != 1 || w.Treasury.Speaks(4) != 2 {
		t.Fatalf("four members moved the group to rules %d", w.Version())
	}
	say(w, treasury.Payload{Speaks: 2}, 5)
	if restart(w); w.Version() != 1 || !w.Busy() || w.Vote().Epoch != 0 {
		t.Fatalf("rules %d in the epoch that agrees; busy: %v", w.Version(), w.Busy())
	}
	if w.Step(); w.Version() != 2 || w.Vote().Epoch != w.Epoch {
		t.Fatalf("rules %d, and the vote %v at epoch %d", w.Version(), w.Vote(), w.Epoch)
	}
	if w.Settle(10); w.Version() != 2 || w.Busy() {
		t.Errorf("payloads that speak rules 1 again leave rules %d", w.Version())
	}
}

func TestLaterRulesWaitForMembersAtWorkButNotForEver(t *testing.T) {
	for name, c := range map[string]struct {
		last    func(p *treasury.Payload) bool // member 6
		perTurn time.Duration
		from    int
		to      int
	}{
		"upgraded":   {func(*treasury.Payload) bool { return true }, 0, 1, 1},
		"speaks one": {func(p *treasury.Payload) bool { p.Speaks = 1; return true }, 0, 1, 1},
		"silent":     {func(*treasury.Payload) bool { return false }, 0, 60, 70},
		"at work":    {func(p *treasury.Payload) bool { p.Speaks = treasury.Version; return true }, 10 * time.Minute, 144, 146},
	} {
		w, applied := newWorld(), 0
		w.Speaks = treasury.Version + 1
		var err error
		for ; applied < 1000; applied++ {
			_, err = step(w, func(member int, p *treasury.Payload) bool {
				p.Clock += int64(applied) * c.perTurn.Milliseconds()
				return member != 6 || c.last(p)
			})
			if err != nil {
				break
			}
			restart(w)
		}
		if applied < c.from || applied > c.to || !errors.Is(err, treasury.ErrUpgrade) || errors.Is(err, store.ErrCorrupt) {
			t.Errorf("%s: after %d epochs: %v", name, applied, err)
		}
		if restart(w); w.Summary().Epoch != w.Epoch-1 || w.Version() != treasury.Version {
			t.Errorf("%s: the refused epoch left %+v", name, w.Summary())
		}
	}
}

func TestEntriesCarryTheLedgersHashAndFacts(t *testing.T) {
	w := newWorld()
	w.Withdraw("a", 5000)
	w.Withdraw("b", 5000)
	w.Step()
	w.Step()
	entry := treasury.Report{Position: 2, Confirmed: []treasury.Span{{To: 2}}, Hash: [32]byte{1}, Facts: [32]byte{2}}
	otherHash, otherFacts := entry, entry
	otherHash.Hash[0], otherFacts.Facts[0] = 9, 9
	say(w, treasury.Payload{Reports: []treasury.Report{entry}}, 0, 1)
	say(w, treasury.Payload{Reports: []treasury.Report{otherHash}}, 2)
	say(w, treasury.Payload{Reports: []treasury.Report{otherFacts}}, 3)
	wantStatus(t, w, "a", request.Committed)
	out := say(w, treasury.Payload{Reports: []treasury.Report{entry}}, 4)
	chain := receipt.Link([32]byte{}, 2, entry.Facts)
	if restart(w); w.LedgerHash() != entry.Hash || w.Confirmations() != chain ||
		len(out.Entries) != 1 || out.Entries[0].Facts != entry.Facts || !slices.Equal(out.Entries[0].Requests, []uint64{1, 2}) {
		t.Fatalf("%+v leaves %x and %x", out.Entries, w.LedgerHash(), w.Confirmations())
	}
	say(w, treasury.Payload{Reports: []treasury.Report{{Position: 3}}}, 0, 1, 2)
	if w.LedgerHash() != [32]byte{} || w.Confirmations() != receipt.Link(chain, 3, [32]byte{}) {
		t.Errorf("an entry without hashes leaves %x and %x", w.LedgerHash(), w.Confirmations())
	}
	if b, none := must(w.Request(2)), must(w.Request(3)); b.ID != "b" || b.Status != request.Confirmed || none.Status != request.Unknown {
		t.Errorf("%+v and %+v", b, none)
	}
}

// Five are upgraded, and then the group is idle for two days. Member 4 may have gone down meanwhile.
func TestTheWaitForOlderProgramsEndsOnlyWithAQuorumToGoOn(t *testing.T) {
	for _, down := range []bool{false, true} {
		w := oldWorld()
		upgradeTo(w, treasury.Version-1)
		awaitOlder(w, treasury.Version-1)
		reachable := func(member int) bool { return !down || member != 4 }
		for range 10 {
			must(step(w, func(member int, p *treasury.Payload) bool {
				if p.Clock += 2 * 24 * time.Hour.Milliseconds(); member < 5 {
					p.Speaks = w.Says(time.UnixMilli(p.Clock), reachable)
				}
				return reachable(member)
			}))
		}
		if (w.Version() == treasury.Version) == down || w.Treasury.Speaks(0) != treasury.Version {
			t.Errorf("down %v: rules %d, and member 0 says %d", down, w.Version(), w.Treasury.Speaks(0))
		}
	}
}

// Release 0.3.0 refuses a later format before it reads a page, which it might take for damage.
func TestOnlyRules4AreStoredInALaterFormat(t *testing.T) {
	w := oldWorld()
	for version, want := range []byte{2, 2, 2, 3} {
		upgradeTo(w, version+1)
		pages := dump(t, w.KV)
		if head := pages[slices.Min(slices.Collect(maps.Keys(pages)))]; head[0] != want {
			t.Errorf("rules %d are stored in format %d", w.Version(), head[0])
		}
	}
}

// No later release serves under rules 1, so a wait for the two would be a stall.
func TestAGroupLeavesRules1ThoughTwoUpgradeToAnEarlierRelease(t *testing.T) {
	w := oldWorld()
	for range 100 {
		must(step(w, func(member int, p *treasury.Payload) bool {
			if p.Speaks = 2; member < 5 {
				p.Speaks = w.Says(time.UnixMilli(p.Clock), func(int) bool { return true })
			}
			return true
		}))
	}
	if w.Version() != treasury.Version {
		t.Errorf("it is under rules %d", w.Version())
	}
}
