package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/core/replica"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/members"
	"quorate/internal/server/api/wire"
)

func init() { root.AddCommand(healthCommand()) }

func healthCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "health",
		Short: "Ask every signer how it is",
		Long: `Ask every signer how it is. The exit code is 1 unless all are ready and doing their part, and nothing
stalls payments, not even a pause. A group that is closed for good, and is otherwise well, gives 0. The time shown is
the group's at its latest epoch, and stands still while it is idle.`,
		Args: cobra.NoArgs,
	}
	wait := cmd.Flags().Bool("wait", false, "wait, up to --timeout, until all is well")
	return withSession(cmd, asReader, func(ctx context.Context, s session, _ []string) error {
		const pause = 100 * time.Millisecond
		for deadline := time.Now().Add(s.timeout); ; time.Sleep(pause) {
			reports := askHealth(ctx, s)
			refusal := refusalOf(s.Charter(), reports)
			switch over := !*wait || ctx.Err() != nil || time.Now().After(deadline); {
			case s.hasSpareKey && isUnknownKey(refusal):
				return refusal
			case over && refusal != nil && !slices.ContainsFunc(reports, healthReport.told):
				return refusal
			case over || s.verdict(reports) == nil:
				return printHealth(s, reports)
			}
		}
	})
}

// These stand in for the phase of a signer that has not told it.
const (
	noAnswer    = "no-answer"
	refusedCall = "refused" // it is up, and has refused the key or the treasury
)

type healthReport struct {
	Name string `json:"name"`
	client.Health

	refusal *client.Error
}

// reportOf takes a signer's answer, or the lack of one.
func reportOf(seat int, name string, health client.Health, err error) healthReport {
	if err == nil {
		return healthReport{Name: name, Health: health}
	}
	r := healthReport{Name: name, Health: client.Health{Member: seat, Phase: noAnswer, Detail: err.Error()}}
	if no, answered := errors.AsType[*client.Error](err); answered && no.Final() {
		r.Phase, r.refusal = refusedCall, no
	}
	return r
}

// told reports whether the signer has said how it is.
func (r healthReport) told() bool { return r.Phase != noAnswer && r.Phase != refusedCall }

// refusalOf returns why the group tells the caller nothing, if no signer is ready to, and more refuse alike than may lie.
func refusalOf(c *charter.Charter, reports []healthReport) error {
	if slices.ContainsFunc(reports, func(r healthReport) bool { return r.Ready }) {
		return nil
	}
	alike := map[client.Code]int{}
	for _, r := range reports {
		if r.refusal == nil {
			continue
		}
		alike[r.refusal.Code]++
		if alike[r.refusal.Code] > c.Liars() {
			return fmt.Errorf("the signers that answer have refused this call, so their health is not known: %w", r.refusal)
		}
	}
	return nil
}

// atWork reports whether the signer is ready, or signs while it makes up a lag.
func (r healthReport) atWork() bool { return r.Ready || r.Signing && r.Phase == "catching-up" }

// askHealth returns a report for each seat, of the latest members that any signer can prove.
func askHealth(ctx context.Context, s session) []healthReport {
	reports := make([]healthReport, s.Charter().Size())
	for asked := (*client.Committee)(nil); asked == nil || asked.Seating() != s.Committee().Seating(); {
		asked = s.Committee()
		var refreshing sync.WaitGroup
		refreshing.Go(func() { s.refresh(ctx) })
		for seat, r := range eachHealth(ctx, s, healthPatience) {
			reports[seat] = r
		}
		refreshing.Wait()
	}
	return reports
}

// healthPatience keeps one frozen signer from holding up the news of the others.
const healthPatience = 3 * time.Second

// refresh has the client look for later members.
func (s session) refresh(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, min(healthPatience, s.timeout))
	defer cancel()
	s.Refresh(ctx)
}

// eachHealth asks all signers at once, and yields each seat's report as it comes.
func eachHealth(ctx context.Context, s session, patience time.Duration) iter.Seq2[int, healthReport] {
	return func(yield func(int, healthReport) bool) {
		ctx, cancel := context.WithTimeout(ctx, min(patience, s.timeout))
		defer cancel()
		seats := s.Committee().Members()
		reports, answered := make([]healthReport, len(seats)), make(chan int, len(seats))
		for i, member := range seats {
			go func() {
				health, err := s.healthOf(ctx, i)
				if err != nil && ctx.Err() != nil {
					err = errors.New("it did not answer in time")
				}
				reports[i] = reportOf(i, member.Name, health, err)
				answered <- i
			}()
		}
		for range seats {
			if seat := <-answered; !yield(seat, reports[seat]) {
				return
			}
		}
	}
}

