package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/succession"
	"quorate/internal/ops/succession/salvage"
)

func salvageCommand() *cobra.Command {
	var f remainsFlags
	cmd := &cobra.Command{
		Use:   "salvage --config FILE HANDOVER",
		Short: "Write a handover file for a group that has halted, from a stopped signer's data folder",
		Long: `Write a handover file for a group that has halted, from a stopped signer's data folder.

A request is confirmed in it if the folder or a transaction's tag proves its payment, and is otherwise
never paid. It needs every requester's own records, in --requests. Any other payment on the ledger is
handed over as unassigned: its treasury answers "ambiguous" to whatever has its address and amount,
until 'quorate succession assign' settles it. That goes for a thief's payments too: those to the
addresses in --foreign are left out only if the handover could not hold them all.

It also writes treasury 0's policy, for the successor's charter, to HANDOVER.policy.toml.
The folder may have missed a change, so every line of that is commented out, for the operators to confirm.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return f.run(cmd.Context(), args[0], f.write) },
	}
	f.bind(cmd)
	cmd.Flags().BoolVar(&f.fewFolders, "few-folders", false, "too few original data folders are left for the checks (five in a group of 5-of-7), so make a salvage in doubt")
	return cmd
}

func checkSalvageCommand() *cobra.Command {
	var f remainsFlags
	cmd := &cobra.Command{
		Use:   "check --config FILE HANDOVER",
		Short: "Check a salvaged handover file against a stopped signer's data folder and the ledger, and sign it",
		Long: `Check a salvaged handover file against a stopped signer's data folder and the ledger, and sign it.
It must hold every id that the folder and the given records do, and every payment on the ledger.

A check that agrees ends the old signer FOR GOOD, since its group could otherwise outrun the handover.
It then writes HANDOVER.NAME.check. The successor's resume needs enough of those files.
With --successor, a payment that was mined after the founding is signed as late, for 'succession assign --checks'.
Its exit code is 3 while the old addresses have coins that could still pay an unpaid id.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			f.checks = true
			return f.run(cmd.Context(), args[0], f.check)
		},
	}
	f.bind(cmd)
	cmd.Flags().StringVar(&f.newerChecks, checksFlag, ".", "`folder` with other operators' signed checks, if this data folder has missed a change of rules")
	return cmd
}

