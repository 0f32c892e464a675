package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/infile"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/ops/succession"
	"quorate/internal/server/api/wire"
)

const (
	checksFlag      = "checks"
	checksUsage     = "`folder` with a salvaged group's signed checks: the files *.check in it, or one level down"
	unpaidFinalFlag = "unpaid-is-final"
	destroyedFlag   = "keys-destroyed"
	closedFlag      = "predecessor-closed"
)

func (f *stoppedSigner) saveStatement(handover string, found *succession.Statement) error {
	path := fmt.Sprintf("%s.%s.check", handover, f.seat.Committee().Card(f.member()).Name)
	if earlier, err := infile.Read(path); err == nil {
		found.KeepFunding(earlier, f.secrets)
	}
	err := succession.StatementFile.WriteBytes(path, found.Sign(f.seat.Committee(), f.secrets))
	if err == nil {
		fmt.Fprintf(stdout, "signed    %s; give it to every operator of both groups\n", path)
	}
	return err
}

// checkOutdated returns a folder's objection to a handover's rules, unless other operators' checks prove the folder older.
func (f *remainsFlags) checkOutdated(objection error, disk treasury.Remains, sum succession.Summary) error {
	checks, err := readStatements(f.newerChecks, &charter.Charter{Network: f.seat.Charter.Network, Predecessor: sum.Predecessor}, f.config.Directory)
	if err != nil {
		return err
	}
	if err := checks.CheckNewer(disk.Epoch(), f.seat.Charter); err != nil {
		return fmt.Errorf("%w.\nIf this folder is older than the handover, let the operators with newer folders check first, and name their files' folder with --%s: %w. "+
			"If too few of those are left, check with --without-data, which takes a salvage with --few-folders", objection, checksFlag, err)
	}
	return nil
}

// statements is the signed checks in a folder.
type statements struct {
	*succession.Statements
	folder  string
	ignored []error
}

// readStatements passes over a file that doesn't count, since those of an earlier attempt may lie beside the right ones.
func readStatements(folder string, successor *charter.Charter, groups *directory.Directory) (statements, error) {
	var old *charter.Committee
	if listed, err := groups.Find(successor.Predecessor.Address); err == nil {
		old = listed.Committee()
	}
	found := statements{Statements: succession.NewStatements(successor, old), folder: folder}
	for _, pattern := range []string{"*.check", "*/*.check"} {
		names, err := fs.Glob(os.DirFS(folder), pattern)
		if err != nil {
			return found, err
		}
		for _, name := range names {
			file, err := infile.Read(filepath.Join(folder, name))
			if err == nil {
				err = found.Add(file)
			}
			if err != nil {
				found.ignored = append(found.ignored, fmt.Errorf("%s doesn't count: %w", name, err))
			}
		}
	}
	return found, nil
}

// enough adds what to do.
func (ss statements) enough() error {
	err := ss.Enough()
	if err != nil {
		err = fmt.Errorf("%w.\nPut the files that 'quorate succession check' writes in the folder %q, or name theirs with --%s", err, ss.folder, checksFlag)
		err = errors.Join(append([]error{err}, ss.ignored...)...)
	}
	return err
}

// against holds them against the predecessor's ledger.
func (ss statements) against(ctx context.Context, old succession.OldLedger) (succession.Current, error) {
	if err := ss.enough(); err != nil {
		return succession.Current{}, err
	}
	show, finish := newProgress("transactions read", -1)
	defer finish()
	return ss.CheckCurrent(ctx, old, show)
}

// ofPredecessor returns the node of a group's predecessor, which shows at least these addresses.
func (n *ledgerNodes) ofPredecessor(ctx context.Context, c *charter.Charter, known ledger.Extent) (ledger.Node, error) {
	script, err := bitcoin.ParseAddress(c.Network, c.Predecessor.Address)
	if old := n.committeeOf(c.Predecessor.Address); old != nil && err == nil {
		err = succession.CheckWallets(c, old)
	}
	if err == nil {
		err = n.search(ctx, c.Predecessor.Address, known)
	}
	return n.of(script), err
}

// withInheritedChecks gives the flags of [checkInherited] to a vote's command.
func withInheritedChecks(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().String(checksFlag, ".", checksUsage)
	cmd.Flags().StringSlice(destroyedFlag, nil, "the `address` of a salvaged group that can't move its funds: you attest that every copy of so many keys is destroyed that the rest can't sign; ADDRESS/N says so of its wallets up to N")
	cmd.Flags().Bool(unpaidFinalFlag, false, "in a successor that was founded before plan 6, vote without the ledger's proof that no unpaid id can be paid")
	cmd.Flags().StringSlice(closedFlag, nil, "the `address` of a group whose successor was founded before plan 6: you attest that it closed by a vote, and was not salvaged")
	cobra.CheckErr(errors.Join(cmd.Flags().MarkHidden(unpaidFinalFlag), cmd.Flags().MarkHidden(closedFlag)))
	return cmd
}

