package rpc

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/btcsuite/btcd/btcjson"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
)

// Block names a block.
type Block struct {
	Height int64
	Hash   chainhash.Hash
}

// Tip returns the last block of the node's best chain. It takes one call if that is still known.
func (c *Client) Tip(ctx context.Context, known Block) (Block, error) {
	var refused chainhash.Hash
	var refusal error
	for {
		var tip Block
		if err := c.Call(ctx, &tip.Hash, "getbestblockhash"); err != nil || tip.Hash == known.Hash {
			return known, err
		}
		if refusal != nil && tip.Hash == refused {
			return tip, refusal
		}
		// btcd refuses the header if a reorganisation has replaced the block since. The tip is another one then.
		err := c.Call(ctx, &tip, "getblockheader", tip.Hash.String(), true)
		if _, answered := errors.AsType[*btcjson.RPCError](err); !answered {
			return tip, err
		}
		refused, refusal = tip.Hash, err
	}
}

// HashAt returns the hash at a height of the node's best chain.
func (c *Client) HashAt(ctx context.Context, height int64) (hash chainhash.Hash, err error) {
	err = c.Call(ctx, &hash, "getblockhash", height)
	return hash, err
}

// hexBytes is a JSON string of hex digits.
type hexBytes []byte

func (b *hexBytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode(nil, text)
	return err
}

// Block returns a whole block, which the node must have named itself.
func (c *Client) Block(ctx context.Context, at Block) (*wire.MsgBlock, error) {
	var raw hexBytes
	err := c.Call(ctx, &raw, "getblock", at.Hash.String(), 0)
	if refusal, refused := errors.AsType[*btcjson.RPCError](err); refused {
		return nil, c.explainLack(ctx, at, refusal)
	} else if err != nil {
		return nil, fmt.Errorf("block %d: %w", at.Height, err)
	}
	block := new(wire.MsgBlock)
	if err := block.Deserialize(bytes.NewReader(raw)); err != nil || block.BlockHash() != at.Hash || !isWhole(block) {
		return nil, c.noAnswer(fmt.Sprintf("what it sent is not block %s", at.Hash))
	}
	return block, nil
}

// explainLack says why a node gave no block. Core says so if it has pruned one. btcd says only that it prunes.
func (c *Client) explainLack(ctx context.Context, at Block, refusal *btcjson.RPCError) error {
	if strings.Contains(refusal.Message, "pruned") {
		return c.Pruned(at.Height)
	}
	var told struct {
		Pruned      bool
		PruneHeight *int64
	}
	if refusal.Code == btcjson.ErrRPCBlockNotFound && c.Call(ctx, &told, "getblockchaininfo") == nil && told.Pruned && told.PruneHeight == nil {
		return c.Pruned(at.Height)
	}
	return c.noAnswer(fmt.Sprintf("it named block %d and then lacked it, as when several nodes share one url, "+
		"or one that began from a snapshot has yet to fetch its old blocks: %s", at.Height, refusal.Message))
}

// Pruned returns the error of a node that has deleted a block.
func (c *Client) Pruned(height int64) error {
	return c.Unfit("has pruned block %d, which has yet to be scanned: use a node that has every block from there on", height)
}

// Mempool lists all of the node's unconfirmed transactions. After a restart, Core answers every call for minutes while it
// loads its saved mempool. What a list lacks then proves nothing, so there is none.
func (c *Client) Mempool(ctx context.Context) (ids []bitcoin.TxID, err error) {
	var told struct{ Loaded *bool } // btcd saves no mempool, and doesn't say
	if err := c.Call(ctx, &told, "getmempoolinfo"); err != nil {
		return nil, err
	} else if told.Loaded != nil && !*told.Loaded {
		return nil, fmt.Errorf("%w: it is still loading its mempool, as it does for some minutes after a restart", ledger.ErrBehind)
	}
	err = c.Call(ctx, &ids, "getrawmempool")
	return ids, err
}

// Transactions returns transactions of the mempool, with nil for each that has left it.
func (c *Client) Transactions(ctx context.Context, ids []bitcoin.TxID) ([]*wire.MsgTx, error) {
	params := make([][]any, len(ids))
	for i, id := range ids {
		params[i] = []any{id}
	}
	answers, err := c.batch(ctx, "getrawtransaction", params)
	txs := make([]*wire.MsgTx, len(answers))
	for i, a := range answers {
		if a.Error != nil && a.Error.Code == btcjson.ErrRPCNoTxInfo {
			continue
		} else if a.Error != nil { // it may be a spend of the group's coins, so it must not pass for gone
			return nil, c.noAnswer(fmt.Errorf("getrawtransaction: %w", a.Error))
		}
		var raw hexBytes
		txs[i] = new(wire.MsgTx)
		if json.Unmarshal(a.Result, &raw) != nil || txs[i].Deserialize(bytes.NewReader(raw)) != nil || bitcoin.TxID(txs[i].TxHash()) != ids[i] {
			return nil, c.noAnswer(fmt.Sprintf("what it sent is not transaction %s", ids[i]))
		}
	}
	return txs, err
}

// outputsInCall keeps one call small, since only batches can be split.
const outputsInCall = 50

