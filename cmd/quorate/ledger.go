package main

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"log/slog"

	"github.com/spf13/cobra"

	"quorate/internal/base/room"
	"quorate/internal/chain/node"
	"quorate/internal/identity/keys"
)

const defaultLedgerAddress = "127.0.0.1:7400"

type ledgerFlags struct {
	node.Config
	minFreeMiB                          int64
	listen, keyFile, directory, address string
	faucetKeys                          []string
}

func init() {
	var f ledgerFlags
	cmd := &cobra.Command{
		Use:   "ledger --data DIR",
		Short: "Run a node of the simulated ledger, or read one",
		Long: `Run a node of the simulated ledger. It checks transactions as a chain would, confirms them
durably, and has a faucet. With --directory it is one of several nodes, and SIGHUP makes it read
that file again.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := f.complete(); err != nil {
				return err
			}
			f.Log = serverLog(cmd).Logger(slog.LevelInfo, false)
			return node.Run(cmd.Context(), f.Config, f.listen, f.directory, cmp.Or(f.address, f.listen))
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&f.Dir, "data", "", "the node's data `folder`, created if need be")
	flags.StringVar(&f.listen, "listen", defaultLedgerAddress, "`host:port` to listen on")
	flags.DurationVar(&f.Delay, "delay", 0, "how long a transaction or deposit waits before it confirms")
	flags.DurationVar(&f.BlockInterval, "block-interval", node.DefaultBlockInterval, "the least time between two blocks of one group")
	flags.Int64Var((*int64)(&f.FeeRate), "fee-rate", node.DefaultFeeRate, "the fee rate to advise, in satoshis a vbyte")
	flags.Int64Var(&f.minFreeMiB, "min-free-mib", 0, "with less free space, the disk counts as full (default: follows the size of the data)")
	flags.BoolVar(&f.KeepWitnesses, "keep-witnesses", false, "store whole transactions, not only their inputs and outputs")
	flags.StringVar(&f.keyFile, "key", "", "Ed25519 key `file` for TLS; needed beyond loopback")
	flags.StringArrayVar(&f.faucetKeys, "faucet-key", nil, "a public key, in `hex`, that may mint beyond loopback; repeatable")
	flags.StringVar(&f.directory, "directory", "", "directory `file` that places the treasuries on nodes")
	flags.StringVar(&f.address, "address", "", "this node's `host:port` as the directory writes it (default: --listen)")
	cobra.CheckErr(cmd.MarkFlagRequired("data"))
	cmd.AddCommand(transactionCommand(), depositsCommand(), strandedCommand())
	root.AddCommand(cmd)
}

// complete checks the flags, and fills in the rest of the node's configuration.
func (f *ledgerFlags) complete() (err error) {
	const maxFeeRate = 100_000
	switch {
	case f.Delay < 0:
		return usageError("--delay must not be negative")
	case f.BlockInterval <= 0:
		return usageError("--block-interval must be positive")
	case f.FeeRate < node.MinFeeRate || f.FeeRate > maxFeeRate:
		return usageError("--fee-rate must be %d to %d", node.MinFeeRate, maxFeeRate)
	case f.minFreeMiB < 0 || f.minFreeMiB > room.MaxMinFreeMiB:
		return usageError("--min-free-mib must be 1 to %d", room.MaxMinFreeMiB)
	}
	f.MinFree = f.minFreeMiB << 20
	for _, text := range f.faucetKeys {
		key, err := publicKeyFlag("--faucet-key", text)
		if err != nil {
			return err
		}
		f.FaucetKeys = append(f.FaucetKeys, key)
	}
	if f.keyFile != "" {
		f.Key, err = keys.LoadKey(f.keyFile, &keys.Lock{})
	}
	return err
}

// ledgerKeyFlag reads --ledger-key. Without one the key is nil, which means no TLS.
func ledgerKeyFlag(text string) (ed25519.PublicKey, error) {
	if text == "" {
		return nil, nil
	}
	return publicKeyFlag("--ledger-key", text)
}

// publicKeyFlag reads an Ed25519 public key in hexadecimal.
func publicKeyFlag(flag, text string) (ed25519.PublicKey, error) {
	key, err := hex.DecodeString(text)
	if err != nil || len(key) != ed25519.PublicKeySize {
		return nil, usageError("%s %q is not 64 hexadecimal digits", flag, text)
	}
	return key, nil
}
