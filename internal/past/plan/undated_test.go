package plan_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/identity/charter"
	"quorate/internal/past/plan"
	"quorate/internal/past/plan/plantest"
)

// Without votes no amount is dated, so they outnumber their places. Rules 4 then join the smallest, and earlier
// rules must not. The digests are from this test at release 0.3.0.
func TestEarlierRulesKeepTooManyUndatedAmountsAsTheyDid(t *testing.T) {
	for version, want := range map[int]string{2: "48f0ea8a07d61ac7", 3: "e48c05a6bd8c7a2f"} {
		w := plantest.Founded(memstore.New().State, plantest.Coins(200, 1e8), func(c *charter.Charter) {
			c.Policy.VolumeLimit, c.Policy.VolumeWindow = 1e8, time.Second
		})
		upgradeTo(w, version)
		var late []plan.Vote
		digest := sha256.New()
		for epoch := range 400 {
			if epoch < 100 {
				w.Withdraw(fmt.Sprint(epoch), bitcoin.Amount(1000+epoch*37%100*100))
			}
			late = append(late, w.Vote())
			in := w.Next()
			for _, block := range in {
				block.Payload.Vote = late[max(epoch-100, 0)]
			}
			w.Run(in)
			restart(w)
			digest.Write(fmt.Appendln(nil, w.Vote().Hash, dump(t, w.KV)))
		}
		if got := fmt.Sprintf("%x", digest.Sum(nil)[:8]); got != want {
			t.Errorf("rules %d give %s", version, got)
		}
	}
}
