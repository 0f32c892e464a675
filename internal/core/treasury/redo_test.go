package treasury_test

import (
	"reflect"
	"testing"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
)

// The payloads are emptied after the trial, so the epoch comes out right only if it is not planned again.
func TestAForeseenEpochIsNotPlannedAgain(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(100, 1e9))
	w.Settle(20)
	treasurytest.NewLoad(1).Add(w, 10)
	in := w.Next()
	vote, ok := w.Foresee(w.Epoch, in)
	for _, block := range in {
		*block.Payload = treasury.Payload{}
	}
	if out := w.Run(in); !ok || vote != w.Vote() || out.Planned.To-out.Planned.From < 10 {
		t.Errorf("foreseen as %v, %v; it led to %v and the templates %v", vote, ok, w.Vote(), out.Planned)
	}
}

// Reads fill caches, and a flush moves pages, between a trial and its epoch.
func TestARedoneEpochIsThePlannedOneWhateverIsReadMeanwhile(t *testing.T) {
	var worlds [2]*treasurytest.World
	var loads [2]*treasurytest.Load
	for i := range worlds {
		worlds[i], loads[i] = treasurytest.New(memstore.New().State, treasurytest.Coins(300, 1e10)), treasurytest.NewLoad(1)
		worlds[i].ConfirmAfter = 25
	}
	for epoch := range 400 {
		var seen [2][]any
		for i, w := range worlds {
			loads[i].Add(w, epoch*7%60)
			in := w.Next()
			for b := range in {
				in[b].Answer = b%2 == epoch%2
			}
			if i == 1 {
				w.Foresee(w.Epoch, in)
			}
			if seen[i] = readAround(t, w.Treasury, epoch); epoch%23 == 0 {
				check(w.Flush(nil))
			}
			seen[i] = append(seen[i], w.Run(in), w.Vote(), readAround(t, w.Treasury, epoch+1))
		}
		if !reflect.DeepEqual(seen[0], seen[1]) {
			t.Fatalf("the twins differ at epoch %d", epoch)
		}
	}
	check(worlds[0].Flush(nil))
	if check(worlds[1].Flush(nil)); !reflect.DeepEqual(dump(t, worlds[0].KV), dump(t, worlds[1].KV)) {
		t.Error("the stores differ")
	}
}

func readAround(t *testing.T, w *treasury.Treasury, turn int) []any {
	for n := range w.InFlight() {
		txid, _ := w.TemplateID(n)
		if n%7 != uint64(turn%7) {
			continue
		}
		if found, ok := w.TemplateByID(txid); !ok || found != n {
			t.Fatalf("template %d is found as %d, %v", n, found, ok)
		}
	}
	events, _, err := w.Events(w.Cursor()-w.Cursor()/uint64(1+turn%40), w.Cursor(), treasury.Filter{Statuses: 0xff, Deposits: true}, 50)
	check(err)
	listed, _, _, err := w.First().List("", request.Status(turn%3), w.Requests()/uint64(1+turn%5), 20)
	check(err)
	return []any{events, listed, w.Summary()}
}
