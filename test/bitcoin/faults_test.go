package bitcoin

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"quorate/client"
)

func TestAShallowReorganisationChangesNoStatus(t *testing.T) {
	w := start(t)
	first := w.submit("a")
	for range 2 {
		w.mine(depth - 1)
		w.must(w.miner.CheckPaidOnce(w.ctx, first))
		w.must(w.chain.Reorganise(w.ctx, depth-1))
		w.submit("a")
	}
	w.pay("a")
	w.must(w.miner.CheckPaidOnce(w.ctx, first))
}

func TestCommandsAndThePageWork(t *testing.T) {
	w := start(t)
	txid := w.submit("a")[0].TxID
	has := func(text string, words ...string) {
		t.Helper()
		for _, word := range words {
			if !strings.Contains(text, word) {
				t.Errorf("%q is not in:\n%s", word, text)
			}
		}
	}
	has(w.run("ledger", "transaction", txid, "--node", w.File(0, "signer.toml")), "in the mempool")
	w.pay("a")
	has(w.run("ledger", "transaction", txid, "--node", w.File(0, "signer.toml")), "confirmed at")
	has(w.run("ledger", "deposits", "--node", w.File(0, "signer.toml")), fmt.Sprint(coin, " satoshis"))
	has(w.run("status", "a-0"), "confirmed", txid)
	has(w.as(3, "audit"), "15 confirmed", "The audit passed")
	w.run("health")
	has(w.page(), w.Charter.Address())
}

// page returns the first signer's status page.
func (w *world) page() string {
	token, err := os.ReadFile(w.File(0, "data/admin.token"))
	w.must(err)
	answer, err := http.Get(strings.Replace(w.Pages[0], "//", "//:"+strings.TrimSpace(string(token))+"@", 1))
	w.must(err)
	page, err := io.ReadAll(answer.Body)
	w.must(errors.Join(err, answer.Body.Close()))
	return string(page)
}

func TestADeepReorganisationHaltsWithBothHashes(t *testing.T) {
	w := start(t)
	height := w.tip().Height + 1
	w.pay("a")
	w.awaitLevel()
	was, err := w.miner.HashAt(w.ctx, height)
	w.must(err)
	w.must(w.chain.Reorganise(w.ctx, depth))
	now, err := w.miner.HashAt(w.ctx, height)
	w.must(err)
	words := []string{"halted", fmt.Sprint("height ", height), was.String(), now.String()}
	for i := range w.Signers {
		w.awaitStall(i, words...)
	}
	w.must(w.Signers[0].Kill())
	w.must(w.Signers[0].Restart())
	w.awaitStall(0, words...)
}

func TestALostMempoolIsFilledAgain(t *testing.T) {
	for _, signersToo := range []bool{false, true} {
		t.Run(fmt.Sprint("signers restart: ", signersToo), func(t *testing.T) {
			w := start(t)
			first, blocks := w.submit("a"), w.blocks()
			for i := 0; i < len(w.Signers) && signersToo; i++ {
				w.must(w.Signers[i].Kill())
			}
			for _, node := range w.chain.Nodes {
				w.must(node.Kill())
			}
			for _, node := range w.chain.Nodes {
				w.must(node.Start(w.ctx))
			}
			for _, signer := range w.Signers {
				w.must(signer.Restart())
			}
			for _, block := range blocks {
				w.must(w.miner.Submit(w.ctx, block))
			}
			w.must(w.chain.Join(w.ctx, w.chain.Nodes[1:]...))
			w.pay("a")
			w.must(w.miner.CheckPaidOnce(w.ctx, first))
		})
	}
}

func TestTwoSignersWithANodeThatIsDownStopNobody(t *testing.T) {
	w := start(t)
	node := w.chain.Nodes[2]
	w.must(node.Kill())
	w.pay("a")
	w.awaitStall(6, "no-ledger-here", "connection refused")
	w.must(node.Start(w.ctx))
	w.awaitStall(6, "behind", "height 0")
	w.must(w.chain.Join(w.ctx, node))
	w.leaveFive()
	w.pay("b")
}