// checkSuccessor runs [checkInherited] for the votes that need it. A new treasury could take the number of one that the
// handover lacks, and would not begin paused.
func (v *vote) checkSuccessor(ctx context.Context) error {
	switch v.change.Action {
	case charter.Resume:
		return checkInherited(ctx, v.cmd, v.session, "resume")
	case charter.Create:
		return checkInherited(ctx, v.cmd, v.session, "treasury create")
	case charter.Close:
		return checkInherited(ctx, v.cmd, v.atFirst(), "succession close")
	}
	return nil
}

// checkInherited keeps a new successor from paying, and from passing its handover on, while that may lack something.
func checkInherited(ctx context.Context, cmd *cobra.Command, s session, command string) (err error) {
	switch c := s.Charter(); {
	case c.Predecessor.Salvage != "":
		err = checkSalvaged(ctx, cmd, s, command == "resume")
	case succession.EndUnknown(c) && s.Number() == 0:
		err = checkUnmarked(ctx, cmd, s, command)
	}
	if _, ofKeys := errors.AsType[succession.Retired](err); err != nil && !ofKeys {
		return fmt.Errorf("an id of the old group could be paid twice: %w", err)
	}
	return err
}

// checkSalvaged lets a successor that has missed its funds close, which may be its only way out.
func checkSalvaged(ctx context.Context, cmd *cobra.Command, s session, resumes bool) error {
	if begun, err := wasResumed(ctx, s); begun || err != nil {
		return err
	}
	return withCurrentChecks(ctx, cmd, s, func(checks succession.Current, nodes *ledgerNodes, old ledger.Node) error {
		if err := checkLateAssigned(ctx, s, checks.Late()); err != nil {
			return err
		}
		destroyed, _ := cmd.Flags().GetStringSlice(destroyedFlag)
		checkUnpaid := checks.CheckSettled
		if slices.Contains(destroyed, s.Charter().Predecessor.Address) {
			checkUnpaid = checks.CheckUnmovable
		}
		if err := checkUnpaid(ctx); err != nil {
			return err
		}
		if err := checkEnded(ctx, cmd, nodes, s.Charter(), old); err != nil {
			return err
		}
		if err := checkNoneRetired(ctx, s, nodes, resumes); err != nil || !resumes {
			return err
		}
		return succession.CheckArrived(ctx, old, nodes.own, s.Charter())
	})
}

// checkNoneRetired reads each inherited treasury's policy, since the salvaged folder may have missed a change of seats.
// The seats matter only to a resume: no handover passes them on.
func checkNoneRetired(ctx context.Context, s session, nodes *ledgerNodes, resumes bool) error {
	var earlier []*charter.Committee
	for address := range strings.FieldsSeq(s.Charter().Predecessor.Lineage()) {
		if old := nodes.committeeOf(address); old != nil {
			earlier = append(earlier, old)
		}
	}
	if err := succession.CheckSeats(earlier, s.Committee()); err != nil && resumes {
		return err
	}
	return succession.CheckPolicies(ctx, earlier, max(s.Charter().Predecessor.Treasuries, 1), func(ctx context.Context, n uint32) (*charter.Policy, error) {
		_, rules, err := readRules(ctx, s, s.Treasury(n).RulesInForce)
		return rules.Policy, err
	})
}

// checkEnded fails while a salvaged group could run beside c. old is the node of c's predecessor. The groups with
// the destroyed addresses need no move, since keys that are too few to sign one are no quorum either.
func checkEnded(ctx context.Context, cmd *cobra.Command, nodes *ledgerNodes, c *charter.Charter, old ledger.Node) error {
	destroyed, _ := cmd.Flags().GetStringSlice(destroyedFlag)
	var unknown bool // whether the last group that was looked at may have closed
	err := succession.Salvaged(c, nodes.charterOf, func(heir *charter.Charter, homes []string) (err error) {
		unknown = succession.EndUnknown(heir)
		if slices.Contains(destroyed, heir.Predecessor.Address) || saidToHaveClosed(cmd, heir) {
			return nil
		}
		if heir != c {
			if old, err = nodes.ofPredecessor(ctx, heir, make(ledger.Extent, max(heir.Predecessor.Treasuries, 1))); err != nil {
				return err
			}
		}
		last := nodes.committeeOf(heir.Predecessor.Address)
		if err := succession.CheckMoved(ctx, old, heir, homes); err != nil || last == nil { // on Bitcoin an unlisted group has no move
			return err
		}
		return succession.CheckSeen(ctx, old, last, homes, destroyedWallets(destroyed, last))
	})
	if unseen, ok := errors.AsType[succession.Unseen](err); ok {
		return fmt.Errorf("%w.\nHave its operators run 'quorate succession move --wallets %[2]d' with a new file, and wait until that is confirmed. "+
			"If that wallet has no coin, pay one to its home first.\nOnly if too few keys are left to sign for any wallet up to that one, "+
			"and every copy of the others is destroyed, give --%[3]s %[4]s/%[2]d", err, unseen.Wallet, destroyedFlag, unseen.Address)
	}
	if unmoved, ok := errors.AsType[succession.Unmoved](err); ok {
		err = fmt.Errorf("%w.\nHave its operators run 'quorate succession move', and wait until that is confirmed; the directory must list that group. "+
			"If it has no coin to move, pay one to its address first.\nOnly if too few of its keys are left to sign, and every copy of the others is destroyed, give --%s %s",
			err, destroyedFlag, string(unmoved))
		if unknown {
			err = fmt.Errorf("%w.\nThe charter is too old to say how that group ended. Only if it closed by a vote, and was not salvaged, give --%s %s", err, closedFlag, string(unmoved))
		}
	}
	return err
}