func readingFile(path string, read func(io.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	return read(file)
}

// remainsFlags are those of the commands that write and check a salvaged handover.
type remainsFlags struct {
	stoppedSigner
	foreign, requesters    []string
	successor, newerChecks string
	homes                  []string // the scripts of the later groups
	records                recordFlags
	ledgerLost, fewFolders bool
	checks                 bool // the handover exists
	final                  bool // and the successor has been founded with it
}

// evidence is all that a salvage goes by.
type evidence struct {
	disk    treasury.Remains
	node    ledger.Node
	paid    *salvage.Payments
	records salvage.Records
}

func (f *remainsFlags) bind(cmd *cobra.Command) {
	f.stoppedSigner.bind(cmd)
	flags := cmd.Flags()
	flags.StringSliceVar(&f.foreign, "foreign", nil, "`addresses` whose payments were for no request, such as a thief's; they are still listed unless the handover would overflow")
	flags.StringVar(&f.successor, "successor", "", "its `charter`, once it is founded or funded; the moves to it are then not taken for payments")
	flags.StringSliceVar(&f.requesters, "new-requester", nil, "`names` of requesters that were first listed after the data folder's last epoch, such as shop or 3/shop")
	flags.BoolVar(&f.ledgerLost, "ledger-lost-history", false, "the ledger is the right one, and what it lacks was undone for good")
	f.records.bind(cmd, "id, address and amount")
	flags.StringArrayVar(&f.records.unpaid, "unpaid", nil, "more records, as `NAME=FILE`, if a requester keeps its unpaid requests apart")
}

func (f *remainsFlags) run(ctx context.Context, path string, work func(context.Context, string, evidence) error) error {
	if err := f.load(); err != nil {
		return err
	}
	records, err := f.records.read(f.config.Directory, f.seat.Charter.Network)
	if err == nil {
		err = f.addRequesters(&records)
	}
	if err == nil {
		err = f.addSuccessor(path)
	}
	if err == nil {
		err = f.unlock()
	}
	if err == nil {
		err = f.checkSeated()
	}
	if err != nil {
		return err
	}
	records.FewFolders = f.fewFolders
	return listObstacles(f.readRemains(func(disk treasury.Remains) error {
		err := f.checkCounts(disk.Original && !f.fewFolders)
		if err == nil && f.checks { // its addresses are searched too
			err = readingFile(path, func(file io.Reader) error { return succession.CoverBequests(&f.known, file) })
		}
		if err != nil {
			return err
		}
		nodes, err := f.openLedgers(ctx)
		if err != nil {
			return err
		}
		defer nodes.close()
		paid, err := f.readPayments(ctx, &nodes, disk)
		if err != nil {
			return err
		}
		fmt.Fprintf(stdout, "recorded  %d requests\n", disk.Requests())
		if disk.Unwitnessed != nil {
			fmt.Fprintf(stdout, "folder    no original: %v\n", disk.Unwitnessed)
		} else if !disk.Original && !disk.Lost() {
			fmt.Fprintln(stdout, "folder    no original: it was copied, restored, emptied or damaged, or is of an earlier release, so it may lack decisions")
		}
		return work(ctx, path, evidence{disk, nodes.own, paid, records})
	}), f.seat.Charter.Network)
}

func (f *remainsFlags) addSuccessor(handover string) error {
	if f.successor == "" {
		return nil
	}
	c, err := charter.Load(f.successor)
	if err != nil {
		return err
	}
	if err := salvage.CheckFollows(c, f.seat.Charter); err != nil {
		return err
	}
	heirs := []*charter.Charter{c}
	for _, t := range f.config.Directory.Treasuries { // those between
		if salvage.CheckFollows(c, t.Charter) == nil && salvage.CheckFollows(t.Charter, f.seat.Charter) == nil {
			heirs = append(heirs, t.Charter)
		}
	}
	for _, heir := range heirs {
		for _, home := range succession.Homes(heir, heir.Predecessor.Treasuries) {
			f.homes = append(f.homes, home)
			f.foreign = append(f.foreign, bitcoin.FormatAddress(heir.Network, []byte(home)))
		}
	}
	if !f.checks {
		return nil
	}
	return readingFile(handover, func(file io.Reader) error {
		sum := sha256.New()
		_, err := io.Copy(sum, file)
		f.final = slices.ContainsFunc(heirs, func(heir *charter.Charter) bool {
			return heir.Predecessor.Salvage != "" && heir.Predecessor.Digest == [32]byte(sum.Sum(nil))
		})
		return err
	})
}

func (f *remainsFlags) addRequesters(records *salvage.Records) error {
	for _, value := range f.requesters {
		n, name, err := cutRequester(value)
		if err != nil {
			return usageError("--new-requester: %v", err)
		} else if n == request.All {
			return usageError("--new-requester takes one treasury's, such as 3/%s", name)
		}
		records.Later = append(records.Later, request.Qualify(n, name))
	}
	return nil
}

func (f *remainsFlags) readPayments(ctx context.Context, nodes *ledgerNodes, disk treasury.Remains) (*salvage.Payments, error) {
	c := f.seat.Charter
	show, finish := newProgress("transactions read", -1)
	defer finish()
	paid, err := f.readOwn(ctx, nodes.own, disk, show)
	if err == nil {
		paid.MovedTo(f.homes)
		paid.Trusted, paid.Final, err = f.ledgerLost, f.final, paid.ReadUndone(ctx, nodes.own, disk)
	}
	if err != nil {
		return nil, f.adviseOnStuck(err)
	}
	return paid, paid.ReadLate(ctx, func() (ledger.History, error) { return nodes.ofPredecessor(ctx, c, f.known) }, nodes.committeeOf(c.Predecessor.Address), disk)
}

func (f *remainsFlags) readOwn(ctx context.Context, node ledger.Node, disk treasury.Remains, progress func(int64)) (*salvage.Payments, error) {
	if !f.stuck {
		return salvage.ReadPayments(ctx, node, f.seat.Committee(), f.foreign, progress)
	}
	stuck, err := chain.Unconfirmed(ctx, node) // first, so that none is confirmed unseen
	if err != nil {
		return nil, err
	}
	paid, err := salvage.ReadConfirmed(ctx, node, f.seat.Committee(), f.foreign, progress)
	if err != nil {
		return nil, err
	}
	return paid, paid.CheckStuck(stuck, disk)
}

func (f *remainsFlags) write(ctx context.Context, path string, e evidence) error {
	screening, err := salvage.ReadScreening(e.disk, e.disk.Charter())
	if err != nil {
		return err
	}
	var sum succession.Summary
	err = succession.File.Write(path, func(to io.Writer) (err error) {
		if sum, err = salvage.Write(to, e.disk, e.paid, e.records); err != nil {
			return err
		}
		if sum.Salvage != charter.InDoubt {
			screening.TrustFolder()
		}
		if err := errors.Join(f.checkCounts(sum.Salvage != charter.InDoubt), f.settleScreening(&screening, sum.Salvage)); err != nil {
			return err
		} else if f.withoutData {
			fmt.Fprintln(stdout, "policy    unknown; the charter has only the first, which may list a key that was removed since")
			return nil
		}
		behind, err := f.isBehind(e, sum)
		if err != nil {
			return err
		}
		return savePolicy(path+".policy.toml", e.disk.Policy(), behind)
	})
	if err != nil {
		return err
	}
	printSalvage(e, sum)
	if sum.Salvage == charter.FromFolders {
		fmt.Fprintf(stdout, "checks    it takes %d from operators with original data folders; if fewer are left, salvage again with --few-folders\n", succession.Originals(f.seat.Charter))
	}
	if screening.Any() {
		fmt.Fprintln(stdout, "screening the successor's policy needs screen_deposits, even if only other treasuries than 0 have it")
	}
	return nil
}

func (f *remainsFlags) check(ctx context.Context, path string, e evidence) error {
	var sum succession.Summary
	verdict := readingFile(path, func(file io.Reader) (err error) {
		sum, err = salvage.Check(file, e.disk, e.paid, e.records)
		return err
	})
	_, outdated := errors.AsType[salvage.OtherRules](verdict)
	if outdated {
		verdict = f.checkOutdated(verdict, e.disk, sum)
	}
	if verdict != nil && !errors.Is(verdict, salvage.ErrUnsettled) {
		return verdict
	}
	if !f.withoutData {
		behind, err := f.isBehind(e, sum)
		if err != nil {
			return err
		}
		printFolderPolicy(e.disk.Policy(), behind || outdated)
	}
	printSalvage(e, sum)
	found := salvage.Found(e.disk, e.paid, sum, f.known)
	found.Outdated = outdated
	holdings, err := e.paid.NoteFunding(ctx, e.node, &found)
	if err != nil {
		return err
	}
	printLate(f.seat.Charter.Network, found.Late)
	if err := f.end(); err != nil { // while the folder is still locked, so that it gains nothing after it was checked
		return err
	}
	if err := f.saveStatement(path, &found); err != nil || found.CheckSpent(holdings) == nil {
		return err
	}
	return exitError{fmt.Errorf("%w; the successor can be resumed once they are moved", salvage.ErrUnsettled), exitUnknown}
}

// isBehind counts a requester that was listed later, since that is a change of policy.
func (f *remainsFlags) isBehind(e evidence, sum succession.Summary) (bool, error) {
	if f.requesters != nil || sum.Treasuries > e.disk.KnownTreasuries() {
		return true, nil
	}
	return salvage.Behind(e.disk, e.paid, sum)
}

func printSalvage(e evidence, sum succession.Summary) {
	if known := e.disk.KnownTreasuries(); sum.Treasuries > known {
		fmt.Fprintf(stdout, "group     %d treasuries; this signer knows no rules for those from number %d on\n", sum.Treasuries, known)
	} else if sum.Treasuries > 0 {
		fmt.Fprintf(stdout, "group     %d treasuries\n", sum.Treasuries)
	}
	printHandover(sum, "unpaid")
	if sum.Salvage == charter.InDoubt {
		fmt.Fprintln(stdout, "salvage   in doubt, since the group's last decisions may be lost; if an original or a newer data folder is left, salvage that")
	} else if sum.Salvage == "" && !e.disk.Closed() {
		fmt.Fprintln(stdout, "salvage   by an earlier release; unless that release has made the successor's charter too, salvage again")
	}
	for _, d := range e.paid.Forged {
		fmt.Fprintf(stdout, "forged    %d satoshis in %s, counted at address %d of treasury %d; take that credit back\n", d.Amount, d.Text(), d.Address, d.Treasury)
	}
	fmt.Fprintf(stdout, "unspent   %d satoshis at the old address\n", e.paid.Unspent)
}

// listObstacles prints the payments that an error is about, and adds what to do.
func listObstacles(err error, network bitcoin.Network) error {
	if omitted, ok := errors.AsType[salvage.Omitted](err); ok {
		for _, p := range omitted {
			fmt.Fprintln(stdout, "left out ", describePayment(network, p))
		}
		return fmt.Errorf("%w; if the successor is founded, name it with --successor, and otherwise salvage again", err)
	}
	if errors.Is(err, salvage.ErrUnknownAddress) {
		return fmt.Errorf("%w; if the group had more treasuries or addresses, give --treasuries or --addresses, and if a wallet made it, name its payees with --foreign", err)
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
	if _, ok := errors.AsType[treasury.NoSuchTreasury](err); ok {
		return fmt.Errorf("%w; remove the rows and flags that name it, or if it did exist, give the group's count with --treasuries", err)
	}
	if _, ok := errors.AsType[salvage.Unheard](err); ok {
		return fmt.Errorf("%w; give each one's records with --requests, as a header alone if it sent nothing", err)
	}
	return err
}
