package main

import (
	"context"
	"fmt"
	"os"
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
		ctx, cancel := context.WithTimeout(ctx, s.timeout)
		defer cancel()
		reports := make([]healthReport, s.Charter().Size())
		var all sync.WaitGroup
		for i := range reports {
			all.Go(func() { reports[i] = askHealth(ctx, s, i, *wait) })
		}
		all.Wait()
		return printHealth(s, reports)
	})
}

type healthReport struct {
	Name string `json:"name"`
	client.Health
}

func askHealth(ctx context.Context, s session, signer int, wait bool) healthReport {
	const patience, pause = 3 * time.Second, 100 * time.Millisecond
	for {
		once, cancel := context.WithTimeout(ctx, patience)
		health, err := s.Health(once, signer)
		cancel()
		if err != nil {
			health = client.Health{Member: signer, Phase: "no-answer", Detail: err.Error()}
		}
		if wait && !health.Ready {
			select {
			case <-time.After(pause):
				continue
			case <-ctx.Done():
			}
		}
		return healthReport{s.Charter().Members[signer].Name, health}
	}
}

func printHealth(s session, reports []healthReport) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	ready := 0
	for _, r := range reports {
		var notes []string
		if r.Ready {
			ready++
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
			if !peer.Connected && peer.Name != r.Name {
				notes = append(notes, "no link to "+peer.Name)
			}
		}
		if !s.json {
			fmt.Fprintf(table, "%s\t%s\tepoch %d\t%s\n", r.Name, r.Phase, r.Epoch, strings.Join(notes, "; "))
		} else if err := printJSON(r); err != nil {
			return err
		}
	}
	if err := table.Flush(); err != nil || ready == len(reports) {
		return err
	}
	return fmt.Errorf("%d of %d signers are ready, and payments need %d", ready, len(reports), s.Charter().Quorum())
}
