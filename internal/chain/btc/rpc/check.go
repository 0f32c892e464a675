package rpc

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/btcjson"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
)

// Result is how one check of a node went.
type Result string

// The results.
const (
	OK      Result = "ok"
	Warning Result = "warning" // a signer works, but does less
	Failed  Result = "failed"  // a signer can't work
	Skipped Result = "skipped"
)

// Finding is the outcome of one check.
type Finding struct {
	Check  string `json:"check"` // mostly the name of a call
	Result Result `json:"result"`
	Detail string `json:"detail"` // what was seen, or what to change
}

// shortfall is the error of a check that the node passes with a lesser result.
type shortfall struct {
	Result
	error
}

func warn(format string, args ...any) error { return shortfall{Warning, fmt.Errorf(format, args...)} }

// Judge returns the finding of a check that saw detail, or failed.
func Judge(check, detail string, err error) Finding {
	if short, ok := errors.AsType[shortfall](err); ok {
		return Finding{check, short.Result, err.Error()}
	} else if err != nil {
		return Finding{check, Failed, err.Error()}
	}
	return Finding{check, OK, detail}
}

// checker is what earlier checks have learnt for later ones.
type checker struct {
	*Client
	blocks  int // that an estimate aims at
	isCore  bool
	best    Block
	mempool []bitcoin.TxID
	sample  *wire.MsgTx // from the mempool
}

// Check tries every call that a signer makes, and passes each the findings. It spends nothing: the only transactions that it
// sends are unsigned, and their coins don't exist. It reports false if it gave up, since the node can't be reached at all.
func (c *Client) Check(ctx context.Context, feeTarget int, each func(Finding)) bool {
	k := &checker{Client: c, blocks: feeTarget}
	for i, check := range []struct {
		name string
		try  func(context.Context) (string, error)
	}{
		{"getblockchaininfo", k.chain}, {"getpeerinfo", k.level},
		{"getbestblockhash", k.bestHash}, {"getblockheader", k.header}, {"getblockhash", k.firstHash}, {"getblock", k.block},
		{"getrawmempool", k.list}, {"getrawtransaction", k.transaction}, {"gettxspendingprevout", k.spender},
		{"getdescriptoractivity", k.activity},
		{"getmempoolinfo", k.feeFloor}, {"estimatesmartfee", k.feeEstimate},
		{"sendrawtransaction", k.send}, {"submitpackage", k.sendPackage}, {"largest call", k.sendLargest},
	} {
		detail, err := check.try(ctx)
		each(Judge(check.name, detail, err))
		if _, onlyThat := errors.AsType[forbidden](err); i == 0 && err != nil && !onlyThat || ctx.Err() != nil {
			return false
		}
	}
	return true
}

func (k *checker) chain(ctx context.Context) (string, error) {
	var told struct {
		Chain                string
		Blocks               int64
		Pruned               bool
		InitialBlockDownload *bool
	}
	if err := k.Call(ctx, &told, "getblockchaininfo"); err != nil {
		return "", err
	}
	k.isCore = told.InitialBlockDownload != nil
	if told.Pruned {
		return "", warn("the node prunes: it must keep every block from the charter's starting block on, or a lost index can't be derived again")
	}
	return fmt.Sprintf("on %s, at height %d", told.Chain, told.Blocks), nil
}

func (k *checker) level(ctx context.Context) (string, error) {
	peers, err := k.askPeers(ctx, k.isCore)
	if err != nil {
		return "", err
	}
	switch info, err := k.Info(ctx); {
	case err != nil:
		return "", err
	case info.Syncing && len(peers) == 0:
		return "", errors.New("the node has no peer: connect it to the network")
	case info.Syncing:
		return "", errors.New("the node is still syncing, or has had no block for a day: wait until it has caught up")
	case info.Missing > 0:
		return "", warn("the node lacks %d blocks that it has heard of: check again in a minute", info.Missing)
	}
	return fmt.Sprintf("%d peers, and no sign that it is behind", len(peers)), nil
}

func (k *checker) bestHash(ctx context.Context) (string, error) {
	err := k.Call(ctx, &k.best.Hash, "getbestblockhash")
	return k.best.Hash.String(), err
}

var errNoBlock = shortfall{Skipped, errors.New("this needs getbestblockhash")}

func (k *checker) header(ctx context.Context) (string, error) {
	if k.best.Hash == (chainhash.Hash{}) {
		return "", errNoBlock
	}
	err := k.Call(ctx, &k.best, "getblockheader", k.best.Hash.String(), true)
	return fmt.Sprintf("height %d", k.best.Height), err
}

func (k *checker) firstHash(ctx context.Context) (string, error) {
	hash, err := k.HashAt(ctx, 0)
	return "the first block is " + hash.String(), err
}

func (k *checker) block(ctx context.Context) (string, error) {
	if k.best.Hash == (chainhash.Hash{}) {
		return "", errNoBlock
	}
	began := time.Now()
	block, err := k.Block(ctx, k.best)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%d bytes in %d ms, with all witnesses", block.SerializeSize(), time.Since(began).Milliseconds()), nil
}

func (k *checker) list(ctx context.Context) (_ string, err error) {
	began := time.Now()
	k.mempool, err = k.Mempool(ctx)
	return fmt.Sprintf("%d transactions in %d ms", len(k.mempool), time.Since(began).Milliseconds()), err
}

