package treasury_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
)

// Without votes no amount is dated, so they outnumber their places. Rules 4 then join the smallest, and earlier
// rules must not. The digests are from this test at release 0.3.0.
func TestEarlierRulesKeepTooManyUndatedAmountsAsTheyDid(t *testing.T) {
	for version, want := range map[int]string{2: "48f0ea8a07d61ac7", 3: "e48c05a6bd8c7a2f"} {
		w := treasurytest.Founded(memstore.New().State, treasurytest.Coins(200, 1e8), limitTo(1e8, time.Second))
		upgradeTo(w, version)
		var late []treasury.Vote
		digest := sha256.New()
		for epoch := range 400 {
			if epoch < 100 {
				w.Withdraw(fmt.Sprint(epoch), bitcoin.Amount(1000+epoch*37%100*100))
			}
			late = append(late, w.Vote())
			must(step(w, func(_ int, p *treasury.Payload) bool {
				p.Vote = late[max(epoch-100, 0)]
				return true
			}))
			restart(w)
			digest.Write(fmt.Appendln(nil, w.Vote().Hash, dump(t, w.KV)))
		}
		if got := fmt.Sprintf("%x", digest.Sum(nil)[:8]); got != want {
			t.Errorf("rules %d give %s", version, got)
		}
	}
}
