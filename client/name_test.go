package client

import (
	"testing"
	"time"
)

func TestANewClientKeepsItsReceiptThoughItsNameComesAfterThePayment(t *testing.T) {
	slowName := func(path string, _ int, line []byte) []byte {
		if path == askName.path {
			time.Sleep(time.Second)
		}
		return line
	}
	calmly(t, slowName, func(w *world) {
		r, err := w.client.Withdraw(w.Context(), withdrawal("new", 1000), Confirmed)
		w.must(err)
		w.must(CheckReceipt(w.group.Charter(), r))
		time.Sleep(time.Minute) // for the slow answers that nobody waits for
	})
}
