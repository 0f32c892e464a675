package signer_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"quorate/client"
	"quorate/internal/core/order"
	"quorate/internal/crypto/lanes"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/signer"
	"quorate/internal/server/signer/signertest"
)

func TestAMixedGroupPaysBeforeAndAfterAnAlarm(t *testing.T) {
	g, paid := signertest.Start(t), 0
	payMany := func() {
		var all sync.WaitGroup
		for range 80 {
			paid++
			w := client.Withdrawal{ID: fmt.Sprint(paid), Address: apitest.Address(1), Amount: 5000}
			all.Go(func() {
				if _, err := g.Client.Withdraw(g.Context(), w, client.Confirmed); err != nil {
					t.Error(err)
				}
			})
		}
		all.Wait()
	}
	// With two stopped, each of the others must sign everything.
	check(t, errors.Join(g.Signer(5).Stop(), g.Signer(6).Stop()))
	payMany()
	for i := range 5 {
		for try := 0; try < 20 && g.Signer(i).Health().VectorSigning && g.Signer(i).Health().VectorSignatures == 0; try++ {
			payMany() // its jobs were all too small
		}
		h, want := g.Signer(i).Health(), lanes.Available && i < signertest.ByVector
		if h.VectorSigning != want || h.VectorSignatures > 0 != want || h.SigningAlarm != "" {
			t.Errorf("signer %d: %+v", i, h)
		}
	}

	g.Alarms[0].Raise(errors.New("a wrong point"))
	g.Await("the alarm shows", order.Set(0).With(0), func(h signer.Health) bool { return h.SigningAlarm == "a wrong point" && !h.VectorSigning })
	before := g.Signer(0).Health()
	payMany()
	if after := g.Signer(0).Health(); after.VectorSignatures != before.VectorSignatures || after.Signatures == before.Signatures || !after.Ready {
		t.Errorf("before: %+v\nafter: %+v", before, after)
	}
}
