package btc_test

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcjson"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/mining"
	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/chain/btc/index"
	"quorate/internal/chain/btc/rpc"
)

// fake is a node that checks nothing. It does what btcd can't be made to, in Bitcoin Core's words.
type fake struct {
	reward []*wire.TxOut // of each new block

	endpoint rpc.Endpoint

	mu               sync.Mutex
	chain            string
	blocks           []*wire.MsgBlock
	mempool          []*wire.MsgTx
	crowd            map[string]string // strangers' transactions, in hex by id. They are listed first, and never mined.
	txindex          map[string]string // likewise, but these are not listed
	crowdHangs       bool              // a call for any of those gets no answer
	slow             bool              // it takes a while over each post of transactions
	estimate, minFee float64           // in satoshis a vbyte; it may have no estimate
	coinless         bool              // it finds the inputs of no transaction
	pruned           int               // the blocks below this height
	refusal          string            // of every transaction
	floor            int64             // if set, only a package may have a transaction whose first output is this large
	dear             bool              // every transaction pays more than a call allows by default
	oldCalls         bool              // submitpackage has no such limit, and no argument for it
	missing          int               // blocks of which it has only the headers
	initial          bool              // it says that it is in its initial download
	loading          bool              // it says that its mempool is not whole yet
	blank            string            // the method whose result is null
	age              time.Duration     // of its last blocks
	peers            []fakePeer
	likeBtcd         bool                         // it says nothing of syncing
	mostBytes        int64                        // if set, a larger post gets 413
	statuses         map[string]int               // by method: the HTTP status that it gets in place of an answer
	errors           map[string]*btcjson.RPCError // likewise, its refusal
	hung             map[string]bool              // the methods that never get an answer
	calls            map[string]int               // by method
	noPairs          bool                         // it lacks submitpackage
	mostCalls        int                          // if set, a larger batch gets no answer
	password         string
	fetched          int // blocks
	nonce            uint32
}

type fakePeer struct {
	inbound bool
	mute    bool          // nothing has come from it
	ahead   int           // by so many blocks
	offset  time.Duration // of its clock
}

func newFake(t testing.TB) *fake {
	f := &fake{chain: "regtest", password: "first", blocks: []*wire.MsgBlock{{}}, peers: []fakePeer{{}}, estimate: 12.3, minFee: 1, calls: map[string]int{}}
	server := httptest.NewServer(f)
	t.Cleanup(server.Close)
	f.endpoint = rpc.Endpoint{URL: server.URL, CookieFile: filepath.Join(t.TempDir(), ".cookie")}
	must(t, os.WriteFile(f.endpoint.CookieFile, []byte("__cookie__:first"), 0o600))
	f.mine(1)
	return f
}

func (f *fake) change(edit func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	edit()
}

// count returns how often a method has been called.
func (f *fake) count(method string) (n int) {
	f.change(func() { n = f.calls[method] })
	return n
}

// mine adds blocks, the first with the mempool and txs.
func (f *fake) mine(blocks int, txs ...*wire.MsgTx) { f.change(func() { f.extend(blocks, txs...) }) }

func (f *fake) extend(blocks int, txs ...*wire.MsgTx) {
	for range blocks {
		f.nonce++
		header := wire.BlockHeader{PrevBlock: f.blocks[len(f.blocks)-1].BlockHash(), Nonce: f.nonce}
		coinbase := &wire.MsgTx{TxIn: []*wire.TxIn{{PreviousOutPoint: wire.OutPoint{Index: wire.MaxPrevOutIndex}}}, TxOut: f.reward}
		block := &wire.MsgBlock{Header: header, Transactions: slices.Concat([]*wire.MsgTx{coinbase}, f.mempool, txs)}
		all := btcutil.NewBlock(block).Transactions()
		mining.AddWitnessCommitment(all[0], all)
		block.Header.MerkleRoot, f.blocks = blockchain.CalcMerkleRoot(all, false), append(f.blocks, block)
		f.mempool, txs = nil, nil
	}
}

