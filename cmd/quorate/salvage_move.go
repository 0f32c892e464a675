package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/infile"
	"quorate/internal/chain"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/members"
	"quorate/internal/ops/succession"
	"quorate/internal/ops/succession/salvage"
	"quorate/internal/server/host"
)

type moveFlags struct {
	stoppedSigner
	rate    int64
	dryRun  bool
	checks  string
	wallets []int
	groups  knownGroups

	screening salvage.Screening
	original  bool // the data folder
	sawClose  bool // it has the vote by which the group closed, and handed over to this successor
}

func moveFundsCommand() *cobra.Command {
	var f moveFlags
	cmd := &cobra.Command{
		Use:   "move --config FILE --fee-rate N SUCCESSOR_CHARTER MOVE_FILE",
		Short: "Sign a salvaged group's funds over to its successor",
		Long: `Sign a salvaged group's funds over to its successor. It can't be undone.

The first operator's call writes MOVE_FILE, with up to 10,000 of the largest coins. Pass that file on:
each call adds a signature, and the one that reaches the threshold gives the transactions to the ledger.
The successor must be running, with its directory beside its charter.
Compare its fingerprint with its operators first. The old signer must be stopped,
and signing ends it for good. It needs the signed checks first. The successor can't be resumed
until a move is confirmed, so if the old group has no coin, pay it one.

Each treasury's coins go to the successor's treasury with the same number.
MOVE_FILE.deposits.csv lists every deposit so far, for the back end. With screen_deposits it leaves out
those that were not released. They move apart from the others, and MOVE_FILE.frozen.csv lists them.
If the successor has ended too, name a later group, and give the checks of each salvage in between.`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return classify(f.run(cmd, args[0], args[1]))
		},
	}
	f.bind(withPredecessorFlags(cmd))
	cmd.Flags().StringVar(&f.checks, checksFlag, ".", checksUsage)
	cmd.Flags().Int64Var(&f.rate, "fee-rate", 0, "`satoshis` a vbyte; every operator gives the same")
	cmd.Flags().IntSliceVar(&f.wallets, "wallets", nil, "in a new file, take only the coins of the wallets with these `numbers`, if too few operators have keys of all")
	cmd.Flags().BoolVar(&f.dryRun, "dry-run", false, "show the move, but don't sign it")
	cobra.CheckErr(cmd.MarkFlagRequired("fee-rate"))
	return cmd
}

func (f *moveFlags) run(cmd *cobra.Command, charterPath, path string) (err error) {
	ctx := cmd.Context()
	if err := f.load(); err != nil {
		return err
	}
	if f.groups, err = readKnownGroups(cmd, f.config.Directory); err != nil {
		return err
	}
	successor, err := charter.Load(charterPath)
	if err != nil {
		return err
	}
	_, err = salvage.NewMove(f.seat.Committee(), successor, bitcoin.Amount(f.rate)) // before the passphrase is asked for
	if err == nil {
		err = f.unlock()
	}
	if err != nil {
		return err
	}
	checks, err := f.readEvidence(successor)
	if err != nil {
		return err
	}
	move, err := f.newMove(successor, checks)
	if err != nil {
		return err
	}
	checks.Cover(&f.known)
	f.known.Cover(max(successor.Predecessor.Treasuries, 1)-1, 0)
	f.known.Cover(0, successor.Policy.Addresses)
	nodes, err := f.openLedgers(ctx, successor)
	if err != nil {
		return err
	}
	defer nodes.close()
	begun, err := readMove(move, path)
	if err == nil && !move.Complete() { // or its own transactions, in the mempool, would keep it from being submitted again
		err = f.checkHeir(ctx, &nodes, successor, checks)
	}
	if err != nil {
		return err
	}
	if !begun {
		if err := move.Choose(ctx, salvage.Unspent(nodes.own, f.seat.Committee()), f.wallets...); err != nil {
			return err
		}
	}
	if err := f.keepFrozenApart(ctx, nodes.own, move, successor, begun); err != nil {
		return err
	}
	if err := checkTakesFunds(ctx, f.config.Directory, successor, charterPath); err != nil {
		return err
	}
	if err := f.checkSeats(ctx, move, successor, charterPath); err != nil {
		return err
	}
	return f.sign(ctx, nodes.own, move, successor, path)
}

