package bitcoin

import (
	"path/filepath"
	"regexp"
	"testing"

	"quorate/client"
	"quorate/internal/lab/regtest"
)

func TestASuccessorTakesTheFundsAndPaysNoIDAgain(t *testing.T) {
	w := start(t)
	w.pay("a")
	w.vote("succession", "close")
	old, file := w.Group, filepath.Join(w.Dir, "handover")
	w.as(0, "succession", "export", file)
	successor := w.found(regtest.Options{Name: "successor", Nodes: w.Nodes, Handover: file})
	w.vote("succession", "sweep", filepath.Join(successor.Dir, "charter.toml"))
	for empty := regexp.MustCompile(`unspent +0 `); !empty.MatchString(w.as(0, "audit")); {
		w.mine(1)
	}
	w.Group = successor
	w.refuses("list that treasury in the directory", "resume", "--key", w.File(0, "signer.key"), "--node", w.File(0, "signer.toml"))
	w.must(w.List(old))
	w.vote("resume", "--treasury", "successor")
	w.pay("b")
	w.must(w.miner.CheckPaidOnce(w.ctx, w.reach("a", client.Confirmed)))
}
