package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/chain"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
)

// These commands ask the ledger, so they can check what a signer has said.

func transactionCommand() *cobra.Command {
	var f treasuryFlags
	var addresses uint32
	cmd := &cobra.Command{
		Use:   "transaction TXID",
		Short: "Show a transaction that spends the treasury's coins, as the ledger has it",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			id, err := bitcoin.ParseTxID(args[0])
			if err != nil {
				return usageError("%v", err)
			}
			tx, err := findTransaction(cmd.Context(), &f, addresses, id)
			if err != nil {
				return err
			}
			if f.json {
				return printJSON(tx)
			}
			tx.print()
			return nil
		},
	}
	f.bind(cmd)
	searchedFlag(cmd, &addresses)
	return cmd
}

func searchedFlag(cmd *cobra.Command, addresses *uint32) {
	cmd.Flags().Uint32Var(addresses, "addresses", 0, "on Bitcoin, search at least this `number` of deposit addresses")
}

type shownTransaction struct {
	TxID      bitcoin.TxID   `json:"txid"`
	Treasury  uint32         `json:"treasury,omitzero"`
	Confirmed bool           `json:"confirmed"`
	Position  uint64         `json:"position,omitempty"`
	Fee       bitcoin.Amount `json:"fee"`
	Inputs    []string       `json:"inputs"`
	Outputs   []shownOutput  `json:"outputs"`
}

type shownOutput struct {
	Address string         `json:"address"`
	Amount  bitcoin.Amount `json:"amount"`
}

func findTransaction(ctx context.Context, f *treasuryFlags, addresses uint32, id bitcoin.TxID) (*shownTransaction, error) {
	node, members, err := f.openLedger(ctx, addresses)
	if err != nil {
		return nil, err
	}
	c := members.Charter
	defer node.Close()
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	found, err := node.Transaction(ctx, c.Wallet().Script(), id)
	if err == nil && found.Treasury == ledger.NoTreasury {
		return nil, exitError{fmt.Errorf("transaction %s spends only from addresses of the group that were not searched: name its treasury, or give --addresses", id), exitUnknown}
	} else if errors.Is(err, ledger.ErrNotFound) || err == nil && !found.Mixed && !f.covers(found.Treasury) {
		return nil, fmt.Errorf("the ledger has no transaction %s that spends this treasury's coins", id)
	} else if err != nil {
		return nil, exitError{err, exitUnknown}
	}
	tx, err := bitcoin.ParseTx(found.Raw)
	if err != nil {
		return nil, err
	}
	shown := &shownTransaction{TxID: tx.TxID, Treasury: found.Treasury, Confirmed: found.Position > 0, Position: found.Position, Fee: found.Fee}
	for _, in := range tx.Inputs {
		shown.Inputs = append(shown.Inputs, in.Text())
	}
	for _, out := range tx.Outputs {
		shown.Outputs = append(shown.Outputs, shownOutput{bitcoin.FormatAddress(c.Network, out.Script), out.Amount})
	}
	return shown, nil
}

// covers reports whether --treasury names one of its group's.
func (f *treasuryFlags) covers(treasury uint32) bool {
	return f.number == treasury || f.number == client.All
}

func (tx *shownTransaction) print() {
	if tx.Confirmed {
		fmt.Fprintf(stdout, "%s: confirmed at position %d\n", tx.TxID, tx.Position)
	} else {
		fmt.Fprintf(stdout, "%s: in the mempool\n", tx.TxID)
	}
	if tx.Treasury > 0 {
		fmt.Fprintf(stdout, "  from    treasury %d\n", tx.Treasury)
	}
	for _, in := range tx.Inputs {
		fmt.Fprintf(stdout, "  spends  %s\n", in)
	}
	for _, out := range tx.Outputs {
		fmt.Fprintf(stdout, "  pays    %d satoshis to %s\n", out.Amount, cmp.Or(out.Address, "no address"))
	}
	fmt.Fprintf(stdout, "  fee     %d satoshis\n", tx.Fee)
}