func TestTwoSignersWithANodeThatIsStuckStopNobody(t *testing.T) {
	w := start(t)
	node, height := w.chain.Nodes[2], w.tip().Height
	w.must(w.chain.Isolate(w.ctx, node))
	w.pay("a")
	w.awaitStall(6, "behind", fmt.Sprint("height ", height))
	w.must(w.chain.Join(w.ctx, node))
	w.leaveFive()
	w.pay("b")
}

func TestTwoSignersOnAnotherForkHaltAloneAndComeBack(t *testing.T) {
	w := start(t)
	node := w.chain.Nodes[2]
	w.must(w.chain.Isolate(w.ctx, node))
	w.forgeDeposit(node)
	w.must(node.Mine(w.ctx, 2*depth))
	w.pay("a")
	w.awaitStall(5, "halted")
	w.awaitStall(6, "halted")
	w.pay("b")
	w.pay("c")
	w.must(w.chain.Join(w.ctx, node))
	for _, signer := range w.Signers[5:] {
		w.must(signer.Kill())
		w.must(signer.Restart())
	}
	w.leaveFive()
	w.pay("d")
	if b, err := w.Client.Balance(w.ctx); err != nil || b.Balance > 10*coin {
		t.Errorf("the balance is %d, so the other fork's deposit was counted: %v", b.Balance, err)
	}
	w.as(6, "audit")
}

func TestAWipedSignerDerivesTheFeedAgain(t *testing.T) {
	w := start(t)
	w.pay("a")
	w.submit("b")
	w.wipe(4)
	w.leaveFive()
	w.pay("b")
	w.pay("c")
}

func TestWrongCredentialsAreNamedAndLoseNothing(t *testing.T) {
	w := start(t)
	cookie := w.chain.Nodes[2].Endpoint.CookieFile
	right, err := os.ReadFile(cookie)
	w.must(err)
	w.must(os.WriteFile(cookie, []byte("operator:wrong"), 0o600))
	w.submit("a")
	w.awaitStall(6, "refuses the credentials", cookie)
	w.refuses("refuses the credentials", "init", "--config", w.File(6, "signer.toml"), "--data", t.TempDir())
	w.refuses("refuses the credentials", "audit", "--node", w.File(6, "signer.toml"))
	w.refuses("--node", "audit")
	w.must(os.WriteFile(cookie, right, 0o600))
	w.leaveFive()
	w.pay("a")
	w.pay("b")
	w.refuses("too late to found", "init", "--config", w.File(6, "signer.toml"), "--data", t.TempDir())
}

func TestAnAuditWaitsForANodeThatIsOneBlockBehind(t *testing.T) {
	w := start(t)
	w.submit("a")
	w.mine(depth - 1)
	w.must(w.chain.Isolate(w.ctx, w.chain.Nodes[2]))
	w.mine(1)
	w.reach("a", client.Confirmed)
	w.refuses("no progress", "audit", "--timeout", "8s", "--node", w.File(6, "signer.toml"))
	w.must(w.chain.Join(w.ctx, w.chain.Nodes[2]))
	w.as(6, "audit")
}

func TestMissedBlocksTakeNoRoundEach(t *testing.T) {
	const missed = 200
	w := start(t)
	w.submit("a")
	before, err := w.Client.Balance(w.ctx)
	w.must(err)
	for _, signer := range w.Signers {
		w.must(signer.Kill())
	}
	w.mine(missed)
	for _, signer := range w.Signers {
		w.must(signer.Restart())
	}
	w.reach("a", client.Confirmed)
	w.submit("b")
	// Were the feed paced by the order, it would need an entry before each block's own.
	if after, err := w.Client.Balance(w.ctx); err != nil || after.Height != before.Height+missed || after.Position > before.Position+missed {
		t.Errorf("it went from %+v to %+v (%v)", before, after, err)
	}
}
