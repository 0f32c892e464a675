package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"quorate/client"
)

func init() { root.AddCommand(healthCommand()) }

func healthCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "health",
		Short: "Ask every signer how it is",
		Long:  "Ask every signer how it is. The exit code is 1 unless all are ready.",
		Args:  cobra.NoArgs,
	}
	wait := cmd.Flags().Bool("wait", false, "wait, up to --timeout, until all are ready")
	return withSession(cmd, asReader, func(ctx context.Context, s session, _ []string) error {
		const pause = 100 * time.Millisecond
		notReady := func(r healthReport) bool { return !r.Ready }
		for deadline := time.Now().Add(s.timeout); ; time.Sleep(pause) {
			reports := askHealth(ctx, s)
			if !*wait || !slices.ContainsFunc(reports, notReady) || ctx.Err() != nil || time.Now().After(deadline) {
				return printHealth(s, reports)
			}
		}
	})
}

type healthReport struct {
	Name string `json:"name"`
	client.Health
}

func askHealth(ctx context.Context, s session) []healthReport {
	const patience = 3 * time.Second // one frozen signer must not hold up the news of the others
	ctx, cancel := context.WithTimeout(ctx, min(patience, s.timeout))
	defer cancel()
	reports := make([]healthReport, s.Charter().Size())
	var all sync.WaitGroup
	for i, member := range s.Charter().Members {
		all.Go(func() {
			health, err := s.Health(ctx, i)
			if err != nil {
				health = client.Health{Member: i, Phase: "no-answer", Detail: err.Error()}
			}
			reports[i] = healthReport{member.Name, health}
		})
	}
	all.Wait()
	return reports
}

// notes lists what an operator should know beyond the phase.
func (r healthReport) notes() (notes []string) {
	if r.Epoch > 0 {
		notes = append(notes, fmt.Sprint("epoch ", r.Epoch))
	}
	if r.Detail != "" {
		notes = append(notes, r.Detail)
	}
	if r.Paused {
		notes = append(notes, "payouts paused")
	}
	if r.Ready && !r.LedgerConnected {
		notes = append(notes, "no link to the ledger")
	}
	for _, peer := range r.Peers {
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

func printHealth(s session, reports []healthReport) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	ready := 0
	for _, r := range reports {
		if r.Ready {
			ready++
		}
		if !s.json {
			fmt.Fprintf(table, "%s\t%s\t%s\n", r.Name, r.Phase, strings.Join(r.notes(), "; "))
		} else if err := printJSON(r); err != nil {
			return err
		}
	}
	if err := table.Flush(); err != nil || ready == len(reports) {
		return err
	}
	return fmt.Errorf("%d of %d signers are ready, and payments need %d", ready, len(reports), s.Charter().Quorum())
}