func (f *fake) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var calls []struct {
		ID     int
		Method string
		Params []any
	}
	if _, password, _ := r.BasicAuth(); password != f.password || json.NewDecoder(r.Body).Decode(&calls) != nil {
		w.WriteHeader(http.StatusUnauthorized)
		return
	}
	f.calls[calls[0].Method] += len(calls)
	switch method := calls[0].Method; {
	case f.mostCalls > 0 && len(calls) > f.mostCalls:
		return
	case f.mostBytes > 0 && r.ContentLength > f.mostBytes:
		w.WriteHeader(http.StatusRequestEntityTooLarge)
		return
	case f.statuses[method] != 0:
		w.WriteHeader(f.statuses[method])
		return
	case f.hung[method], f.crowdHangs && method == "getrawtransaction" && f.crowd[calls[0].Params[0].(string)] != "":
		f.mu.Unlock()
		defer f.mu.Lock()
		<-r.Context().Done()
		return
	case f.slow && method == "getrawtransaction":
		f.mu.Unlock()
		time.Sleep(400 * time.Millisecond)
		f.mu.Lock()
	}
	var answers []map[string]any
	for _, call := range calls {
		result, refusal := any(nil), cmp.Or(f.errors[call.Method], f.checkFeeLimit(call.Method, call.Params))
		if refusal == nil && call.Method == "getdescriptoractivity" {
			result = f.activity(call.Params[1].([]any), call.Params[2] == true)
		} else if refusal == nil && call.Method != f.blank {
			result, refusal = f.answer(call.Method, append(call.Params, nil)[0])
		}
		answers = append(answers, map[string]any{"id": call.ID, "result": result, "error": refusal})
	}
	_ = json.NewEncoder(w).Encode(answers) // the client may have gone
}

func (f *fake) checkFeeLimit(method string, params []any) *btcjson.RPCError {
	limited := method == "sendrawtransaction" || method == "submitpackage" && !f.oldCalls
	switch {
	case limited && f.dear && (len(params) < 2 || params[1] != 0.0):
		return btcjson.NewRPCError(-25, "Fee exceeds maximum configured by user")
	case !limited && method == "submitpackage" && len(params) > 1:
		return btcjson.NewRPCError(-1, "submitpackage [rawtx,...]")
	}
	return nil
}

func (f *fake) answer(method string, param any) (any, *btcjson.RPCError) {
	height := slices.IndexFunc(f.blocks, func(b *wire.MsgBlock) bool { return b.BlockHash().String() == param })
	switch method {
	case "getblockchaininfo":
		info := map[string]any{
			"chain": f.chain, "pruneheight": f.pruned, "blocks": len(f.blocks) - 1, "headers": len(f.blocks) - 1 + f.missing,
			"initialblockdownload": f.initial, "mediantime": time.Now().Add(-f.age).Unix(),
		}
		if f.likeBtcd {
			delete(info, "initialblockdownload")
		}
		return info, nil
	case "getchaintips":
		return []btcjson.GetChainTipsResult{{Height: int32(len(f.blocks) - 1), Status: "active"}}, nil
	case "getpeerinfo":
		peers := []btcjson.GetPeerInfoResult{}
		for _, p := range f.peers {
			peers = append(peers, btcjson.GetPeerInfoResult{
				Inbound: p.inbound, CurrentHeight: int32(len(f.blocks) - 1 + p.ahead), LastRecv: time.Now().Unix(), TimeOffset: int64(p.offset.Seconds()),
			})
			if p.mute {
				peers[len(peers)-1].LastRecv = 0
			}
		}
		return peers, nil
	case "getbestblockhash":
		return f.blocks[len(f.blocks)-1].BlockHash().String(), nil
	case "getblockheader":
		return map[string]any{"hash": param, "height": height}, nil
	case "getblockhash":
		return f.blocks[int(param.(float64))].BlockHash().String(), nil
	case "getblock":
		var raw bytes.Buffer
		if f.fetched++; height < f.pruned || f.blocks[height].Serialize(&raw) != nil {
			return nil, btcjson.NewRPCError(-1, "Block not available (pruned data)")
		}
		return hex.EncodeToString(raw.Bytes()), nil
	case "estimatesmartfee":
		if f.estimate == 0 {
			return map[string]any{"errors": []string{"no data"}}, nil
		}
		return map[string]any{"feerate": f.estimate / 1e5}, nil
	case "getmempoolinfo":
		if f.likeBtcd {
			return map[string]any{"size": len(f.mempool)}, nil
		}
		return map[string]any{"loaded": !f.loading, "mempoolminfee": f.minFee / 1e5, "minrelaytxfee": 1e-6}, nil
	case "getinfo":
		return map[string]any{"relayfee": f.minFee / 1e5}, nil
	}
	return f.answerOfMempool(method, param)
}