func (k *checker) transaction(ctx context.Context) (string, error) {
	txs, err := k.Transactions(ctx, slices.Concat(k.mempool[:min(len(k.mempool), 10)], []bitcoin.TxID{randomID()}))
	if txs = slices.DeleteFunc(txs, func(tx *wire.MsgTx) bool { return tx == nil }); len(txs) > 0 {
		k.sample = txs[0]
	}
	return fmt.Sprintf("it gave %d of the mempool, and none for an unknown id", len(txs)), err
}

func (k *checker) spender(ctx context.Context) (string, error) {
	outputs := []bitcoin.Outpoint{{TxID: randomID()}}
	if k.sample != nil {
		at := k.sample.TxIn[0].PreviousOutPoint
		outputs = append(outputs, bitcoin.Outpoint{TxID: bitcoin.TxID(at.Hash), Index: at.Index})
	}
	spenders, err := k.Spenders(ctx, outputs)
	switch {
	case err != nil:
		return "", warn("%v; without this call, which Core has from 24.0 on, a start beside a full mempool can take minutes", err)
	case len(spenders) != len(outputs)-1:
		return "", errors.New("its answer contradicts its mempool: check again, in case that has just changed")
	}
	return "its answer agrees with its mempool", nil
}

func (k *checker) activity(ctx context.Context) (string, error) {
	unknown := randomID()
	scripts := [][]byte{bitcoin.P2WSH(unknown[:])}
	if k.sample != nil {
		scripts = append(scripts, k.sample.TxOut[0].PkScript)
	}
	found, err := k.Touching(ctx, scripts)
	switch {
	case err != nil:
		return "", warn("%v; without this call, which Core has from 29.0 on, a start with a large index beside a full mempool can take minutes", err)
	case k.sample != nil && !slices.Contains(found, bitcoin.TxID(k.sample.TxHash())):
		return "", errors.New("its answer contradicts its mempool: check again, in case that has just changed")
	}
	return "its answer agrees with its mempool", nil
}

func (k *checker) feeFloor(ctx context.Context) (string, error) {
	floor, dustRises, err := k.floor(ctx)
	if err != nil {
		return "", err
	}
	detail := fmt.Sprintf("it takes fee rates from %d a vbyte, so the policy's max_fee_rate must not be lower", floor.roundUp())
	if dustRises {
		return "", warn("%s; its dust limit is %d times the default, so set min_amount, or smaller withdrawals wait", detail, floor.roundUp())
	}
	return detail, nil
}

func (k *checker) feeEstimate(ctx context.Context) (string, error) {
	switch estimate, err := k.estimate(ctx, k.blocks); {
	case err != nil:
		return "", warn("%v; without this call, the group goes by the other nodes' estimates", err)
	case estimate == 0:
		return "", warn("the node has no estimate, so the group goes by the others': turn -blocksonly off, and let it see some blocks")
	default:
		return fmt.Sprintf("%d satoshis a vbyte, to confirm within %d blocks", estimate.roundUp(), k.blocks), nil
	}
}

func (k *checker) send(ctx context.Context) (string, error) {
	tx, _ := spendOfNothing(randomID())
	switch results, err := k.Send(ctx, [][]byte{tx}); {
	case err != nil:
		return "", err
	case results[0].Verdict != ledger.MissingInput:
		return "", fmt.Errorf("a spend of a coin that doesn't exist must be refused for that reason, but it was %v: %q", results[0].Verdict, results[0].Reason)
	}
	return "it refused a spend of a coin that doesn't exist, in words that a signer knows", nil
}

func (k *checker) sendPackage(ctx context.Context) (string, error) {
	parent, id := spendOfNothing(randomID())
	child, _ := spendOfNothing(id)
	_, err := k.submitPackage(ctx, parent, child)
	refusal, refused := errors.AsType[*btcjson.RPCError](err)
	if judged := refused && (refusal.Code == btcjson.ErrRPCTxError || refusal.Code == btcjson.ErrRPCTxRejected); err != nil && !judged {
		return "", warn("%v; without this call, which btcd lacks, a payment that the node has evicted returns to it only once fees fall", err)
	}
	return "it judged a parent together with its child", nil
}

// sendLargest sends as many bytes as the largest payment has. They are no transaction.
func (k *checker) sendLargest(ctx context.Context) (string, error) {
	err := k.Call(ctx, nil, "sendrawtransaction", fmt.Sprintf("%x", bytes.Repeat([]byte{0xff}, bitcoin.MaxTxBytes)), anyFeeRate)
	if refusal, refused := errors.AsType[*btcjson.RPCError](err); refused && refusal.Code != errTooLarge {
		err = nil
	}
	return fmt.Sprintf("a transaction of %d bytes reaches the node", bitcoin.MaxTxBytes), err
}

func randomID() (id bitcoin.TxID) {
	_, _ = rand.Read(id[:]) // it never fails
	return id
}

// spendOfNothing returns a standard transaction that spends the first output of another, without a signature.
func spendOfNothing(parent bitcoin.TxID) ([]byte, bitcoin.TxID) {
	tx := wire.NewMsgTx(2)
	tx.AddTxIn(wire.NewTxIn(&wire.OutPoint{Hash: chainhash.Hash(parent)}, nil, nil))
	tx.AddTxOut(wire.NewTxOut(10_000, bitcoin.P2WSH(parent[:])))
	var raw bytes.Buffer
	_ = tx.Serialize(&raw) // a buffer takes all
	return raw.Bytes(), bitcoin.TxID(tx.TxHash())
}
