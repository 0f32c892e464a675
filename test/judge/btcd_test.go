package judge

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/protocol"
)

// btcd is a real node on regtest, with no peers, that relays only standard transactions.
type btcd struct{ url string }

func startBtcd(t *testing.T, miner string) *btcd {
	path, err := exec.CommandContext(t.Context(), "go", "tool", "-n", "btcd").Output()
	must(t, err)
	dir := t.TempDir()
	config := filepath.Join(dir, "btcd.conf")
	must(t, os.WriteFile(config, nil, 0o600))
	cmd := exec.CommandContext(patience(t), strings.TrimSpace(string(path)),
		"--regtest", "--rejectnonstd", "--nolisten", "--nodnsseed", "--miningaddr="+miner,
		"--notls", "--rpclisten=127.0.0.1:0", "--rpcuser=judge", "--rpcpass=judge",
		"--datadir="+dir, "--logdir="+dir, "--configfile="+config)
	cmd.Env, cmd.Stderr = append(os.Environ(), "HOME="+dir), os.Stderr
	log, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // the end of the test's context kills it

	for lines := bufio.NewScanner(log); lines.Scan(); {
		if _, address, ok := strings.Cut(lines.Text(), "RPC server listening on "); ok {
			go func() { _, _ = io.Copy(io.Discard, log) }()
			return &btcd{url: "http://judge:judge@" + address}
		}
	}
	t.Fatal("btcd ended before it listened")
	return nil
}

func (b *btcd) call(result any, method string, params ...any) error {
	body, err := json.Marshal(map[string]any{"jsonrpc": "1.0", "id": 1, "method": method, "params": params})
	if err != nil {
		return err
	}
	resp, err := http.Post(b.url, "application/json", bytes.NewReader(body))
	if err != nil {
		return err
	}
	defer func() { _ = resp.Body.Close() }()
	answer := struct {
		Result any
		Error  *struct{ Message string }
	}{Result: result}
	if err := json.NewDecoder(resp.Body).Decode(&answer); err != nil || answer.Error == nil {
		return err
	}
	return fmt.Errorf("%s: %s", method, answer.Error.Message)
}

// mine returns the hashes of n new blocks.
func (b *btcd) mine(t *testing.T, n int) (hashes []string) {
	must(t, b.call(&hashes, "generate", n))
	return hashes
}

func (b *btcd) block(t *testing.T, hash string) *wire.MsgBlock {
	var text string
	must(t, b.call(&text, "getblock", hash, 0))
	block := new(wire.MsgBlock)
	must(t, block.Deserialize(hex.NewDecoder(strings.NewReader(text))))
	return block
}

// btcd mines to the treasury. Those coins are copied into the simulated ledger, which the signers
// follow, and all that they then sign is handed to btcd untouched.
func TestBtcdMinesWhatTheGroupSigns(t *testing.T) {
	g := startGroup(t, nil)
	chain := startBtcd(t, g.client.Charter().Address())

	var coins []bitcoin.Coin
	var funds int64
	for _, hash := range chain.mine(t, 500)[:3] { // enough for segwit to be active, and for these to mature
		coinbase := chain.block(t, hash).Transactions[0]
		funds += coinbase.TxOut[0].Value
		coins = append(coins, bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID(coinbase.TxHash())}, Amount: bitcoin.Amount(coinbase.TxOut[0].Value)})
	}
	must(t, g.ledger.Deposit(patience(t), g.script, protocol.Faucet, coins))
	for ctx := patience(t); ; time.Sleep(10 * time.Millisecond) {
		balance, err := g.client.Balance(ctx)
		must(t, err)
		if balance.Balance > 0 {
			break
		}
	}
	payments := g.pay(t, "large", funds/2) // more than one coin holds
	payments = append(payments, g.pay(t, "small", 546, 540, 294, 330, 330, 1_000_000)...)

	txs := g.transactions(t)
	tampered := bytes.Clone(txs[0])
	tampered[len(tampered)-300]++ // in the last signature
	if err := chain.call(nil, "sendrawtransaction", hex.EncodeToString(tampered)); err == nil {
		t.Fatal("btcd does not check signatures")
	}
	for _, raw := range txs {
		must(t, chain.call(nil, "sendrawtransaction", hex.EncodeToString(raw)))
	}
	mined := chain.block(t, chain.mine(t, 1)[0]).Transactions[1:]
	if len(mined) != len(txs) {
		t.Errorf("btcd mined %d of %d transactions", len(mined), len(txs))
	}
	for _, p := range payments {
		if !slices.ContainsFunc(mined, func(tx *wire.MsgTx) bool { return tx.TxHash().String() == p.txid }) {
			t.Errorf("%s is not in the block", p.txid)
		}
		var out struct {
			Confirmations int
			Value         float64
			ScriptPubKey  struct{ Address string }
		}
		must(t, chain.call(&out, "gettxout", p.txid, 0))
		if out.Confirmations != 1 || int64(math.Round(out.Value*1e8)) != p.amount || out.ScriptPubKey.Address != p.to.EncodeAddress() {
			t.Errorf("btcd holds %+v, want %d at %s", out, p.amount, p.to)
		}
	}
}
