package signer_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/server/signer"
	"quorate/internal/server/signer/signertest"
)

func TestAHaltOnAnUnknownSpendLastsUntilTheOperatorsLiftIt(t *testing.T) {
	g := signertest.Start(t)
	settle(g)
	g.Await("all have applied the payment", everyone, func(h signer.Health) bool { return h.Summary.Totals.Confirmed == 1 })
	backups := t.TempDir()
	restartAll(t, g, func(i int) { check(t, os.CopyFS(filepath.Join(backups, g.Dirs[i]), os.DirFS(g.Dirs[i]))) })
	dropSpend := g.Ledger.Backup()
	spend := g.Withdraw("forgotten", request.Confirmed).TxID
	g.Client.Close() // or the signers would halt on its milestone too
	g.NewClient()
	restartAll(t, g, func(i int) {
		check(t, os.RemoveAll(g.Dirs[i]))
		check(t, os.Rename(filepath.Join(backups, g.Dirs[i]), g.Dirs[i]))
	})
	g.Await("they know that they are copies", everyone, stalled(replica.Restored, ""))
	for _, dir := range g.Dirs[:g.Charter.Quorum()] { // wrongly
		point, err := signer.Vouch(t.Context(), dir, "")
		check(t, err)
		_, err = signer.Vouch(t.Context(), dir, point.Name)
		check(t, err)
	}
	g.Await("they halt", everyone, stalled(replica.Halted, ""))
	for i := range signertest.Size {
		if stalled(replica.Halted, spend)(g.Signer(i).Health()) {
			g.Await("they store it", everyone, func(signer.Health) bool { return g.Logged(i, "stored the halt") > 0 })
		}
	}

	dropSpend()
	lift := func(id string) {
		restartAll(t, g, func(i int) { check(t, os.WriteFile(filepath.Join(g.Dirs[i], "LIFT_HALT"), []byte(id+"\n"), 0o600)) })
	}
	lift("another")
	g.Await("they stay halted, though the ledger no longer shows the spend", everyone, stalled(replica.Halted, ""))
	lift(spend)
	g.Await("they are paused, as after any move", everyone, stalled(replica.Paused, ""))
	for _, keys := range g.Keys[:g.Charter.Quorum()] {
		vote, err := g.Committee.Approve(keys.Identity, charter.Change{Action: charter.Resume, Version: g.Signer(0).Keys().RulesVersion(0)}, time.Now().Add(time.Hour))
		check(t, err)
		check(t, g.Signer(0).Approve(t.Context(), vote))
	}
	g.Pay("after")
	restartAll(t, g, func(int) {})
	g.Pay("after a restart")
}
