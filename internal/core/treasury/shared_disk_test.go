package treasury_test

import (
	"errors"
	"testing"
	"time"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury/treasurytest"
)

// The disk fails at each read of an epoch that pays gathered requests, after a restart has emptied the caches.
func TestAFailedReadWhileSharingIsAnError(t *testing.T) {
	errDisk := errors.New("the disk failed")
	for reads := 0; ; reads++ {
		disk := memstore.New()
		w := treasurytest.New(disk.State, treasurytest.Coins(300, 20_000), sharing(300, time.Hour))
		withdrawMany(w, 250, 5000)
		w.Step()
		restart(w)
		withdrawMany(w, 200, 5000)
		left := reads
		disk.Hook = func(string) error {
			if left--; left < 0 {
				return errDisk
			}
			return nil
		}
		out, err := w.Try(w.Next())
		if left >= 0 {
			if reads < 5 || err != nil || len(planned(w, out)) == 0 {
				t.Errorf("with %d reads, %v were paid: %v", reads, planned(w, out), err)
			}
			return
		}
		if !errors.Is(err, errDisk) || !errors.Is(w.Flush(nil), errDisk) {
			t.Fatalf("after %d reads: %v", reads, err)
		}
	}
}
