package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/spf13/cobra"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/infile"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
	"quorate/internal/ops/succession/salvage"
	"quorate/internal/server/config"
	"quorate/internal/server/host"
)

type moveFlags struct {
	stoppedSigner
	rate   int64
	dryRun bool
}

func moveFundsCommand() *cobra.Command {
	var f moveFlags
	cmd := &cobra.Command{
		Use:   "move --config FILE --fee-rate N SUCCESSOR_CHARTER MOVE_FILE",
		Short: "Sign a salvaged group's funds over to its successor",
		Long: `Sign a salvaged group's funds over to its successor. It can't be undone.

The first operator's call writes MOVE_FILE, with up to 10,000 of the largest coins. Pass that file on:
each call adds a signature, and the one that reaches the threshold gives the transactions to the ledger.
Compare the successor's fingerprint with its operators first. The old signer must be stopped,
and signing ends it for good.`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return adviseOnSeveral(f.run(cmd.Context(), args[0], args[1]))
		},
	}
	f.bind(cmd)
	cmd.Flags().Int64Var(&f.rate, "fee-rate", 0, "`satoshis` a vbyte; every operator gives the same")
	cmd.Flags().BoolVar(&f.dryRun, "dry-run", false, "show the move, but don't sign it")
	cobra.CheckErr(cmd.MarkFlagRequired("fee-rate"))
	return cmd
}

func (f *moveFlags) run(ctx context.Context, charterPath, path string) error {
	c, seat, err := f.load()
	if err != nil {
		return err
	}
	successor, err := charter.Load(charterPath)
	if err != nil {
		return err
	}
	move, err := salvage.NewMove(seat.Charter, successor, bitcoin.Amount(f.rate))
	if err != nil {
		return err
	}
	secrets, err := f.unlock(c, seat)
	if err == nil {
		err = f.checkFolder(c, seat, secrets, successor)
	}
	if err != nil {
		return err
	}
	nodes, err := ledgersOf(c.Directory, seat.Treasury, seat.Bitcoin, successor)
	if err != nil {
		return err
	}
	defer nodes.close()
	if err := host.CheckAddress(ctx, nodes.of(successor.Wallet().Script()), successor); err != nil {
		return err
	}
	f.known.Addresses = max(f.known.Addresses, successor.Policy.Addresses)
	if err := nodes.search(ctx, seat.Charter.Address(), f.known); err != nil {
		return err
	}
	script := seat.Charter.Wallet().Script()
	coins := salvage.Unspent(nodes.own, script)
	if err := readOrChoose(ctx, move, path, coins); err != nil {
		return err
	}
	printCharter(successor)
	n, received, fees := move.Figures()
	fmt.Fprintf(stdout, "\nThe move sends %d satoshis from %d coins to %s, and pays %d in fees.\n", received, n, successor.Address(), fees)
	if f.dryRun {
		_, err := fmt.Fprintln(stdout, "Dry run: nothing was signed.")
		return err
	}
	member, _ := secrets.Place(seat.Charter)
	if err := move.Sign(ctx, coins, member, secrets.Wallet); err != nil {
		return err
	}
	if err := endSigner(c, seat); err != nil { // before the signature leaves this process
		return err
	}
	return passOn(ctx, move, path, nodes.own.Watch(script), seat.Charter.Threshold)
}

func readOrChoose(ctx context.Context, move *salvage.Move, path string, coins salvage.Coins) error {
	file, err := infile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return move.Choose(ctx, coins)
	} else if err != nil {
		return err
	}
	if err := move.Read(file); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// checkFolder fails if the signer runs, since the move would halt a live group, or if it has run on after the salvage.
func (f *moveFlags) checkFolder(c *config.Config, seat config.Seat, secrets *keys.Signer, successor *charter.Charter) error {
	if f.withoutData {
		return nil
	}
	return f.readFolder(c, seat, secrets, func(disk treasury.Remains) error {
		if inherited := successor.Predecessor.Requests; disk.Requests() > inherited {
			return fmt.Errorf("the successor begins with %d requests, and this data folder has %d: salvage this one", inherited, disk.Requests())
		}
		return nil
	})
}

// passOn saves the move for the next operator, and gives it to the ledger if it is complete.
func passOn(ctx context.Context, move *salvage.Move, path string, coins ledger.Ledger, threshold int) error {
	if err := salvage.MoveFile.WriteBytes(path, move.Bytes()); err != nil {
		return err
	}
	signers := move.SignedBy()
	fmt.Fprintf(stdout, "%d of %d signatures: %s.\n", len(signers), threshold, strings.Join(signers, ", "))
	if !move.Complete() {
		_, err := fmt.Fprintf(stdout, "Give %s to the next operator.\n", path)
		return err
	}
	if err := move.Submit(ctx, coins); err != nil {
		return err
	}
	_, err := fmt.Fprintln(stdout, "The ledger has taken the move. Once that is confirmed, 'quorate succession check' shows what is left.")
	return err
}
