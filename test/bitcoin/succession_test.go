package bitcoin

import (
	"os"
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

func TestADeadGroupIsSalvagedFromTheChain(t *testing.T) {
	w := start(t)
	w.submit("a")
	for _, signer := range w.Signers {
		w.must(signer.Kill())
	}
	w.mine(depth)
	old, file := w.Group, filepath.Join(w.Dir, "handover")
	w.must(os.WriteFile(filepath.Join(w.Dir, "sent.csv"), []byte("id,address,amount\n"), 0o600))
	w.run("succession", "salvage", "--config", w.File(0, "signer.toml"), "--requests", "exchange=sent.csv", file)
	successor := w.found(regtest.Options{Name: "successor", Nodes: w.Nodes, Handover: file})
	for operator := 4; operator >= 0; operator-- { // the last gives the move to the miner
		w.run("succession", "move", "--config", w.File(operator, "signer.toml"), "--fee-rate", "2", filepath.Join(successor.Dir, "charter.toml"), "move")
	}
	w.mine(depth)
	w.Group = successor
	w.must(w.List(old))
	w.vote("resume", "--treasury", "successor")
	w.pay("b")
	w.must(w.miner.CheckPaidOnce(w.ctx, w.reach("a", client.Confirmed)))
}
