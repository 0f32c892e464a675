package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/audit/live"
	"quorate/internal/server/api/wire"
)

func init() {
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "Reconcile a running treasury's requests with the ledger, and export them",
		Long: `Reconcile a running treasury's requests with the ledger, and export them.

Every transaction must be the one payment of one request, or pay only the treasury. Every confirmed
request must have its transaction, what was sent to another treasury must have arrived, and the money
must add up. Every unspent coin must be spendable, in flight, frozen, written off or uncredited, and neither
the group nor its predecessor may have sent an uncredited one. The exit code is 1 if not.

With --treasury NAME.all and an operator's key, it audits every treasury of the group.`,
		Args: cobra.NoArgs,
	}
	export := cmd.Flags().String("export", "", "write every request to this CSV `file`")
	root.AddCommand(withSession(cmd, asAuditor, ofOneTreasury(func(ctx context.Context, s session, _ []string) error {
		if err := checkSeesAll(ctx, s); err != nil {
			return err
		}
		var err error
		if s.number == client.All {
			s.whose = wire.Everyone
		} else if s, err = s.forEveryone(ctx); err != nil {
			return err
		}
		var report live.Report
		work := func(out io.Writer) (err error) {
			report, err = reconcileLive(ctx, s, out)
			return err
		}
		if *export == "" {
			err = work(nil)
		} else {
			err = live.ExportFile.Write(*export, work)
		}
		if err != nil {
			return classify(err)
		}
		return printReconciliation(s, report)
	})))
}

// checkSeesAll refuses a requester's key early, if the rules show other requesters, whose payments it can't list.
func checkSeesAll(ctx context.Context, s session) error {
	key := s.config.Key.Public().(ed25519.PublicKey)
	if _, operator := s.Committee().Member(key); operator {
		return nil
	} else if s.number == client.All {
		return usageError("an audit of all treasuries needs an operator's key")
	}
	_, now, err := readRules(ctx, s, s.Rules)
	if err != nil || now.Policy.Reads(key) {
		return err
	}
	own, _ := now.Policy.Requester(key)
	everyone := now.Policy.Requesters
	if s.number == 0 {
		everyone = slices.Concat(everyone, s.Charter().Policy.Requesters)
	}
	if slices.ContainsFunc(everyone, func(r charter.Requester) bool { return r.Name != own }) {
		return live.ErrPartial
	}
	return nil
}

func reconcileLive(ctx context.Context, s session, export io.Writer) (_ live.Report, err error) {
	if _, err := ask(ctx, s, s.Balance); err != nil { // which brings the session to the group's present era
		return live.Report{}, err
	}
	nodes, err := s.openLedgers()
	if err != nil {
		return live.Report{}, err
	}
	defer nodes.close()
	ctx, alive, stop := s.patient(ctx)
	defer stop()
	sources := live.Sources{Charter: s.Charter(), Ledger: nodes.own, Others: nodes.others}
	screening := map[uint32]bool{}
	sources.Treasuries = func(ctx context.Context) (map[uint32][]string, error) { return s.audited(ctx, screening) }
	sources.Screened = func(ctx context.Context, treasury uint32, after uint64) (client.Screened, error) {
		if !screening[treasury] {
			return client.Screened{}, nil
		}
		return s.Treasury(treasury).Screened(ctx, after, wire.MaxPage)
	}
	sources.Committee, sources.Scope, sources.Patience = s.Committee, s.number, s.timeout
	sources.Books = func(treasury uint32) live.Books { return s.Treasury(treasury) }
	sources.Reach = func(ctx context.Context) error { return s.scanChain(ctx, nodes.own, alive) }
	for _, t := range nodes.listed[1:] {
		sources.Listed = append(sources.Listed, t.Charter)
	}
	_, sources.SeesAll = s.Committee().Member(s.config.Key.Public().(ed25519.PublicKey))
	sources.SeesAll = sources.SeesAll || s.whose == wire.Everyone
	sources.List = func(ctx context.Context, treasury uint32, q client.Query) (client.Page, error) {
		one := s
		one.Client = s.Treasury(treasury)
		page, err := one.List(ctx, q)
		if err == nil && slices.ContainsFunc(page.Results, func(r client.Result) bool { return r.Status == client.Confirmed }) {
			err = one.awaitNode(ctx, nodes.own, alive)
		}
		return page, err
	}
	sources.Deposits = func(ctx context.Context, treasury uint32, after uint64) (client.Deposits, error) {
		return s.Treasury(treasury).Deposits(ctx, after, wire.MaxPage)
	}
	defer func() {
		if errors.Is(err, context.Canceled) && ctx.Err() != nil { // most calls don't say why
			err = context.Cause(ctx)
		}
	}()
	if err := s.scanChain(ctx, nodes.own, alive); err != nil {
		return live.Report{}, err
	}
	show, finish := newProgress("transactions and requests read", -1)
	defer finish()
	report, err := live.Run(ctx, sources, export, func(read int64) { alive(); show(read) })
	searched := nodes.listed[0].Committee()
	if s.Charter().OnBitcoin() && (s.Committee().Wallet().Number() > searched.Wallet().Number() || s.Committee().Open() > searched.Open()) {
		return live.Report{}, exitError{errors.New("the audit has no verdict, since the group began or closed a wallet meanwhile; run it again"), exitUnknown}
	}
	return report, err
}