// healthOf asks one signer. A group's bare name stands for its treasury 0, unless the group goes on without that.
// In a closed group, treasury 0's stalls are what stops its sweep.
func (s session) healthOf(ctx context.Context, signer int) (client.Health, error) {
	health, err := s.Health(ctx, signer)
	if s.Number() != 0 || strings.HasSuffix(s.treasury, ".0") {
		return health, err
	}
	if slices.ContainsFunc(health.Stalls, isClosure) {
		if whole, err := s.Treasury(client.All).Health(ctx, signer); err == nil && !slices.ContainsFunc(whole.Stalls, isClosure) {
			return whole, nil
		}
	}
	return health, err
}

func isClosure(stall wire.Stall) bool { return stall.Cause == string(replica.Closed) }

// notes lists what an operator should know beyond the phase.
func (r healthReport) notes(c *client.Committee) (notes []string) {
	if r.TimeMS > 0 {
		notes = append(notes, fmt.Sprintf("epoch %d at %s", r.Epoch, time.UnixMilli(r.TimeMS).UTC().Format(time.RFC3339)))
	}
	if r.PlanVersion > 0 {
		notes = append(notes, r.versions())
	}
	if r.Detail != "" {
		notes = append(notes, r.Detail)
	}
	if r.DamagedSegments > 0 {
		notes = append(notes, fmt.Sprint("damaged segments on its disk: ", r.DamagedSegments))
	}
	if r.DiskWarning != "" {
		notes = append(notes, r.DiskWarning)
	}
	if r.WalletWarning != "" {
		notes = append(notes, r.WalletWarning)
	}
	if r.StalledWallets > 0 {
		notes = append(notes, members.Stalled(c, r.StalledWallets))
	}
	if r.VectorSigning {
		notes = append(notes, "vector signing")
	}
	if r.SigningAlarm != "" {
		notes = append(notes, "signing alarm: "+r.SigningAlarm)
	}
	for _, stall := range r.Stalls {
		if stall.Reason != r.Detail {
			notes = append(notes, stall.Cause+": "+stall.Reason)
		}
	}
	if seat, err := members.Seat(c, r.Name); err == nil && !c.HoldsAll(seat) {
		notes = append(notes, members.Holding(c, seat))
	}
	for _, peer := range r.Peers {
		if len(peer.Neglects) > 0 {
			notes = append(notes, "no "+strings.Join(peer.Neglects, " or ")+" from "+peer.Name)
		}
		if peer.Connected || peer.Name == r.Name {
			continue
		}
		note := "no link to " + peer.Name
		if peer.Problem != "" {
			note += " (" + peer.Problem + ")"
		}
		notes = append(notes, note)
	}
	return notes
}

// versions shows how far a rolling upgrade has got.
func (r healthReport) versions() string {
	text := fmt.Sprint("plan version ", r.PlanVersion)
	for _, peer := range r.Peers {
		if peer.Name == r.Name && peer.PlanVersion > 0 {
			text += fmt.Sprint(", knows ", peer.PlanVersion)
		}
	}
	return text
}

func printHealth(s session, reports []healthReport) error {
	table := tabwriter.NewWriter(stdout, 0, 0, 2, ' ', 0)
	for _, r := range reports {
		if !s.json {
			fmt.Fprintf(table, "%s\t%s\t%s\n", r.Name, printable(r.Phase), printable(strings.Join(r.notes(s.Committee()), "; ")))
		} else if err := printJSON(r); err != nil {
			return err
		}
	}
	err := table.Flush()
	if c := s.Committee(); c.Wallet().Number() > 0 && !s.json {
		printWallets(c, walletsOf(c, reports))
		printMoves(movesOf(c, reports))
		printClosed(c, reports)
	}
	if !s.json && !s.namesOneTreasury() {
		for _, stall := range slices.Concat(commonTo(s.Charter(), reports, otherStallsIn), commonTo(s.Charter(), reports, delaysIn)) {
			fmt.Fprintf(stdout, "%s: %s.\n", printable(stall.Cause), printable(stall.Reason))
		}
	}
	if warning := s.Committee().Shortfall(); warning != "" {
		fmt.Fprintf(os.Stderr, "Warning: %s.\n", warning)
	}
	return cmp.Or(err, s.verdict(reports))
}

