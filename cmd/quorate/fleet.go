package main

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"quorate/internal/lab/local"
	"quorate/internal/ops/fleet"
)

func init() {
	var dir string
	cmd := &cobra.Command{Use: "fleet", Short: "Place many groups on many hosts, and run them"}
	cmd.PersistentFlags().StringVar(&dir, "dir", "", "the fleet's `folder`")
	cobra.CheckErr(cmd.MarkPersistentFlagRequired("dir"))
	cmd.AddCommand(fleetPlace(&dir), fleetStart(&dir), fleetUp(&dir), fleetMove(&dir), fleetReplace(&dir), fleetRekey(&dir), fleetApprove(&dir), fleetWallet(&dir))
	root.AddCommand(cmd)
}

func fleetPlace(dir *string) *cobra.Command {
	var hostsFile, treasuriesFile string
	var busy int
	var fresh fleet.Plan
	var counts countFlags
	cmd := &cobra.Command{
		Use:   "place --dir DIR --hosts FILE --treasuries FILE",
		Short: "Choose hosts for each treasury, and write every host's configuration",
		Long: `Choose hosts for each treasury, and write every host's configuration.

The hosts' columns are name, role, operator, site, cores, address and port.
The treasuries' are name, load, ledger and charter, or with --test in place of
charter: coins, threshold and size. If some groups have a pack_from, which is
their first free number, the other rows are packed onto those by load.
Run again with longer lists, it moves nothing, but packed rows pass to their
group's successor once that has yes in the column funded. Before it gives out
a group's numbers, it asks that group how many it has.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			hosts, hostsErr := fleet.ReadHosts(hostsFile)
			treasuries, treasuriesErr := fleet.ReadTreasuries(treasuriesFile)
			plan, err := fleet.Open(*dir)
			if errors.Is(err, fs.ErrNotExist) {
				plan, err = &fresh, nil
			}
			if err := errors.Join(hostsErr, treasuriesErr, err, checkSharing(fresh.ShareUpTo, fresh.ShareWait, fresh.ShareBacklog)); err != nil {
				return err
			}
			if fresh.Test && !plan.Test {
				return usageError("%s holds a real fleet, which can't become a test fleet", *dir)
			}
			sharesAlike := plan.ShareUpTo == fresh.ShareUpTo && plan.ShareWait == fresh.ShareWait && plan.ShareBacklog == fresh.ShareBacklog
			if fresh.ShareUpTo > 0 && (!plan.Test || !sharesAlike) {
				return usageError("--share-up-to is for a new test fleet; any other treasury takes it from its policy")
			}
			if cmd.Flags().Changed("vector-signing") {
				if !plan.Test {
					return usageError("--vector-signing is for a test fleet; in any other, each operator sets vector_signing for itself")
				}
				plan.VectorSigning = fresh.VectorSigning
			}
			packing, err := plan.Pack(*dir, hosts, treasuries, func(group string, placed *fleet.Treasury) (uint32, error) {
				return counts.ask(cmd.Context(), *dir, group, placed)
			})
			if err != nil {
				return err
			}
			if err := plan.Update(hosts, packing.Groups, busy); err != nil {
				return err
			}
			if err := plan.Write(*dir, nil); err != nil {
				return err
			}
			if err := packing.Save(*dir); err != nil {
				return err
			}
			_, err = fmt.Fprint(cmd.OutOrStdout(), plan.Summary(), packing.Summary())
			return err
		},
	}
	f := cmd.Flags()
	f.StringVar(&hostsFile, "hosts", "", "CSV `file` of hosts")
	f.StringVar(&treasuriesFile, "treasuries", "", "CSV `file` of treasuries")
	f.IntVar(&busy, "busy", fleet.DefaultBusy, "withdrawals a second from which a treasury gets hosts to itself")
	f.BoolVar(&fresh.Test, "test", false, "make all keys, unencrypted, and regtest charters")
	f.Uint64Var(&fresh.Seed, "seed", 1, "chooses the opening coins of a new test fleet")
	counts.bind(cmd)
	declareSharing(f, &fresh.ShareUpTo, &fresh.ShareWait, &fresh.ShareBacklog)
	declareVectorSigning(f, &fresh.VectorSigning)
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("hosts"), cmd.MarkFlagRequired("treasuries")))
	return cmd
}

func fleetStart(dir *string) *cobra.Command {
	var s fleet.Share
	cmd := &cobra.Command{
		Use:   "start --dir DIR --host NAME",
		Short: "Run one host's share: its signers, or its ledger node",
		Long: `Run one host's share: its signers, or its ledger node. Hosts may start in any order.

Give --found only when the groups are new. A signer that has lost its disk or
has moved must start without it, and then recovers from its peers.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			s.Dir = *dir
			return fleet.Start(cmd.Context(), s, serverLog(cmd))
		},
	}
	f := cmd.Flags()
	f.StringVar(&s.Host, "host", "", "this host's `name` in the placement")
	f.StringVar(&s.Data, "data", "", "keep data in this `folder` (default DIR/hosts/NAME/data)")
	f.BoolVar(&s.Found, "found", false, "first found the groups that have no data here")
	f.DurationVar(&s.LedgerDelay, "ledger-delay", 0, "how long a ledger node takes to confirm")
	cobra.CheckErr(cmd.MarkFlagRequired("host"))
	return cmd
}