// audited returns the session's treasuries, each with the addresses that its funds were sent to. It notes in screening
// those that may have screened deposits.
func (s session) audited(ctx context.Context, screening map[uint32]bool) (map[uint32][]string, error) {
	if s.number != client.All {
		screening[s.number] = true
		rules, _, err := readRules(ctx, s, s.RulesInForce)
		return map[uint32][]string{s.number: rules.Successors()}, err
	}
	all := map[uint32][]string{}
	for page := (client.Treasuries{More: true}); page.More; {
		var err error
		if page, err = s.Treasuries(ctx, page.Next, wire.MaxPage); err != nil {
			return nil, err
		}
		for _, t := range page.Treasuries {
			all[t.Treasury], screening[t.Treasury] = t.Successors, t.HasScreened
		}
	}
	return all, nil
}

func printPlaces(r *live.Report) {
	if r.Unplaced != "" {
		fmt.Fprintf(stdout, "unchecked     whether the group accounts for each coin: %s\n", r.Unplaced)
		return
	}
	fmt.Fprintf(stdout, "credited      %d satoshis of that, which are spendable or in flight\n", r.Credited)
	if r.Closed > 0 {
		fmt.Fprintf(stdout, "closed        %d satoshis of that, which are in no statement: %d written off, and %d not credited\n", r.Closed, r.WrittenOff, r.Uncredited)
	}
	for _, c := range r.Lost {
		since := ""
		if c.Spent {
			since = ", and since spent"
		}
		fmt.Fprintf(stdout, "not credited  %d satoshis in %s, from %s to %s, at address %d of treasury %d in wallet %d%s\n",
			c.Amount, c.Coin, c.Origin, c.Address, c.AddressIndex, c.Treasury, c.Wallet, since)
	}
}

func printReconciliation(s session, r live.Report) error {
	if s.json {
		if err := printJSON(struct {
			Passed bool `json:"passed"`
			live.Report
		}{r.Passed(), r}); err != nil {
			return err
		}
	} else {
		if r.Treasuries > 1 {
			fmt.Fprintf(stdout, "treasuries    %d\n", r.Treasuries)
		}
		fmt.Fprintf(stdout, `requests      %d: %d confirmed, %d open, %d refused
transactions  %d payments in %d, and %d internal, up to ledger position %d
paid          %d satoshis, and %d in fees
unspent       %d satoshis
`, r.Requests, r.Confirmed, r.Open, r.Refused, r.Payments, r.Transactions-r.Internal-r.Sweeps-r.Returns, r.Internal, r.Position, r.Paid, r.Fees, r.Unspent)
		printPlaces(&r)
		if r.Inherited > 0 {
			fmt.Fprintf(stdout, "inherited     %d requests besides, which the predecessor's audit covers\n", r.Inherited)
		}
		if r.Sweeps > 0 {
			fmt.Fprintf(stdout, "swept         %d satoshis to the successor, in %d transactions\n", r.Swept, r.Sweeps)
		}
		if r.Abandoned > 0 {
			fmt.Fprintf(stdout, "abandoned     %d satoshis, which others have spent from closed wallets\n", r.Abandoned)
		}
		if r.Frozen > 0 {
			fmt.Fprintf(stdout, "frozen        %d satoshis, in deposits that are not released\n", r.Frozen)
		}
		if r.Returns > 0 {
			fmt.Fprintf(stdout, "returned      %d satoshis of frozen deposits, in %d transactions\n", r.Returned, r.Returns)
		}
		for _, d := range r.Forged {
			fmt.Fprintf(stdout, "forged        %d satoshis in %s:%d, counted at address %d of treasury %d\n", d.Amount, d.TxID, d.Index, d.AddressIndex, d.Treasury)
		}
		for _, why := range r.Unchecked {
			fmt.Fprintf(stdout, "unchecked     whether payments reached deposit addresses on this node: %s\n", why)
		}
		for _, example := range r.Examples {
			fmt.Fprintln(stdout, example)
		}
		if r.Passed() {
			fmt.Fprintln(stdout, "The audit passed.")
		}
	}
	if !r.Passed() {
		return fmt.Errorf("the audit failed: %v", r.Violations)
	}
	return nil
}
