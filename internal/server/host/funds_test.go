package host_test

import (
	"fmt"
	"testing"
	"time"

	"quorate/client"
	"quorate/internal/lab/local"
)

func TestARequestIsPaidFromATopUpThatHasJustConfirmed(t *testing.T) {
	c := start(t, local.Options{Binary: binary, Treasuries: 2, LedgerDelay: 400 * time.Millisecond})
	treasuries := c.Directory().Treasuries
	clients := []*client.Client{c.connect("t0"), c.connect("t1")}
	// Each has 10 million at first, so every payment after the first needs the one before.
	for i, amount := range []int64{9_000_000, 18_000_000, 17_900_000, 17_800_000, 17_700_000} {
		w := client.Withdrawal{ID: fmt.Sprint(i), Address: treasuries[1-i%2].Charter.Address(), Amount: amount}
		if _, err := clients[i%2].Withdraw(c.ctx, w, client.Confirmed); err != nil {
			t.Fatalf("payment %d: %v", i, err)
		}
	}
}
