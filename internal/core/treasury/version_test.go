package treasury_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
)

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

func TestALaterPlanBeginsInTheEpochAfterAQuorumKnowsIt(t *testing.T) {
	w := newWorld(latestPlan)
	present, later := treasury.Payload{Speaks: treasury.Version}, treasury.Payload{Speaks: treasury.Version + 1}
	for range 100 { // the rest fall silent
		say(w, later, 0, 1, 2, 3)
	}
	say(w, present, 3)
	say(w, later, 4)
	if restart(w); w.Busy() || w.Treasury.Speaks(3) != present.Speaks || w.Treasury.Speaks(4) != later.Speaks {
		t.Fatal("four members moved the group to the later plan, or their words were lost")
	}
	say(w, later, 3)
	if restart(w); w.Version() != treasury.Version || !w.Busy() {
		t.Fatalf("plan %d in the epoch that agrees; busy: %v", w.Version(), w.Busy())
	}
	if _, err := w.Try(w.Next()); !errors.Is(err, treasury.ErrUpgrade) {
		t.Errorf("the next epoch: %v", err)
	}
}

func TestLaterRulesWaitForMembersAtWorkButNotForEver(t *testing.T) {
	for name, c := range map[string]struct {
		last    func(p *treasury.Payload) bool // member 6
		perTurn time.Duration
		from    int
		to      int
	}{
		"upgraded": {func(*treasury.Payload) bool { return true }, 0, 1, 1},
		"silent":   {func(*treasury.Payload) bool { return false }, 0, 60, 70},
		"at work":  {func(p *treasury.Payload) bool { p.Speaks = treasury.Version; return true }, 10 * time.Minute, 144, 146},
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
	say(w, treasury.Payload{Reports: []treasury.Report{{Position: 3}}}, 0, 1, 2, 3, 4)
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
		w := newWorld()
		var err error
		for epoch := int64(0); epoch < 200 && err == nil; epoch++ {
			_, err = step(w, func(member int, p *treasury.Payload) bool {
				if p.Clock += min(epoch, 1) * 48 * time.Hour.Milliseconds(); member < 5 {
					p.Speaks++
				}
				return epoch == 0 || !down || member != 4
			})
		}
		if errors.Is(err, treasury.ErrUpgrade) == down {
			t.Errorf("down %v: %v", down, err)
		}
	}
}