func (f *fake) answerOfMempool(method string, param any) (any, *btcjson.RPCError) {
	if id, _ := param.(string); f.crowd[id] != "" || f.txindex[id] != "" {
		return cmp.Or(f.crowd[id], f.txindex[id]), nil
	}
	var ids []string
	for _, tx := range f.mempool {
		if ids = append(ids, tx.TxID()); tx.TxID() == param {
			return hex.EncodeToString(index.Serialize(tx)), nil
		}
	}
	switch method {
	case "getrawmempool":
		return append(slices.AppendSeq([]string{}, maps.Keys(f.crowd)), ids...), nil
	case "gettxspendingprevout":
		return f.spenders(param.([]any)), nil
	case "sendrawtransaction":
		raw, _ := hex.DecodeString(param.(string))
		tx := new(wire.MsgTx)
		if tx.Deserialize(bytes.NewReader(raw)) != nil || f.refusal != "" {
			return nil, btcjson.NewRPCError(-26, f.refusal)
		}
		if f.coinless {
			return nil, btcjson.NewRPCError(-25, "bad-txns-inputs-missingorspent")
		}
		if f.floor > 0 && len(f.mempool) == 0 {
			return nil, btcjson.NewRPCError(-26, map[bool]string{true: "mempool min fee not met", false: "bad-txns-inputs-missingorspent"}[tx.TxOut[0].Value >= f.floor])
		}
		if !slices.Contains(ids, tx.TxID()) {
			f.mempool = append(f.mempool, tx)
		}
		return tx.TxID(), nil
	case "submitpackage":
		if f.noPairs {
			return nil, btcjson.ErrRPCMethodNotFound
		}
		f.floor = 0
		for _, raw := range param.([]any) {
			_, _ = f.answerOfMempool("sendrawtransaction", raw)
		}
		return map[string]any{"package_msg": "success"}, nil
	}
	return nil, btcjson.NewRPCError(-5, "No such mempool transaction")
}

func (f *fake) spenders(outputs []any) []any {
	for _, output := range outputs {
		told := output.(map[string]any)
		for _, tx := range f.mempool {
			if tx.TxIn[0].PreviousOutPoint.String() == fmt.Sprint(told["txid"], ":", told["vout"]) {
				told["spendingtxid"] = tx.TxID()
			}
		}
	}
	return outputs
}

// activity leaves out spends, since the fake doesn't know what they spend.
func (f *fake) activity(descriptors []any, withMempool bool) any {
	found := []any{}
	for _, tx := range f.mempool {
		for vout, out := range tx.TxOut {
			if withMempool && slices.Contains(descriptors, any(fmt.Sprintf("raw(%x)", out.PkScript))) {
				found = append(found, map[string]any{"type": "receive", "txid": tx.TxID(), "vout": vout})
			}
		}
	}
	return map[string]any{"activity": found}
}
