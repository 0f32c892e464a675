package treasury_test

import (
	"testing"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/treasury/treasurytest"
)

// A count that fell at each flush would bring trials back just when a signer has the least time.
func TestSavingChangesNeitherTheActiveTreasuriesNorTheCheckpoint(t *testing.T) {
	const treasuries = 40
	run := func(between func(*treasurytest.World) error) checkpoint.Summary {
		disk := memstore.New().State
		w := treasurytest.New(disk, treasurytest.Coins(0, 0))
		w.Create(treasuries-1, w.Policy())
		w.Settle(10)
		check(w.Flush(nil))
		check(checkpoint.Index(disk))
		states := must(checkpoint.Open(disk))
		w.KV = states
		w.Reopen()
		for step := range uint32(40) {
			for n := step % 4; n < treasuries; n += 4 {
				w.DepositTo(n, 100_000)
			}
			w.Step()
			if check(between(w)); step > 20 && w.Active() != treasuries {
				t.Fatalf("step %d: %d are active", step, w.Active())
			}
		}
		check(w.Flush(nil))
		states.Seal()
		return states.Summary()
	}
	want := run(func(*treasurytest.World) error { return nil })
	if run((*treasurytest.World).Presave) != want || run(func(w *treasurytest.World) error { return w.Flush(nil) }) != want {
		t.Error("the checkpoints differ")
	}
}
