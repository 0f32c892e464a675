package treasury_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// Upgraded signers put negative quotes in their blocks while release 0.6.0 still runs beside them, and a liar may put any. That
// release gave the hash, when this file was run in its source. It never changes.
func TestPlan6TakesQuotesAsRelease060Did(t *testing.T) {
	const want = "a708219d2cac49d5bd41bce33bc5fac3"
	w := treasurytest.Speaking(6).New(memstore.New().State, treasurytest.Coins(10, 1e8), func(c *charter.Charter) { c.Policy.MaxFeeRate = 30 })
	sum := sha256.New()
	for i, said := range [][7]bitcoin.Amount{
		{-1, -1, -1, -1, -1, -1, -1},
		{9, 9, 9, -40, -40, -40, -40},
		{-40, -40, -40, -40, -40, -40, -40},
		{20, 20, -1, -1, -1, -1, -1},
		{-(60<<32 | 40), -(60<<32 | 40), -(60<<32 | 40), -(60<<32 | 40), 3, 3, 3},
		{-1 << 63, -1<<63 + 1, 5, 5, 5, 0, -2},
	} {
		for range 3 {
			w.Withdraw(fmt.Sprint(i), 1e6)
			in := w.Next()
			for member := range in {
				p := *in[member].Payload
				batches := p.Batches // which the world leaves unsigned
				p.FeeRate, p.Batches = said[member], nil
				sent := p.Append(nil)
				r := codec.NewReader(sent)
				in[member].Payload = treasury.ReadPayload(r, w.Group.Charter)
				in[member].Payload.Batches = batches
				check(r.Err())
				sum.Write(sent)
			}
			w.Run(in)
			check(w.Flush(nil))
			fmt.Fprintln(sum, w.Vote().Hash, w.Summary().FeeRate, dump(t, w.KV))
		}
	}
	if got := fmt.Sprintf("%x", sum.Sum(nil)[:16]); got != want || w.Version() != 6 || w.Summary().Totals.Templates < 6 {
		t.Errorf("plan %d made %d templates, and the hash is %s", w.Version(), w.Summary().Totals.Templates, got)
	}
}
