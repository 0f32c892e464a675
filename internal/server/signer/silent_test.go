package signer_test

import (
	"fmt"
	"testing"

	"quorate/internal/core/order"
	"quorate/internal/server/signer/signertest"
)

func TestASignerNamesThePeersThatItGoesOnWithoutUntilTheyAreBack(t *testing.T) {
	g, paid := signertest.Start(t), 0
	payUntil := func(silent order.Set) {
		t.Helper()
		for range 50 {
			paid++
			if g.Pay(fmt.Sprint("w", paid)); g.Signer(0).Silent() == silent {
				return
			}
		}
		t.Fatalf("it names %b, not %b", g.Signer(0).Silent(), silent)
	}
	settle(g)
	check(t, g.Signer(5).Stop())
	check(t, g.Signer(6).Stop())
	payUntil(order.Set(0).With(5).With(6))
	g.Run(5)
	g.Run(6)
	g.Await("they are back", everyone, well)
	payUntil(0)
}