// readEvidence reads the data folder and the signed checks, and settles by those where deposits were screened.
func (f *moveFlags) readEvidence(successor *charter.Charter) (checks statements, _ error) {
	heirs, err := salvage.FindHeirs(f.seat.Charter, successor, f.groups.charterOf)
	if err == nil {
		heirs = heirs.WithLater(f.groups.charters())
		err = f.checkFolder(successor, heirs)
	}
	if err == nil {
		checks, err = readStatements(f.checks, successor, f.config.Directory)
	}
	if err != nil {
		return checks, err
	}
	kind := heirs[0].Predecessor.Salvage
	checked := len(heirs) == 1 && kind == charter.FromFolders && checks.HasOriginalOf(f.secrets) // a later group's checks are of other folders
	if f.original && (checked || f.sawClose) {
		f.screening.TrustFolder()
	}
	return checks, f.settleScreening(&f.screening, kind)
}

// checkSeats fails while a member of the successor has an identity that this group, or another before the successor, has retired.
// It goes by the present members, since a successor that has some of the funds can't be founded again.
func (f *moveFlags) checkSeats(ctx context.Context, move *salvage.Move, successor *charter.Charter, charterPath string) error {
	if move.Complete() {
		return nil
	}
	heir, err := findSuccessor(f.config.Directory, successor, charterPath)
	if err != nil {
		return err
	}
	f.groups.add(f.seat.Treasury)
	if theirs, err := directoryBeside(charterPath); err == nil { // it lists the groups that the resume asks about
		f.groups.add(theirs.Treasuries...)
	}
	f.groups.ended = append(f.groups.ended, f.seat.Charter.Address())
	earlier, err := f.groups.lastMembersBefore(ctx, successor)
	if err != nil || !slices.ContainsFunc(earlier, (*charter.Committee).HasRetired) {
		return err
	}
	present, err := members.Present(ctx, heir, 0)
	if err != nil {
		return err
	}
	if err := succession.CheckSeats(earlier, present); err != nil {
		return fmt.Errorf("nothing was signed, since in the successor %w. If it has no funds yet, you can found it again with new keys instead", err)
	}
	return nil
}

// keepFrozenApart follows the choice or the reading of the move's coins.
func (f *moveFlags) keepFrozenApart(ctx context.Context, node ledger.Node, move *salvage.Move, successor *charter.Charter, begun bool) error {
	err := f.screening.ReadLedger(ctx, node, chain.Watch(node, f.seat.Charter), f.seat.Charter)
	if err != nil {
		return err
	} else if !begun {
		err = move.KeepApart(&f.screening)
	}
	if err := cmp.Or(move.CheckApart(&f.screening, successor), err); err != nil {
		return err
	}
	if left := move.LeftBehind(); left != nil {
		fmt.Fprintf(os.Stderr, "Warning: %v.\n", left)
	}
	return nil
}

// saveDeposits writes the list beside the move's file. One folder may have missed that the group screens. But then the
// successor's charter shows that, or a signer who knows better keeps the move from being completed.
func (f *moveFlags) saveDeposits(ctx context.Context, node ledger.Node, beside string) error {
	path, count := beside+".deposits.csv", 0
	err := salvage.DepositsFile.Write(path, func(to io.Writer) (err error) {
		count, err = salvage.WriteDeposits(ctx, to, chain.Watch(node, f.seat.Charter), f.seat.Committee(), &f.screening)
		return err
	})
	if err == nil {
		fmt.Fprintf(stdout, "deposits  %d, in %s; the successor tells of none, so once the move is confirmed, credit those that the back end lacks\n", count, path)
	}
	if open := f.seat.Committee().Open(); err == nil && open > 0 {
		fmt.Fprintf(stdout, "          the list begins with wallet %d, since the earlier ones are closed\n", open)
	}
	return err
}

