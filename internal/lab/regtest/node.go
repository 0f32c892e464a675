package regtest

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/mining"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc/rpc"
	"quorate/internal/lab/local"
)

// Node is one btcd process, and a client of it.
type Node struct {
	*rpc.Client
	Endpoint rpc.Endpoint

	process     *local.Process
	peerAddress string
	joined      bool // it is connected to the first node
}

func (n *Network) newNode(program, name string) (*Node, error) {
	at, err := n.addresses()
	if err != nil {
		return nil, err
	}
	dir, password := filepath.Join(n.dir, name), rand.Text()
	config := filepath.Join(dir, "btcd.conf")
	node := &Node{Endpoint: rpc.Endpoint{URL: "http://" + at[0], CookieFile: filepath.Join(dir, "cookie")}, peerAddress: at[1]}
	// A btcd node answers the news of a block that it has by asking for later ones. If there are none, it gets no answer,
	// and without --nostalldetect it drops that peer after 30 to 45 s.
	node.process = local.NewProcess(name, filepath.Join(dir, "log"), "env", "HOME="+dir, program,
		"--regtest", "--rejectnonstd", "--nodnsseed", "--nobanning", "--nostalldetect", "--trickleinterval="+n.relay.String(), "--listen="+at[1],
		"--miningaddr="+bitcoin.FormatAddress(bitcoin.Regtest, n.wallet.script),
		"--notls", "--rpclisten="+at[0], "--datadir="+dir, "--logdir="+dir, "--configfile="+config)
	n.processes = append(n.processes, node.process)
	node.Client, err = rpc.New(node.Endpoint)
	return node, errors.Join(err, os.MkdirAll(dir, 0o700),
		os.WriteFile(config, []byte("rpcuser=operator\nrpcpass="+password+"\n"), 0o600),
		os.WriteFile(node.Endpoint.CookieFile, []byte("operator:"+password), 0o600))
}

// Start starts a node, with no peer. On regtest, btcd always begins with an empty chain.
func (n *Node) Start(ctx context.Context) error {
	if err := n.process.Restart(); err != nil {
		return err
	}
	return Await(ctx, func() error { return errors.Join(n.process.Err(), n.Call(ctx, nil, "getblockcount")) })
}

// Kill ends the node, and so its mempool.
func (n *Node) Kill() error {
	n.joined = false
	return n.process.Kill()
}

// awaitPeers returns once the node has so many peers.
func (n *Node) awaitPeers(ctx context.Context, want int) error {
	return Await(ctx, func() error {
		var peers []struct{}
		if err := n.Call(ctx, &peers, "getpeerinfo"); err != nil || len(peers) == want {
			return err
		}
		return fmt.Errorf("%s has %d peers, not %d", n.process.Name(), len(peers), want)
	})
}

// Mine mines blocks, with the transactions of the mempool.
func (n *Node) Mine(ctx context.Context, blocks int) (err error) {
	const atOnce = 50 // so that no call times out
	for ; blocks > 0 && err == nil; blocks -= atOnce {
		err = n.Call(ctx, nil, "generate", min(blocks, atOnce))
	}
	return err
}

// BlockAt returns the block at a height of the best chain.
func (n *Node) BlockAt(ctx context.Context, height int64) (*wire.MsgBlock, error) {
	hash, err := n.HashAt(ctx, height)
	if err != nil {
		return nil, err
	}
	return n.Block(ctx, rpc.Block{Height: height, Hash: hash})
}

// Reorganise replaces the last blocks with empty ones, and one more.
func (n *Node) Reorganise(ctx context.Context, blocks int) error {
	at, err := n.Tip(ctx, rpc.Block{})
	if err != nil {
		return err
	}
	at.Height -= int64(blocks)
	at.Hash, err = n.HashAt(ctx, at.Height)
	for i := 0; i <= blocks && err == nil; i++ {
		at, err = n.Forge(ctx, at, wire.NewTxOut(0, []byte{txscript.OP_TRUE}))
	}
	return err
}

// Forge mines a block on any parent, with just these transactions and a coinbase that pays reward.
func (n *Node) Forge(ctx context.Context, parent rpc.Block, reward *wire.TxOut, txs ...*wire.MsgTx) (rpc.Block, error) {
	before, err := n.Block(ctx, parent)
	if err != nil {
		return parent, err
	}
	unique, err := txscript.NewScriptBuilder().AddInt64(parent.Height + 1).AddData([]byte(rand.Text())).Script()
	if err != nil {
		return parent, err
	}
	coinbase := &wire.MsgTx{Version: 2, TxIn: []*wire.TxIn{wire.NewTxIn(&wire.OutPoint{Index: wire.MaxPrevOutIndex}, unique, nil)}, TxOut: []*wire.TxOut{reward}}
	block := &wire.MsgBlock{Header: before.Header, Transactions: append([]*wire.MsgTx{coinbase}, txs...)}
	all := btcutil.NewBlock(block).Transactions()
	mining.AddWitnessCommitment(all[0], all)
	h := &block.Header
	h.PrevBlock, h.MerkleRoot, h.Timestamp = parent.Hash, blockchain.CalcMerkleRoot(all, false), h.Timestamp.Add(time.Second)
	for blockchain.HashToBig(new(h.BlockHash())).Cmp(blockchain.CompactToBig(h.Bits)) > 0 {
		h.Nonce++
	}
	return rpc.Block{Height: parent.Height + 1, Hash: h.BlockHash()}, n.Submit(ctx, block)
}

// Submit gives the node a block.
func (n *Node) Submit(ctx context.Context, block *wire.MsgBlock) error {
	var refusal json.RawMessage
	if err := n.Call(ctx, &refusal, "submitblock", encode(block)); err != nil || string(refusal) == "null" {
		return err
	}
	return fmt.Errorf("submitblock: %s", refusal)
}

func encode(message interface{ Serialize(io.Writer) error }) string {
	var text strings.Builder
	_ = message.Serialize(hex.NewEncoder(&text)) // a builder takes every write
	return text.String()
}