// saidToHaveClosed reports whether the voter attests what an old charter doesn't say of its predecessor.
func saidToHaveClosed(cmd *cobra.Command, heir *charter.Charter) bool {
	closed, _ := cmd.Flags().GetStringSlice(closedFlag)
	return succession.EndUnknown(heir) && slices.Contains(closed, heir.Predecessor.Address)
}

// destroyedWallets counts a group's first wallets whose keys are declared destroyed, as ADDRESS/N with the last one's number.
func destroyedWallets(declared []string, last *charter.Committee) (count int) {
	for wallet := range last.Wallet().Number() {
		if slices.Contains(declared, fmt.Sprintf("%s/%d", last.Charter.Address(), wallet)) {
			count = wallet + 1
		}
	}
	return count
}

// withCurrentChecks keeps the predecessor's node open during use.
func withCurrentChecks(ctx context.Context, cmd *cobra.Command, s session, use func(checks succession.Current, nodes *ledgerNodes, old ledger.Node) error) error {
	folder, _ := cmd.Flags().GetString(checksFlag)
	groups, _, err := s.loadDirectory()
	if err != nil {
		return err
	}
	checks, err := readStatements(folder, s.Charter(), groups)
	if err = cmp.Or(err, checks.enough()); err != nil {
		return err
	}
	nodes, err := s.openLedgers()
	if err != nil {
		return err
	}
	defer nodes.close()
	var known ledger.Extent
	checks.Cover(&known)
	nodes.learn(checks.Committee())
	old, err := nodes.ofPredecessor(ctx, s.Charter(), known)
	if err != nil {
		return err
	}
	current, err := checks.against(ctx, old)
	if err != nil {
		return err
	}
	return use(current, &nodes, old)
}

// wasResumed reports whether a quorum has ended the pause under which a successor begins.
func wasResumed(ctx context.Context, s session) (bool, error) {
	paused := s.Treasury(0)
	if s.Charter().Predecessor.Treasuries > 0 {
		paused = s.Treasury(client.All)
	}
	return hasEnacted(ctx, s, paused, func(change wire.PendingChange) bool { return change.Action == charter.Resume.String() })
}

// checkUnmarked is for a charter that doesn't show whether its predecessor closed. It takes that group for salvaged.
func checkUnmarked(ctx context.Context, cmd *cobra.Command, s session, command string) error {
	c := s.Charter()
	if saidToHaveClosed(cmd, c) {
		return nil
	}
	s, err := s.forEveryone(ctx)
	if err != nil {
		return err
	}
	begun := false
	err = readingRequests(ctx, s, func(ctx context.Context, progress func(int64)) (err error) {
		begun, err = succession.HasPaid(ctx, s, progress)
		return err
	})
	if begun || err != nil {
		return err
	}
	nodes, err := s.openLedgers()
	if err != nil {
		return err
	}
	defer nodes.close()
	old, err := nodes.ofPredecessor(ctx, c, ledger.Extent{c.Policy.Addresses}) // its first policy is the predecessor's last
	if final, _ := cmd.Flags().GetBool(unpaidFinalFlag); err == nil && !final {
		err = readingRequests(ctx, s, func(ctx context.Context, progress func(int64)) error {
			return succession.CheckInherited(ctx, s, func([]byte) ledger.History { return old }, progress)
		})
	}
	if err != nil {
		return fmt.Errorf("%w\nIf that group closed by a vote, and was not salvaged, run 'quorate %s --%s %s'. If 'quorate succession check' has exited with 0, give --%s",
			err, command, closedFlag, c.Predecessor.Address, unpaidFinalFlag)
	}
	return checkEnded(ctx, cmd, &nodes, c, old)
}