// verdict passes over the closure of a whole group, which must go on running for late deposits, and be watched like any other.
func (s session) verdict(reports []healthReport) error {
	if !s.namesOneTreasury() {
		reports = slices.Clone(reports)
		for i, r := range reports {
			reports[i].Stalls = slices.DeleteFunc(slices.Clone(r.Stalls), isClosure)
			if s.Number() == client.All {
				reports[i].Stalls = append(reports[i].Stalls, r.OtherStalls...)
			}
		}
	}
	return healthVerdict(s.Committee(), reports)
}

// printable keeps a signer's words on its own line.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return ' '
	}, text)
}

// healthVerdict returns nil if all is well. It speaks of the group only on the word of more signers
// than may lie.
func healthVerdict(committee *client.Committee, reports []healthReport) error {
	c := committee.Charter
	ready, troubled := 0, 0
	for _, r := range reports {
		if r.Ready {
			ready++
			troubled += min(len(r.Stalls), 1)
		}
	}
	var causes []string
	for _, stall := range commonTo(c, reports, func(r healthReport) []wire.Stall { return r.Stalls }) {
		if stall.Cause != string(replica.Unbacked) && stall.Cause != string(replica.Misread) {
			causes = append(causes, stall.Cause)
		}
	}
	switch idle := neglectful(committee, reports); {
	case len(causes) > 0:
		return fmt.Errorf("payments are stalled: %s", strings.Join(causes, ", "))
	case len(idle) > 0:
		return fmt.Errorf("up, but not doing their part: %s", strings.Join(idle, ", "))
	case slices.ContainsFunc(reports, func(r healthReport) bool { return r.refusal != nil }):
		return fmt.Errorf("%d of %d signers say that they are ready, and some have refused to say; payments need %d", ready, len(reports), c.Quorum())
	case ready < len(reports):
		return fmt.Errorf("%d of %d signers are ready, and payments need %d", ready, len(reports), c.Quorum())
	case troubled > 0:
		return fmt.Errorf("%d of %d signers report trouble, and payments need %d sound ones", troubled, len(reports), c.Quorum())
	case slices.ContainsFunc(reports, func(r healthReport) bool { return r.WalletWarning != "" }):
		return errors.New("a signer lacks a wallet key, or is not ready for a new wallet")
	case slices.ContainsFunc(reports, func(r healthReport) bool { return r.SigningAlarm != "" }):
		return errors.New("a signer's check of its own signatures has failed")
	}
	return nil
}

func delaysIn(r healthReport) []wire.Stall      { return r.Delays }
func otherStallsIn(r healthReport) []wire.Stall { return r.OtherStalls }

// commonTo returns, by cause, those of a list that more ready signers give than may lie. Each has the middle one of their reasons.
func commonTo(c *charter.Charter, reports []healthReport, list func(healthReport) []wire.Stall) (common []wire.Stall) {
	reasons := map[string]map[int]string{} // by cause and seat
	for seat, r := range reports {
		if !r.Ready {
			continue
		}
		for _, stall := range list(r) {
			if reasons[stall.Cause] == nil {
				reasons[stall.Cause] = map[int]string{}
			}
			reasons[stall.Cause][seat] = stall.Reason
		}
	}
	for _, cause := range slices.Sorted(maps.Keys(reasons)) {
		if said := slices.Sorted(maps.Values(reasons[cause])); len(said) >= c.WeakQuorum() {
			common = append(common, wire.Stall{Cause: cause, Reason: said[len(said)/2]})
		}
	}
	return common
}

// neglectful returns the members that are overdue with some duty, by the word of more signers than may lie.
func neglectful(c *client.Committee, reports []healthReport) (names []string) {
	for i, member := range c.Members() {
		observers := 0
		for _, r := range reports {
			if i < len(r.Peers) && len(r.Peers[i].Neglects) > 0 {
				observers++
			}
		}
		if observers >= c.Charter.WeakQuorum() {
			names = append(names, member.Name)
		}
	}
	return names
}
