// Package regtest runs real btcd nodes on loopback, and groups of real signers that follow them. It serves the Bitcoin
// demo, tests and benchmarks.
//
// Start at [Start] and [Network.Found]. Nothing here may be called concurrently.
package regtest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/sleep"
	"quorate/internal/chain/btc/rpc"
	"quorate/internal/lab/local"
)

// segwitHeight is where btcd's regtest has voted segwit in.
const segwitHeight = 432

// Network is some nodes that relay only standard transactions, and a wallet with the first blocks' coins.
type Network struct {
	Nodes []*Node // the first one mines, and the others connect to it

	dir       string
	relay     time.Duration
	wallet    *wallet
	processes []*local.Process
	claims    []io.Closer
}

// A node tells its peers of new transactions at one of these intervals.
const (
	QuickRelay = 50 * time.Millisecond
	UsualRelay = 10 * time.Second // btcd's default
)

// Start builds btcd, and starts nodes with their files in dir. It must run inside the project's module.
func Start(ctx context.Context, dir string, nodes int, relay time.Duration) (*Network, error) {
	n := &Network{dir: dir, relay: relay, wallet: newWallet()}
	if err := n.start(ctx, nodes); err != nil {
		return nil, errors.Join(err, n.Stop())
	}
	return n, nil
}

func (n *Network) start(ctx context.Context, nodes int) error {
	program, err := exec.CommandContext(ctx, "go", "tool", "-n", "btcd").Output()
	if err != nil {
		return fmt.Errorf("building btcd: %w", err)
	}
	for i := range nodes {
		node, err := n.newNode(strings.TrimSpace(string(program)), fmt.Sprint("node", i))
		if err != nil {
			return err
		}
		if err := node.Start(ctx); err != nil {
			return err
		}
		n.Nodes = append(n.Nodes, node)
	}
	if err := n.Mine(ctx, segwitHeight); err != nil {
		return err
	}
	return n.Join(ctx, n.Nodes[1:]...)
}

// Stop kills every node and signer.
func (n *Network) Stop() (err error) {
	for _, p := range n.processes {
		if p.PID() != 0 {
			err = errors.Join(err, p.Kill())
		}
	}
	for _, claim := range n.claims {
		err = errors.Join(err, claim.Close())
	}
	return err
}

// addresses returns three free ones on loopback.
func (n *Network) addresses() (free [3]string, err error) {
	first, claim, err := local.ClaimPort()
	if err != nil {
		return free, err
	}
	n.claims = append(n.claims, claim)
	for i := range free {
		free[i] = fmt.Sprint("127.0.0.1:", first+i)
	}
	return free, nil
}

// Join gives nodes the first one's chain, and connects them to it.
func (n *Network) Join(ctx context.Context, nodes ...*Node) error {
	for _, node := range nodes {
		if err := node.Call(ctx, nil, "node", "connect", n.Nodes[0].peerAddress, "temp"); err != nil {
			return err
		}
		node.joined = true
	}
	if err := n.awaitLinks(ctx); err != nil {
		return err
	}
	return n.level(ctx)
}

// awaitLinks returns once both ends know of each link. A node announces a block only once, to the peers that it has then.
func (n *Network) awaitLinks(ctx context.Context) error {
	links := 0
	for _, node := range n.Nodes {
		if !node.joined {
			continue
		}
		links++
		if err := node.awaitPeers(ctx, 1); err != nil {
			return err
		}
	}
	return n.Nodes[0].awaitPeers(ctx, links)
}

// Isolate cuts a node off, so that it hears of no block or transaction.
func (n *Network) Isolate(ctx context.Context, node *Node) error {
	node.joined = false
	return node.Call(ctx, nil, "node", "disconnect", n.Nodes[0].peerAddress)
}

// level waits until the connected nodes have the first one's tip.
func (n *Network) level(ctx context.Context) error {
	want, err := n.Nodes[0].Tip(ctx, rpc.Block{})
	for _, node := range n.Nodes {
		if err != nil || !node.joined {
			continue
		}
		err = Await(ctx, func() error {
			tip, err := node.Tip(ctx, want)
			if err == nil && tip != want {
				err = fmt.Errorf("%s is at %v, not %v", node.process.Name(), tip, want)
			}
			return err
		})
	}
	return err
}

// Mine has the first node mine blocks, with the transactions of its mempool.
func (n *Network) Mine(ctx context.Context, blocks int) error {
	if err := n.Nodes[0].Mine(ctx, blocks); err != nil {
		return err
	}
	return n.level(ctx)
}

// Reorganise replaces the last blocks with empty ones, and one more.
func (n *Network) Reorganise(ctx context.Context, blocks int) error {
	if err := n.Nodes[0].Reorganise(ctx, blocks); err != nil {
		return err
	}
	return n.level(ctx)
}

// Pay sends an ordinary wallet's transaction to the first node. The outputs may hold up to 49 bitcoin.
func (n *Network) Pay(ctx context.Context, outputs ...*wire.TxOut) (*wire.MsgTx, error) {
	tx, err := n.Sign(ctx, outputs...)
	if err != nil {
		return nil, err
	}
	return tx, n.Nodes[0].Call(ctx, nil, "sendrawtransaction", encode(tx))
}

// Replace sends a transaction with other outputs and a higher fee, in place of one that [Network.Pay] has sent.
func (n *Network) Replace(ctx context.Context, old *wire.MsgTx, outputs ...*wire.TxOut) (*wire.MsgTx, error) {
	const extraFee = 2000
	for height := n.wallet.spent; ; height-- {
		block, err := n.Nodes[0].BlockAt(ctx, height)
		if err != nil {
			return nil, err
		}
		if coinbase := block.Transactions[0]; coinbase.TxHash() == old.TxIn[0].PreviousOutPoint.Hash {
			tx, err := n.wallet.spend(coinbase, outputs, extraFee)
			if err != nil {
				return nil, err
			}
			return tx, n.Nodes[0].Call(ctx, nil, "sendrawtransaction", encode(tx))
		}
	}
}

// Sign is [Network.Pay], but sends the transaction nowhere.
func (n *Network) Sign(ctx context.Context, outputs ...*wire.TxOut) (*wire.MsgTx, error) {
	n.wallet.spent++
	block, err := n.Nodes[0].BlockAt(ctx, n.wallet.spent)
	if err != nil {
		return nil, err
	}
	return n.wallet.spend(block.Transactions[0], outputs, 0)
}

// Await returns once check passes. If ctx ends first, the error has check's last one.
func Await(ctx context.Context, check func() error) error {
	for last := ctx.Err(); ; {
		if err := check(); err == nil {
			return nil
		} else if ctx.Err() == nil {
			last = err
		}
		if !sleep.For(ctx, 20*time.Millisecond) {
			return errors.Join(ctx.Err(), last)
		}
	}
}