func depositsCommand() *cobra.Command {
	var f clientFlags
	var after uint64
	var addresses uint32
	cmd := &cobra.Command{
		Use:   "deposits",
		Short: "List the treasury's confirmed deposits, as the ledger has them",
		Long: `List the treasury's confirmed deposits, as the ledger has them.

If some are to a closed wallet, it asks the group which of those were not credited. That takes a key which may read the treasury.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			node, members, err := f.openLedger(cmd.Context(), addresses)
			if err != nil {
				return err
			}
			defer node.Close()
			c, deriver := members.Charter, members.Deriver()
			unwatched := awaitDeposits(cmd.Context(), node, members)
			fates := fateFinder{flags: &f, members: members, feed: chain.Watch(node, c)}
			err = eachDeposit(cmd.Context(), fates.feed, numberingOf(c), after, func(e ledger.Entry, d ledger.Deposit) error {
				if !f.covers(d.Treasury) {
					return nil
				}
				if err := ledger.CheckWallet(d.Place().Wallet(), members.Wallet()); err != nil {
					return err
				}
				address := c.Address()
				if at := d.Place(); at != (bitcoin.Place{}) && f.json {
					address = bitcoin.FormatAddress(c.Network, deriver.Script(at))
				}
				return printDeposit(numberingOf(c).of(e), d, address, f.json, func(coin bitcoin.Coin) fate { return fates.find(cmd.Context(), e, d, coin) })
			})
			return cmp.Or(classify(cmp.Or(err, unwatched)), fates.failure())
		},
	}
	f.bind(cmd)
	searchedFlag(cmd, &addresses)
	cmd.Flags().StringVar(&f.key, "key", "", "key `file` for asking the group about closed wallets, if the folder has none")
	f.bindTimeout(cmd)
	passphraseFlag(cmd, &f.lock)
	cmd.Flags().Uint64Var(&after, "after", 0, "list only those after this ledger `position`")
	return cmd
}

// awaitDeposits returns once the simulated ledger's feed has every deposit that was confirmed to its payer before the call.
// It fails if the ledger doesn't come to watch the present wallet. On Bitcoin the feed is the command's own, and complete.
func awaitDeposits(ctx context.Context, node ledger.Node, members *charter.Committee) error {
	if members.Charter.OnBitcoin() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := chain.AwaitWatched(ctx, node, members.Wallet()); err != nil {
		return err
	}
	if _, err := chain.Watch(node, members.Charter).Settle(ctx); err != nil {
		fmt.Fprintf(os.Stderr, "Deposits that another node still holds will come later: %v\n", err)
	}
	return nil
}

// numbering is how many positions are printed for each of the feed's. On Bitcoin the feed is the command's own, and
// depends on what its cache was asked before. So a position ends in six digits of its entry's hash, and fits no other feed.
type numbering uint64

func numberingOf(c *charter.Charter) numbering {
	if c.OnBitcoin() {
		return 1_000_000
	}
	return 1
}

func (n numbering) of(e ledger.Entry) uint64 {
	return e.Position*uint64(n) + binary.BigEndian.Uint64(e.Hash[:])%uint64(n)
}

var errOtherFeed = errors.New("--after names no position of this command's index, which may have been rebuilt: " +
	"list from 0, and discard the txids and indexes that you have")

// eachDeposit reads the feed until it has caught up.
func eachDeposit(ctx context.Context, l ledger.Ledger, n numbering, after uint64, each func(ledger.Entry, ledger.Deposit) error) error {
	caughtUp := errors.New("caught up")
	from := after / uint64(n)
	if n > 1 && after > 0 {
		if head, err := l.Settle(ctx); err != nil || from == 0 || from > head {
			return cmp.Or(err, errOtherFeed)
		}
		from-- // to check that entry
	}
	err := l.Follow(ctx, ledger.Point{Position: from}, func(u ledger.Update) error {
		for _, e := range u.Entries {
			if n.of(e) == after {
				continue
			} else if e.Position == after/uint64(n) {
				return errOtherFeed
			}
			for _, d := range e.Deposits {
				if err := each(e, d); err != nil {
					return err
				}
			}
		}
		if u.Current {
			return caughtUp
		}
		return nil
	})
	if errors.Is(err, caughtUp) {
		return nil
	}
	return err
}

func printDeposit(position uint64, d ledger.Deposit, address string, asJSON bool, fateOf func(bitcoin.Coin) fate) (err error) {
	var more string
	index, wallet := d.Place().Child(), d.Place().Wallet()
	if d.Treasury > 0 || d.Index > 0 {
		more = fmt.Sprintf(", at address %d of treasury %d", index, d.Treasury)
	}
	if wallet > 0 {
		more += fmt.Sprintf(" in wallet %d", wallet)
	}
	if d.Origin() != ledger.Outside {
		more += ", from " + d.Origin().String()
	}
	said := map[fate]string{
		fateUncredited: fmt.Sprintf(", not credited since wallet %d is closed", wallet),
		fateUnknown:    fmt.Sprintf(", perhaps not credited, since wallet %d is closed", wallet),
	}
	for _, coin := range d.Coins {
		if fate := fateOf(coin); asJSON {
			row := map[string]any{
				"position": position, "txid": coin.TxID, "index": coin.Index, "amount": coin.Amount,
				"treasury": d.Treasury, "address": address, "address_index": index, "wallet": wallet, "origin": d.Origin().String(),
			}
			switch fate {
			case fateUncredited:
				row["uncredited"] = true
			case fateUnknown:
				row["credit_unknown"] = true
			}
			err = printJSON(row)
		} else {
			_, err = fmt.Fprintf(stdout, "position %d: %d satoshis in %s%s%s\n", position, coin.Amount, coin.Text(), more, said[fate])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