// saveFrozen writes the list beside the move's file.
func (f *moveFlags) saveFrozen(move *salvage.Move, beside string) error {
	if !move.MayFreeze(&f.screening) && f.screening.Uncleared() == 0 {
		return nil
	}
	path, count := beside+".frozen.csv", 0
	err := salvage.FrozenFile.Write(path, func(to io.Writer) (err error) {
		count, err = move.WriteFrozen(to, &f.screening)
		return err
	})
	if err != nil {
		return err
	}
	advice := "they were sent back, or may have been, so credit none that was"
	if f.screening.Any() {
		advice = "the successor freezes all that the move brings, so release the rows that say cleared"
	} else if move.MayFreeze(&f.screening) {
		advice = "credit none of those, and if the later group freezes a row that says cleared, release it"
	}
	_, err = fmt.Fprintf(stdout, "uncleared %d deposits, in %s; %s\n", count, path, advice)
	return err
}

// newMove goes by the latest committee that the directory, the data folder or a check shows.
func (f *moveFlags) newMove(successor *charter.Charter, checks statements) (*salvage.Move, error) {
	if successor.Predecessor.Address == f.seat.Charter.Address() {
		f.seat.Treasury = latest(f.seat.Treasury, checks.Committee())
		if err := succession.CheckWallets(successor, f.seat.Committee()); err != nil {
			return nil, err
		}
	}
	last := f.seat.Committee().Wallet().Number()
	if slices.ContainsFunc(f.wallets, func(n int) bool { return n < 0 || n > last }) {
		return nil, usageError("--wallets: the group's are numbered from 0 to %d", last)
	}
	return salvage.NewMove(f.seat.Committee(), successor, bitcoin.Amount(f.rate))
}

// checkHeir fails unless the successor can keep the funds. A handover can't be replaced once its group has them, so the
// first move must have the checks that the resume will ask for.
func (f *moveFlags) checkHeir(ctx context.Context, nodes *ledgerNodes, successor *charter.Charter, checks statements) error {
	if needsChecks(successor) {
		if err := f.checkFinal(ctx, nodes, successor, checks); err != nil {
			return fmt.Errorf("the move would make this handover final: %w", err)
		}
	}
	if err := f.checkBetween(ctx, nodes, successor); err != nil {
		return err
	}
	heir := nodes.of(successor.Wallet().Script())
	if successor.Predecessor.Address == f.seat.Charter.Address() { // before more funds go to a group that must be given up
		if err := succession.CheckArrived(ctx, nodes.own, heir, successor); err != nil {
			return err
		}
	}
	return host.CheckAddress(ctx, heir, successor)
}

func needsChecks(c *charter.Charter) bool { return c.Predecessor.Salvage != "" }

func (f *moveFlags) checkFinal(ctx context.Context, nodes *ledgerNodes, successor *charter.Charter, checks statements) error {
	old, err := f.predecessorNode(ctx, nodes, successor)
	if err != nil {
		return err
	}
	checks.Stuck = f.stuck
	checks.Final, err = succession.IsFinal(ctx, old, nodes.of(successor.Wallet().Script()), successor)
	if err == nil {
		_, err = checks.against(ctx, old)
	}
	return f.adviseOnStuck(err)
}

func (f *moveFlags) predecessorNode(ctx context.Context, nodes *ledgerNodes, heir *charter.Charter) (ledger.Node, error) {
	if heir.Predecessor.Address == f.seat.Charter.Address() {
		return nodes.own, nil
	}
	return nodes.ofPredecessor(ctx, heir, f.known)
}