// Spenders returns the transactions in the mempool that spend any of some outputs, each once. Core has this call since 24.0.
func (c *Client) Spenders(ctx context.Context, outputs []bitcoin.Outpoint) ([]bitcoin.TxID, error) {
	type output struct {
		TxID bitcoin.TxID `json:"txid"`
		Vout uint32       `json:"vout"`
	}
	var params [][]any
	for some := range slices.Chunk(outputs, outputsInCall) {
		asked := make([]output, len(some))
		for i, at := range some {
			asked[i] = output{at.TxID, at.Index}
		}
		params = append(params, []any{asked})
	}
	answers, err := c.batch(ctx, "gettxspendingprevout", params)
	if err != nil {
		return nil, err
	}
	spenders := map[bitcoin.TxID]bool{}
	for i, a := range answers {
		var told []struct{ SpendingTxID *bitcoin.TxID }
		if a.Error != nil {
			return nil, fmt.Errorf("gettxspendingprevout: %w", a.Error)
		} else if json.Unmarshal(a.Result, &told) != nil || len(told) != min(outputsInCall, len(outputs)-i*outputsInCall) {
			return nil, c.noAnswer("gettxspendingprevout: it did not answer for each output")
		}
		for _, t := range told {
			if t.SpendingTxID != nil {
				spenders[*t.SpendingTxID] = true
			}
		}
	}
	return slices.Collect(maps.Keys(spenders)), nil
}

// scriptsInCall keeps a call under nginx's default of 1 MiB. The node goes through its whole mempool for each call.
const scriptsInCall = 10_000

// Touching returns the transactions in the mempool that pay or spend any of some scripts, each once. Core has this call
// since 29.0, and btcd lacks it.
func (c *Client) Touching(ctx context.Context, scripts [][]byte) ([]bitcoin.TxID, error) {
	found := map[bitcoin.TxID]bool{}
	for some := range slices.Chunk(scripts, scriptsInCall) {
		descriptors := make([]string, len(some))
		for i, script := range some {
			descriptors[i] = fmt.Sprintf("raw(%x)", script)
		}
		var told struct {
			Activity []struct {
				Payer   *bitcoin.TxID `json:"txid"`
				Spender *bitcoin.TxID `json:"spend_txid"`
			}
		}
		const withMempool = true
		if err := c.Call(ctx, &told, "getdescriptoractivity", []string{}, descriptors, withMempool); err != nil {
			return nil, err
		} else if told.Activity == nil {
			return nil, c.noAnswer("getdescriptoractivity: it gave no list")
		}
		for _, a := range told.Activity {
			id := cmp.Or(a.Spender, a.Payer)
			if id == nil {
				return nil, c.noAnswer("getdescriptoractivity: it named no transaction")
			}
			found[*id] = true
		}
	}
	return slices.Collect(maps.Keys(found)), nil
}

// anyFeeRate lifts Core's limit of 10,000 satoshis a vbyte, which the small child of a large payment can pass. The
// plan has bounded the fee, and a template that no node takes would hold its coins for ever.
const anyFeeRate = 0

// Send offers transactions to the node, in order. After an error it returns the results so far.
func (c *Client) Send(ctx context.Context, txs [][]byte) ([]ledger.Result, error) {
	params := make([][]any, len(txs))
	for i, raw := range txs {
		params[i] = []any{hex.EncodeToString(raw), anyFeeRate}
	}
	answers, err := c.batch(ctx, "sendrawtransaction", params)
	results := make([]ledger.Result, len(answers))
	for i, a := range answers {
		if verdict := verdictOf(a.Error); verdict != ledger.Accepted {
			results[i] = ledger.Result{Verdict: verdict, Reason: a.Error.Message}
		}
	}
	return results, err
}

// SendPackage offers a parent together with its child, and reports whether the node took both. One that lacks the
// call, as btcd does, takes neither.
func (c *Client) SendPackage(ctx context.Context, parent, child []byte) (bool, error) {
	message, err := c.submitPackage(ctx, parent, child)
	if _, refused := errors.AsType[*btcjson.RPCError](err); refused {
		return false, nil
	}
	return message == "success", err
}

func (c *Client) submitPackage(ctx context.Context, parent, child []byte) (message string, err error) {
	var answer struct {
		Message string `json:"package_msg"`
	}
	both := []string{hex.EncodeToString(parent), hex.EncodeToString(child)}
	err = c.Call(ctx, &answer, "submitpackage", both, anyFeeRate)
	if _, refused := errors.AsType[*btcjson.RPCError](err); refused { // the call's first releases have no limit to lift
		err = c.Call(ctx, &answer, "submitpackage", both)
	}
	return answer.Message, err
}

// verdictOf goes by words, btcd's first and then Core's, since each node has one code for many reasons.
// A wrong verdict only costs time: nothing but the feed ends the work on a transaction.
func verdictOf(refusal *btcjson.RPCError) ledger.Verdict {
	says := func(words string) bool { return strings.Contains(strings.ToLower(refusal.Message), words) }
	switch {
	case refusal == nil, refusal.Code == btcjson.ErrRPCTxAlreadyInChain:
		return ledger.Accepted
	case says("already have transaction"), says("txn-already-"):
		return ledger.Accepted
	case says("orphan transaction"), says("missingorspent"), says("missing inputs"):
		return ledger.MissingInput
	case says("failed to validate input"), says("script-verify-flag"):
		return ledger.BadSignature
	}
	return ledger.Rejected
}
