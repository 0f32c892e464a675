package signer_test

import (
	"fmt"
	"sync"
	"testing"

	"quorate/client"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/signer"
	"quorate/internal/server/signer/signertest"
)

// payMany pays n requests, and returns their records.
func payMany(t *testing.T, g *signertest.Group, n int) []request.Record {
	var ids []string
	var paid sync.WaitGroup
	for i := range n {
		w := client.Withdrawal{ID: fmt.Sprint("old", i), Address: apitest.Address(1), Amount: 5000}
		ids = append(ids, w.ID)
		paid.Go(func() {
			if _, err := g.Client.Withdraw(g.Context(), w, client.Confirmed); err != nil {
				t.Error(err)
			}
		})
	}
	paid.Wait()
	g.Await("all have ordered the payments", order.Everyone(signertest.Size), func(h signer.Health) bool {
		return h.Summary.Totals.Confirmed == uint64(n)
	})
	records, err := g.Signer(0).Lookup(g.Context(), request.Refs("exchange", ids...))
	if err != nil {
		t.Fatal(err)
	}
	return records
}

func TestThreeSignersGiveReceiptsWithoutAQuorum(t *testing.T) {
	g := signertest.Start(t)
	records := payMany(t, g, 100)
	for i := 3; i < signertest.Size; i++ {
		if err := g.Signer(i).Stop(); err != nil {
			t.Fatal(err)
		}
	}
	proofs, err := g.Signer(0).Prove(g.Context(), records)
	if err != nil {
		t.Fatal(err)
	}
	facts := make([]receipt.Fact, len(records))
	for i := range records {
		facts[i] = records[i].Fact()
	}
	if err := g.Committee.NewVerifier().Check(receipt.Cover(proofs)[0].Receipt, facts); err != nil {
		t.Error(err)
	}
}
