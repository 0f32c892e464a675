package main

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"quorate/internal/directory"
	"quorate/internal/keys"
	"quorate/internal/ledger/node"
)

type ledgerFlags struct {
	node.Config
	listen, keyFile, directory, address string
	faucetKeys                          []string
}

func init() {
	var f ledgerFlags
	cmd := &cobra.Command{
		Use:   "ledger --data DIR",
		Short: "Run a node of the simulated ledger",
		Long: `Run a node of the simulated ledger. It checks transactions as a chain would, confirms them
durably, and has a faucet. With --directory it is one of several nodes, and SIGHUP makes it read
that file again.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd.Context()) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.Dir, "data", "", "the node's data `folder`, created if need be")
	flags.StringVar(&f.listen, "listen", "127.0.0.1:7400", "`host:port` to listen on")
	flags.DurationVar(&f.Delay, "delay", 0, "how long a transaction or deposit waits before it confirms")
	flags.DurationVar(&f.BlockInterval, "block-interval", node.DefaultBlockInterval, "the least time between blocks")
	flags.Int64Var((*int64)(&f.FeeRate), "fee-rate", node.DefaultFeeRate, "the fee rate to advise, in satoshis a vbyte")
	flags.BoolVar(&f.KeepWitnesses, "keep-witnesses", false, "store whole transactions, not only their inputs and outputs")
	flags.StringVar(&f.keyFile, "key", "", "Ed25519 key `file` for TLS; needed beyond loopback")
	flags.StringArrayVar(&f.faucetKeys, "faucet-key", nil, "a public key, in `hex`, that may mint beyond loopback; repeatable")
	flags.StringVar(&f.directory, "directory", "", "directory `file` that places the treasuries on nodes")
	flags.StringVar(&f.address, "address", "", "this node's `host:port` as the directory writes it (default: --listen)")
	cobra.CheckErr(cmd.MarkFlagRequired("data"))
	root.AddCommand(cmd)
}

func (f *ledgerFlags) run(ctx context.Context) (err error) {
	if err := f.complete(); err != nil {
		return err
	}
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)

	n, err := node.Open(f.Config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.Close()) }()
	// Before the first transaction, or a payment to another node's treasury would not be known as one.
	if err := f.readDirectory(n); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", f.listen)
	if err != nil {
		return err
	}
	f.Log.Info("ledger ready", "listen", listener.Addr().String(), "tls", f.Key != nil, "delay", f.Delay)
	served := make(chan error, 1)
	go func() { served <- n.Serve(ctx, listener) }()
	for {
		select {
		case err := <-served:
			return err
		case <-hangups:
			if err := f.readDirectory(n); err != nil {
				f.Log.Error("keeping the earlier directory", "error", err)
			}
		}
	}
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
	}
	for _, text := range f.faucetKeys {
		key, err := hex.DecodeString(text)
		if err != nil || len(key) != ed25519.PublicKeySize {
			return usageError("--faucet-key %q is not 64 hexadecimal digits", text)
		}
		f.FaucetKeys = append(f.FaucetKeys, key)
	}
	if f.address == "" {
		f.address = f.listen
	}
	f.Log = slog.New(slog.NewTextHandler(os.Stderr, nil))
	if f.keyFile != "" {
		f.Key, err = keys.LoadKey(f.keyFile, &keys.Lock{})
	}
	return err
}

func (f *ledgerFlags) readDirectory(n *node.Node) error {
	if f.directory == "" {
		return nil
	}
	d, err := directory.Load(f.directory)
	if err != nil {
		return err
	}
	if err := n.UseDirectory(d, f.address); err != nil {
		return fmt.Errorf("%s: %w", f.directory, err)
	}
	f.Log.Info("directory read", "treasuries", len(d.Treasuries))
	return nil
}
