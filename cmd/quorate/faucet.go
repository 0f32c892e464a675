package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/remote"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/keys"
)

type faucetFlags struct {
	ledger, ledgerKey, keyFile, to, id string
	amount                             int64
	count                              int
}

func init() {
	var f faucetFlags
	cmd := &cobra.Command{
		Use:   "faucet --to ADDRESS --amount SATOSHIS",
		Short: "Deposit new coins at a treasury on the simulated ledger",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := f.mint(cmd.Context()); err != nil {
				return classify(err)
			}
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "confirmed: %d x %d satoshis to %s\n", f.count, f.amount, f.to)
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&f.ledger, "ledger", defaultLedgerAddress, "the `host:port` of the treasury's ledger node")
	flags.StringVar(&f.ledgerKey, "ledger-key", "", "the node's public key in `hex`, if it uses TLS")
	flags.StringVar(&f.keyFile, "key", "", "`file` with the node's own key or a faucet key; needed beyond loopback")
	flags.StringVar(&f.to, "to", "", "the treasury's `address`")
	flags.Int64Var(&f.amount, "amount", 0, "the value of each coin, in `satoshis`")
	flags.IntVar(&f.count, "count", 1, "how many coins")
	flags.StringVar(&f.id, "id", "", "names the deposit: running again with the same id mints nothing more (default: random)")
	cobra.CheckErr(cmd.MarkFlagRequired("to"))
	cobra.CheckErr(cmd.MarkFlagRequired("amount"))
	root.AddCommand(cmd)
}

func (f *faucetFlags) mint(ctx context.Context) error {
	script := treasuryScript(f.to)
	switch {
	case script == nil:
		return usageError("--to %q is not a treasury's (P2WSH) address", f.to)
	case f.amount < 1 || f.amount > int64(bitcoin.MaxAmount):
		return usageError("--amount must be 1 to %d", bitcoin.MaxAmount)
	case f.count < 1:
		return usageError("--count must be positive")
	}
	node, err := f.connect()
	if err != nil {
		return err
	}
	defer node.Close()
	if f.id == "" {
		f.id = rand.Text()
	}
	ctx, stop := node.WhileAnswering(ctx, script, time.Minute)
	defer stop()
	err = node.MintMany(ctx, script, f.id, bitcoin.Amount(f.amount), f.count)
	if errors.Is(err, ledger.ErrNoAnswer) {
		return fmt.Errorf("%w; to try again without minting twice, use --id %s", err, f.id)
	}
	return err
}

func (f *faucetFlags) connect() (*remote.Client, error) {
	pin, err := ledgerKeyFlag(f.ledgerKey)
	if err != nil {
		return nil, err
	}
	var identity ed25519.PrivateKey
	if f.keyFile != "" {
		if identity, err = keys.LoadKey(f.keyFile, &keys.Lock{}); err != nil {
			return nil, err
		}
	}
	return remote.New(f.ledger, pin).WithCredential(identity), nil
}

// treasuryScript returns the script of a P2WSH address of any network, or nil. The ledger knows only scripts.
func treasuryScript(address string) []byte {
	for _, network := range []bitcoin.Network{bitcoin.Regtest, bitcoin.Testnet, bitcoin.Mainnet} {
		if script, err := bitcoin.ParseAddress(network, address); err == nil && bitcoin.IsP2WSH(script) {
			return script
		}
	}
	return nil
}
