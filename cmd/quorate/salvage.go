package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/chain"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
	"quorate/internal/ops/succession"
	"quorate/internal/ops/succession/salvage"
	"quorate/internal/server/config"
	"quorate/internal/server/host"
	"quorate/internal/server/signer"
)

func salvageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "salvage --config FILE HANDOVER",
		Short: "Write a handover file for a group that has halted, from a stopped signer's data folder",
		Long: `Write a handover file for a group that has halted, from a stopped signer's data folder.

A request is confirmed in it if the folder or a transaction's tag proves its payment, and is otherwise
never paid. It needs every requester's own records, in --requests. Any other payment on the ledger is
handed over as unassigned: the successor answers "ambiguous" to whatever has its address and amount,
until 'quorate succession assign' settles it. Leave out a thief's payments with --foreign.
It also writes the folder's policy, for the successor's charter, to HANDOVER.policy.toml.
The folder may have missed a change, so every line of that is commented out, for the operators to confirm.`,
	}
	return new(remainsFlags).command(cmd, func(path string, disk treasury.Remains, paid *salvage.Payments, records salvage.Records) (sum succession.Summary, err error) {
		err = succession.File.Write(path, func(to io.Writer) (err error) {
			if sum, err = salvage.Write(to, disk, paid, records); err != nil {
				return err
			}
			if withoutData, _ := cmd.Flags().GetBool(withoutDataFlag); withoutData {
				fmt.Fprintln(stdout, "policy    unknown; the charter has only the first, which may list a key that was removed since")
				return nil
			}
			behind, err := isBehind(cmd, disk, paid, sum)
			if err != nil {
				return err
			}
			return savePolicy(path+".policy.toml", disk.Policy(), behind)
		})
		return sum, err
	})
}

func checkSalvageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check --config FILE HANDOVER",
		Short: "Check a salvaged handover file against a stopped signer's data folder and the ledger",
		Long: `Check a salvaged handover file against a stopped signer's data folder and the ledger.
It must hold every id that the folder and the given records do, and every payment on the ledger.
The exit code is 3 while it has unpaid ids and the old address has coins, which could still pay them.

A check that agrees ends the old signer FOR GOOD, since its group could otherwise outrun the handover.`,
	}
	f := remainsFlags{ends: true}
	return f.command(cmd, func(path string, disk treasury.Remains, paid *salvage.Payments, records salvage.Records) (succession.Summary, error) {
		file, err := os.Open(path)
		if err != nil {
			return succession.Summary{}, err
		}
		defer func() { _ = file.Close() }()
		sum, err := salvage.Check(file, disk, paid, records)
		if withoutData, _ := cmd.Flags().GetBool(withoutDataFlag); !withoutData && (err == nil || errors.Is(err, salvage.ErrUnsettled)) {
			behind, err := isBehind(cmd, disk, paid, sum)
			if err != nil {
				return sum, err
			}
			printFolderPolicy(disk.Policy(), behind)
		}
		return sum, err
	})
}

const withoutDataFlag, newRequesterFlag = "without-data", "new-requester"

// isBehind counts a requester that was listed later, since that is a change of policy.
func isBehind(cmd *cobra.Command, disk treasury.Remains, paid *salvage.Payments, sum succession.Summary) (bool, error) {
	if cmd.Flags().Changed(newRequesterFlag) {
		return true, nil
	}
	return salvage.Behind(disk, paid, sum)
}

// stoppedSigner is the flags that name a stopped signer's keys and data folder.
type stoppedSigner struct {
	config, data, treasury string
	passphraseFile         string
	// withoutData lets an operator who has no folder take part. It is off because its check then vouches for no
	// id that the ledger has not paid. Turn it on only if the folder is lost. See journal/salvage.md.
	withoutData bool
	known       chain.Known
}

func (f *stoppedSigner) bind(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.config, "config", "", "the signer's configuration `file`")
	cmd.Flags().StringVar(&f.data, "data", "", "use this data `folder` instead of the file's")
	cmd.Flags().StringVar(&f.treasury, "treasury", "", "`name` of the group, if the signer serves several")
	cmd.Flags().BoolVar(&f.withoutData, withoutDataFlag, false, "read no data folder, since it is lost")
	cmd.Flags().StringVar(&f.passphraseFile, "passphrase-file", "", "use this `file` instead of the configuration's passphrase_file")
	cmd.Flags().Uint32Var(&f.known.Addresses, "addresses", 0, "on Bitcoin: the `count` of deposit addresses in the group's last policy, if the data folder may have missed that")
	cmd.Flags().BoolVar(&f.known.OneTreasury, "one-treasury", false, "on Bitcoin: no further treasury was ever created, though someone has paid the address that it would have")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
}

