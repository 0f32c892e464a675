package signer_test

import (
	"os"
	"path/filepath"
	"testing"

	"quorate/internal/core/replica"
	"quorate/internal/core/request"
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
	restartAll(t, g, func(i int) {
		check(t, os.RemoveAll(g.Dirs[i]))
		check(t, os.Rename(filepath.Join(backups, g.Dirs[i]), g.Dirs[i]))
	})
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
	g.Pay("after")
	restartAll(t, g, func(int) {})
	g.Pay("after a restart")
}
