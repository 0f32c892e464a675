package regtest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc/rpc"
)

// Withdrawals returns requests whose ids begin with a prefix, each to an address of its own.
func Withdrawals(prefix string, count int) []client.Withdrawal {
	all := make([]client.Withdrawal, count)
	for i := range all {
		id := fmt.Sprint(prefix, "-", i)
		hash := sha256.Sum256([]byte(id))
		all[i] = client.Withdrawal{ID: id, Amount: 100_000 + int64(i), Address: bitcoin.FormatAddress(bitcoin.Regtest, append([]byte{0, 20}, hash[:20]...))}
	}
	return all
}

// Withdraw submits withdrawals, which may be repeats, and waits until each has reached a status.
func (g *Group) Withdraw(ctx context.Context, all []client.Withdrawal, until client.Status) ([]client.Result, error) {
	results := make([]client.Result, len(all))
	var waiting errgroup.Group
	for i, w := range all {
		waiting.Go(func() (err error) {
			if results[i], err = g.Client.Withdraw(ctx, w, until); err != nil {
				return fmt.Errorf("%s is %v, not %v: %w", w.ID, results[i].Status, until, err)
			}
			return nil
		})
	}
	return results, waiting.Wait()
}

// AwaitBalance returns once the group has a balance.
func (g *Group) AwaitBalance(ctx context.Context, want int64) error {
	return Await(ctx, func() error {
		b, err := g.Client.Balance(ctx)
		if err == nil && b.Balance != want {
			err = fmt.Errorf("the balance is %d, not %d", b.Balance, want)
		}
		return err
	})
}

// AwaitMempool returns once the node's mempool has the transactions of all the results.
func (n *Node) AwaitMempool(ctx context.Context, results []client.Result) error {
	return Await(ctx, func() error {
		held, err := n.Mempool(ctx)
		for _, r := range results {
			if id, _ := bitcoin.ParseTxID(r.TxID); err == nil && !slices.Contains(held, id) {
				err = fmt.Errorf("the mempool of %s lacks the transaction of %s", n.process.Name(), r.ID)
			}
		}
		return err
	})
}

// CheckPaidOnce reads the node's chain, and fails unless each result's address has just one output there: the one that it names.
func (n *Node) CheckPaidOnce(ctx context.Context, results []client.Result) error {
	tip, err := n.Tip(ctx, rpc.Block{})
	if err != nil {
		return err
	}
	paid := map[string][]string{}
	for height := int64(segwitHeight); height <= tip.Height; height++ {
		block, err := n.BlockAt(ctx, height)
		if err != nil {
			return err
		}
		for _, tx := range block.Transactions {
			id := tx.TxHash()
			for i, out := range tx.TxOut {
				address := bitcoin.FormatAddress(bitcoin.Regtest, out.PkScript)
				paid[address] = append(paid[address], fmt.Sprintf("%d in %s:%d", out.Value, id, i))
			}
		}
	}
	for _, r := range results {
		if want := fmt.Sprintf("%d in %s:%d", r.Amount, r.TxID, r.Vout); !slices.Equal(paid[r.Address], []string{want}) {
			return fmt.Errorf("the chain pays %s %q, and the group says %s", r.ID, paid[r.Address], want)
		}
	}
	return nil
}