// checkBetween demands the checks that a move to each group on the way to the successor would have.
func (f *moveFlags) checkBetween(ctx context.Context, nodes *ledgerNodes, successor *charter.Charter) error {
	for between, err := range succession.Forebears(successor, nodes.charterOf) {
		if err != nil || between.Address() == f.seat.Charter.Address() {
			return err
		} else if !needsChecks(between) {
			continue
		}
		if err := f.checkPassedOver(ctx, nodes, between); err != nil {
			return fmt.Errorf("the move would pass over the group %s, so its handover must have been checked: %w", between.Address(), err)
		}
	}
	return nil
}

func (f *moveFlags) checkPassedOver(ctx context.Context, nodes *ledgerNodes, between *charter.Charter) error {
	checks, err := readStatements(f.checks, between, f.config.Directory)
	if err != nil || checks.Enough() == nil {
		return err
	}
	old, err := f.predecessorNode(ctx, nodes, between)
	if err != nil {
		return err
	}
	checks.Final, err = succession.IsFinal(ctx, old, nodes.of(between.Wallet().Script()), between)
	return cmp.Or(err, checks.enough())
}

func (f *moveFlags) sign(ctx context.Context, node ledger.Node, move *salvage.Move, successor *charter.Charter, path string) error {
	old := f.seat.Charter
	coins := salvage.Unspent(node, f.seat.Committee())
	printCharter(successor)
	n, received, fees := move.Figures()
	fmt.Fprintf(stdout, "\nThe move sends %d satoshis from %d coins to %s, and pays %d in fees.\n", received, n, successor.Address(), fees)
	if f.dryRun {
		_, err := fmt.Fprintln(stdout, "Dry run: nothing was signed.")
		return err
	}
	if err := move.Sign(ctx, coins, f.member(), f.secrets.WalletKeys()...); err != nil {
		return err
	}
	if err := f.saveDeposits(ctx, node, path); err != nil { // after the coins were read, so that it has them all
		return err
	}
	if err := f.saveFrozen(move, path); err != nil {
		return err
	}
	if err := f.end(); err != nil { // before the signature leaves this process
		return err
	}
	return passOn(ctx, move, path, node.Watch(old.Wallet().Script()), old.Threshold)
}

// readMove reports whether the file exists.
func readMove(move *salvage.Move, path string) (bool, error) {
	file, err := infile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := move.Read(file); err != nil {
		return true, fmt.Errorf("%s: %w", path, err)
	}
	return true, nil
}

// checkFolder fails if the signer runs, since the move would halt a live group, or if it has run on after the salvage.
// It reads which deposits the signer knows to be cleared.
func (f *moveFlags) checkFolder(successor *charter.Charter, heirs salvage.Heirs) error {
	if f.withoutData {
		f.screening = salvage.UnknownScreening(f.seat.Charter, heirs...)
		return nil
	}
	return f.readRemains(func(disk treasury.Remains) (err error) {
		switch p := successor.Predecessor; {
		case disk.Requests() > p.Requests:
			return fmt.Errorf("the successor begins with %d requests, and this data folder has %d: salvage this one", p.Requests, disk.Requests())
		case disk.Treasuries() > max(p.Treasuries, 1):
			return fmt.Errorf("the successor begins with %d treasuries, and the group had %d: salvage this folder", max(p.Treasuries, 1), disk.Treasuries())
		case p.Address != disk.Charter().Address(): // the rest is about another handover
		case p.Salvage == "" && successor.PlanVersion >= charter.FirstSalvagePlan && !disk.Closed():
			return errors.New("the successor takes this group for closed, and would ask for no checks; an earlier release wrote its handover, so salvage again")
		}
		f.original = disk.Original
		f.sawClose = disk.Closed() && successor.Predecessor.Salvage == "" && successor.Predecessor.Address == disk.Charter().Address()
		f.screening, err = salvage.ReadScreening(disk, heirs...)
		return err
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
	_, err := fmt.Fprintln(stdout, "The ledger has taken the move. Once that is confirmed, 'quorate succession check --successor CHARTER' shows what is left.")
	return err
}
