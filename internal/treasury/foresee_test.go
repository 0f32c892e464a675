package treasury_test

import (
	"fmt"
	"reflect"
	"testing"

	"quorate/internal/bitcoin"
	"quorate/internal/store/memstore"
	"quorate/internal/treasury/treasurytest"
)

// The random histories are too small to turn many pages, or to fill the table of ids.
func TestTrialsLeaveNoTraceInABusyTreasury(t *testing.T) {
	const epochs, each = 700, 100
	var worlds [2]*treasurytest.World
	foreseen := 0
	for i := range worlds {
		w := treasurytest.New(memstore.New().State, treasurytest.Coins(3000, 5_000_000))
		w.ConfirmAfter, worlds[i] = 40, w
		for epoch := range epochs {
			for n := range each {
				w.Withdraw(fmt.Sprint(epoch*each+n-n%50/49*777), bitcoin.Amount(1000+(epoch*each+n)*7919%400_000))
				w.Deposit(bitcoin.Amount(20_000 + n*3000))
			}
			in := w.Next()
			if i == 0 {
				w.Run(in)
				continue
			}
			w.Foresee(w.Epoch, in[1:])
			vote, ok := w.Foresee(w.Epoch, in)
			w.Run(in)
			if ok && vote != w.Vote() {
				t.Fatalf("epoch %d was foreseen as %v, and led to %v", w.Epoch, vote, w.Vote())
			}
			if ok {
				foreseen++
			}
		}
		err := w.Flush(nil)
		if err != nil {
			t.Fatal(err)
		}
	}
	if foreseen != epochs-1 {
		t.Errorf("%d of %d epochs were foreseen, not all but the one that fills the table of ids", foreseen, epochs)
	}
	if worlds[0].Summary() != worlds[1].Summary() || !reflect.DeepEqual(dump(t, worlds[0].KV), dump(t, worlds[1].KV)) {
		t.Errorf("the trials left a trace:\n%+v\n%+v", worlds[0].Summary(), worlds[1].Summary())
	}
}