func (f *stoppedSigner) load() (*config.Config, config.Seat, error) {
	c, err := config.Load(f.config, f.data)
	if err != nil {
		return nil, config.Seat{}, err
	}
	seat, err := chooseSeat(c, f.config, f.treasury)
	return c, seat, err
}

func (f *stoppedSigner) unlock(c *config.Config, seat config.Seat) (*keys.Signer, error) {
	lock := c.Lock()
	lock.File = cmp.Or(f.passphraseFile, lock.File)
	return c.Unlock(seat, lock)
}

// readFolder also notes how many addresses the folder knew of.
func (f *stoppedSigner) readFolder(c *config.Config, seat config.Seat, secrets *keys.Signer, read func(treasury.Remains) error) error {
	folder, err := host.Folder(c, seat)
	if err != nil {
		return err
	}
	if _, err := os.Stat(folder); errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w; check that path, or if the folder is lost and its signer is stopped, give --%s", err, withoutDataFlag)
	}
	member, _ := secrets.Place(seat.Charter)
	return signer.ReadRemains(folder, seat.Charter, secrets, host.BackupPlace(c, seat, member).Store, func(disk treasury.Remains) error {
		if n := disk.Treasuries(); n > 1 {
			return fmt.Errorf("%w: the data folder has %d", succession.ErrSeveral, n)
		}
		f.known.Addresses = max(f.known.Addresses, disk.Policy().Addresses)
		return read(disk)
	})
}

func endSigner(c *config.Config, seat config.Seat) error {
	marks, err := host.End(c, seat)
	if err == nil {
		fmt.Fprintf(stdout, "ended     the old signer, for good: keep %s\n", strings.Join(marks, " and "))
	}
	return err
}

// remainsFlags are those of the commands that write and check a salvaged handover.
type remainsFlags struct {
	stoppedSigner
	foreign, requesters []string
	records             recordFlags
	treasuries          uint32 // or 0 if the operator has not said
	ledgerLost          bool
	ends                bool // the old signer, once the work has passed
}

type remainsWork func(path string, disk treasury.Remains, paid *salvage.Payments, records salvage.Records) (succession.Summary, error)

func (f *remainsFlags) command(cmd *cobra.Command, work remainsWork) *cobra.Command {
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return adviseOnSeveral(f.run(cmd.Context(), args[0], work))
	}
	f.bind(cmd)
	cmd.Flags().StringSliceVar(&f.foreign, "foreign", nil, "`addresses` whose payments were for no request: a thief's, or the successor's")
	cmd.Flags().StringSliceVar(&f.requesters, newRequesterFlag, nil, "`names` of requesters that were first listed after the data folder's last epoch")
	cmd.Flags().Uint32Var(&f.treasuries, "treasuries", 0, "the `count` of treasuries that the group has ever had; needed on Bitcoin")
	cmd.Flags().BoolVar(&f.ledgerLost, "ledger-lost-history", false, "the ledger is the right one, and what it lacks was undone for good")
	f.records.bind(cmd, "id, address and amount")
	cmd.Flags().StringArrayVar(&f.records.unpaid, "unpaid", nil, "more records, as `NAME=FILE`, if a requester keeps its unpaid requests apart")
	return cmd
}

