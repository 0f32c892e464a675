package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/remote"
	"quorate/internal/lab/local"
	"quorate/internal/server/host"
)

// devPayee is a regtest address for trying things out. Nobody has its key.
var devPayee = bitcoin.FormatAddress(bitcoin.Regtest, append([]byte{0, 20}, "a payee for quorate."...))

func init() {
	var dir string
	var o local.Options
	cmd := &cobra.Command{
		Use:   "dev --dir DIR",
		Short: "Run a funded 5-of-7 group and a ledger on this machine",
		Long: `Run a funded 5-of-7 group and a ledger on this machine, until Ctrl-C.

All keys are kept in DIR, unencrypted. Run again, the cluster resumes from DIR.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx := cmd.Context()
			o.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			o.Fund = func(_ int, ledger *remote.Client, script []byte) error {
				_, err := ledger.Fund(ctx, script, devCoins)
				return err
			}
			err := runCluster(ctx, dir, o, func(c *local.Cluster) {
				greet(cmd.OutOrStdout(), dir, c)
				for _, p := range slices.Concat(c.Signers(), c.Ledgers()) {
					go reportExit(ctx, cmd.ErrOrStderr(), p)
				}
				<-ctx.Done()
			})
			if errors.Is(err, context.Canceled) { // a quorum may have served for a while, with the last signer not yet ready
				return nil
			}
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the `folder` for keys, data and logs")
	cmd.Flags().DurationVar(&o.LedgerDelay, "ledger-delay", 100*time.Millisecond, "how long the ledger takes to confirm")
	cmd.Flags().Uint32Var(&o.Addresses, "addresses", 0, "how many deposit addresses a new group watches")
	declareSharing(cmd.Flags(), &o.ShareUpTo, &o.ShareWait, &o.ShareBacklog)
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	root.AddCommand(cmd)
}

// runCluster keeps a local cluster up while use runs.
func runCluster(ctx context.Context, dir string, o local.Options, use func(*local.Cluster)) error {
	if o.LedgerDelay < 0 {
		return usageError("--ledger-delay can't be negative")
	}
	err := checkSharing(o.ShareUpTo, o.ShareWait, o.ShareBacklog)
	if err != nil {
		return err
	}
	c, err := local.Start(ctx, dir, o)
	if err != nil {
		return err
	}
	use(c)
	return c.Stop()
}

// devCoins yields a thousand coins each of 0.001, 0.01, 0.1 and 1 bitcoin.
func devCoins(yield func(bitcoin.Amount) bool) {
	for amount := bitcoin.Amount(100_000); amount <= 100_000_000; amount *= 10 {
		for range 1000 {
			if !yield(amount) {
				return
			}
		}
	}
}

func greet(out io.Writer, dir string, c *local.Cluster) {
	t := c.Directory().Treasuries[0]
	var b strings.Builder
	fmt.Fprintf(&b, "treasury %s (%d-of-%d, %s)\n", t.Charter.Address(), t.Charter.Threshold, t.Charter.Size(), t.Charter.Network)
	fmt.Fprintf(&b, "  fingerprint %s\n  audience %s\n", fingerprint(t.Charter), t.Charter.Audience())
	for i, s := range t.Signers {
		fmt.Fprintf(&b, "  %s  pid %d  api %s\n", c.Signer(i).Name(), c.Signer(i).PID(), s.API)
	}
	fmt.Fprintf(&b, "  %s  pid %d  %s\n", c.Ledger(0).Name(), c.Ledger(0).PID(), t.Ledger.Address)
	fmt.Fprintf(&b, "\nready. Try these in another terminal; Ctrl-C stops the cluster.\n\n")
	for _, try := range []string{"withdraw --dir %s --id first --to " + devPayee + " --amount 50000 --wait", "status --dir %s --id first", "balance --dir %s"} {
		fmt.Fprintf(&b, "  %s "+try+"\n", os.Args[0], dir)
	}
	fmt.Fprintf(&b, "\nThe status page is at %s/ (any user name; the password is in %s)\n", c.Signer(0).AdminURL(), host.TokenFile(c.Signer(0).DataDir()))
	_, _ = io.WriteString(out, b.String()) // the cluster is useful even if nobody reads this
}

// reportExit says so when a process ends. The others carry on, which is the point of a quorum.
func reportExit(ctx context.Context, out io.Writer, p *local.Process) {
	select {
	case <-ctx.Done():
	case <-p.Exited():
		if ctx.Err() == nil {
			_, _ = fmt.Fprintf(out, "%v\nTo bring it back, run: %s\n", p.Err(), p.Command())
		}
	}
}