func fleetUp(dir *string) *cobra.Command {
	var o local.Options
	cmd := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Run a whole test fleet on this machine",
		Long: `Run a whole test fleet on this machine, one process for each host, until Ctrl-C.

It rewrites the folder's addresses to free loopback ports. After another
"fleet place" or "fleet move", SIGHUP applies the change.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if _, err := fleet.Open(*dir); err != nil {
				return fmt.Errorf("%w (make the folder with 'fleet place --test')", err)
			}
			hangup := make(chan os.Signal, 1)
			signal.Notify(hangup, syscall.SIGHUP)
			defer signal.Stop(hangup)
			ctx := cmd.Context()
			o.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			return runCluster(ctx, *dir, o, func(c *local.Cluster) {
				for err := error(nil); ; err = c.Reload(ctx) {
					var packed int
					if err == nil {
						packed, err = c.CreatePacked(ctx)
					}
					if err != nil {
						o.Log.Error("reload failed", "error", err)
					} else {
						_, _ = fmt.Fprintf(cmd.OutOrStdout(), "ready: %d treasuries, %d signer processes, %d ledger nodes (pid %d)\n",
							len(c.Directory().Treasuries)+packed, len(c.Signers()), len(c.Ledgers()), os.Getpid())
					}
					select {
					case <-ctx.Done():
						return
					case <-hangup:
					}
				}
			})
		},
	}
	cmd.Flags().DurationVar(&o.LedgerDelay, "ledger-delay", 0, "how long the ledger takes to confirm")
	cmd.Flags().IntVar(&o.SignerCores, "signer-cores", 0, "pin each signer to this many cores of its own")
	return cmd
}

func fleetMove(dir *string) *cobra.Command {
	var treasury, from, to string
	cmd := &cobra.Command{
		Use:   "move --dir DIR --from HOST --to HOST",
		Short: "Move signers to another host of the same operator",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			plan, err := fleet.Open(*dir)
			if err != nil {
				return err
			}
			moved, err := plan.Move(*dir, treasury, from, to)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Moved %s.\nCopy the folder to the hosts and clients. Reload or stop %s first, then reload the rest.\nStart %s without --found: it recovers from its peers.\n",
				strings.Join(moved, ", "), from, to)
			return err
		},
	}
	cmd.Flags().StringVar(&from, "from", "", "the old `host`")
	cmd.Flags().StringVar(&to, "to", "", "the new `host`")
	cmd.Flags().StringVar(&treasury, "treasury", "", "move only this treasury's signer")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("from"), cmd.MarkFlagRequired("to")))
	return cmd
}