func (f *remainsFlags) run(ctx context.Context, path string, work remainsWork) error {
	for _, name := range f.requesters {
		if err := charter.CheckName(name); err != nil {
			return usageError("--new-requester: %v", err)
		}
	}
	c, seat, err := f.load()
	if err == nil {
		err = f.checkCount(seat.Charter)
	}
	if err != nil {
		return err
	}
	records, err := f.records.read(seat.Charter.Network)
	if err != nil {
		return err
	}
	return f.readRemains(c, seat, func(disk treasury.Remains) error {
		for _, name := range f.requesters {
			disk.AddRequester(name)
		}
		paid, err := f.readPayments(ctx, c, seat, disk)
		if err != nil {
			return listObstacles(err, seat.Charter.Network)
		}
		paid.Trusted = f.ledgerLost
		fmt.Fprintf(stdout, "recorded  %d requests\n", disk.Requests())
		sum, err := work(path, disk, paid, records)
		if err != nil && !errors.Is(err, salvage.ErrUnsettled) {
			return listObstacles(err, seat.Charter.Network)
		}
		printHandover(sum, "unpaid")
		fmt.Fprintf(stdout, "unspent   %d satoshis at the old address\n", paid.Unspent)
		if f.ends { // while the folder is still locked, so that it gains nothing after it was checked
			if err := endSigner(c, seat); err != nil {
				return err
			}
		}
		if err != nil {
			return exitError{fmt.Errorf("%w; move them, and check again before any of those is sent under a new id", err), exitUnknown}
		} else if paid.Unspent > 0 {
			fmt.Fprintln(stdout, "Those can still pay a request. Move them, and check the file before you resume the successor.")
		}
		return nil
	})
}

// checkCount asks the operator what nothing else can prove. Any folder may be older than a treasury, and Bitcoin shows
// nothing of one that has had no coin. It may still have refused an id, which a successor would pay.
func (f *remainsFlags) checkCount(c *charter.Charter) error {
	switch {
	case f.treasuries > 1:
		return succession.ErrSeveral
	case f.treasuries == 0 && c.OnBitcoin() && !f.known.OneTreasury:
		return usageError("neither Bitcoin nor a data folder proves how many treasuries the group had; " +
			"ask every operator whether 'quorate treasury create' was ever run, and give --treasuries")
	}
	return nil
}

func (f *remainsFlags) readPayments(ctx context.Context, c *config.Config, seat config.Seat, disk treasury.Remains) (*salvage.Payments, error) {
	nodes, err := ledgersOf(c.Directory, seat.Treasury, seat.Bitcoin)
	if err != nil {
		return nil, err
	}
	defer nodes.close()
	if err := nodes.search(ctx, seat.Charter.Address(), f.known); err != nil {
		return nil, err
	}
	show, finish := newProgress("transactions read", -1)
	defer finish()
	paid, err := salvage.ReadPayments(ctx, nodes.own, seat.Charter, f.foreign, show)
	if err == nil {
		err = paid.ReadUndone(ctx, nodes.own, disk)
	}
	if err != nil {
		return nil, err
	}
	return paid, paid.ReadLate(ctx, func(script []byte) ledger.History { return nodes.of(script) }, disk)
}

func (f *remainsFlags) readRemains(c *config.Config, seat config.Seat, read func(treasury.Remains) error) error {
	switch {
	case f.withoutData && seat.Charter.IsSuccessor():
		return errors.New("only a data folder has the ids of the group's predecessor")
	case f.withoutData:
		return read(treasury.NoRemains(memstore.New().State, seat.Charter))
	}
	secrets, err := f.unlock(c, seat)
	if err != nil {
		return err
	}
	return f.readFolder(c, seat, secrets, read)
}

// listObstacles prints the payments that an error is about, and adds what to do.
func listObstacles(err error, network bitcoin.Network) error {
	if omitted, ok := errors.AsType[salvage.Omitted](err); ok {
		for _, p := range omitted {
			fmt.Fprintln(stdout, "left out ", describePayment(network, p))
		}
		return fmt.Errorf("%w; salvage again, or name an address that no request paid, such as the successor's, with --foreign", err)
	}
	if errors.Is(err, salvage.ErrUnknownAddress) {
		return fmt.Errorf("%w; if the policy had more addresses, give --addresses, and if a wallet made it, name its payees with --foreign. Otherwise %w", err, succession.ErrSeveral)
	}
	if undone, ok := errors.AsType[salvage.Undone](err); ok {
		for _, id := range undone {
			fmt.Fprintln(stdout, "undone   ", id)
		}
		return fmt.Errorf("%w; wait until they are confirmed again, and give --ledger-lost-history only if each conflicts with a confirmed transaction or is a coinbase", err)
	}
	if errors.Is(err, salvage.ErrOtherHistory) {
		return fmt.Errorf("%w; check the directory's ledger and that node's data, and give --ledger-lost-history only if the rest is gone for good", err)
	}
	if _, ok := errors.AsType[salvage.Unheard](err); ok {
		return fmt.Errorf("%w; give each one's records with --requests, as a header alone if it sent nothing", err)
	}
	return err
}
