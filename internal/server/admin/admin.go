// Package admin shows an operator what the signers of one process are doing: a page, Prometheus
// metrics, health and readiness, and Go's profiles. Nothing here can change a treasury.
//
// Start with [Handler]. All figures are read when they are asked for, so they cost nothing otherwise.
package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/plan"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/server/signer"
)

// Signer is the part of a [signer.Signer] that is read here.
type Signer interface {
	Charter() *charter.Charter
	Committee() *charter.Committee
	Health() signer.Health
	TreasuryStalls(ctx context.Context, n uint32) ([]replica.Stall, error)
	Lookup(ctx context.Context, refs []request.Ref) ([]request.Record, error)
	View(ctx context.Context, read func(*plan.View) error) error
}

// Group is one of the groups that the process is meant to serve.
type Group struct {
	Name    string // unique in the process
	Signer  Signer // nil while it is not running
	Problem string // why it is not running
}

// Handler serves the admin interface for the groups that the function returns at each call.
// More collectors add the process's own metrics. [Guard] goes around it.
func Handler(groups func() []Group, more ...prometheus.Collector) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", &page{groups: groups})
	mux.Handle("GET /web/", http.FileServerFS(assets))
	mux.Handle("GET /metrics", metricsHandler(groups, more))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintln(w, "alive") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) { readiness(w, survey(groups()), anonymous(r)) })
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return confine(mux)
}

// phaseStopped is also the phase of a group that has no signer.
const phaseStopped = "stopped"

// status is a group with its health.
type status struct {
	Group
	signer.Health
}

// survey asks all groups at once, since a busy one is slow to answer. It sorts them by name.
func survey(groups []Group) []status {
	all := make([]status, len(groups))
	var asking sync.WaitGroup
	for i, g := range groups {
		if all[i] = (status{g, signer.Health{Phase: phaseStopped, Detail: g.Problem}}); g.Signer != nil {
			asking.Go(func() { all[i].Health = g.Signer.Health() })
		}
	}
	asking.Wait()
	slices.SortFunc(all, func(a, b status) int { return cmp.Compare(a.Name, b.Name) })
	return all
}

// Connected counts the members that the signer can reach, itself included.
func (s status) Connected() (n int) {
	for _, p := range s.Peers {
		if p.Connected {
			n++
		}
	}
	return n
}

// Holders counts the members that can sign for every wallet.
func (s status) Holders() int { return len(s.Signer.Committee().Holders(s.Signer.Committee().Open())) }

// Funds returns what all the group's treasuries have available or pending.
func (s status) Funds() bitcoin.Amount {
	t := s.Overview.Totals
	return t.Opening + t.Deposited - t.Paid - t.Fees - t.WrittenOff
}

// Outnumbered reports whether the signer hears fewer than a quorum. It may still be ready, for a moment or
// by way of its peers.
func (s status) Outnumbered() bool {
	return s.Signer != nil && len(s.Peers) > 0 && s.Connected() < s.Signer.Charter().Quorum()
}

// Reasons says in words what is amiss.
func (s status) Reasons() (reasons []string) {
	if s.Detail != "" {
		reasons = append(reasons, s.Detail)
	}
	if s.Outnumbered() && s.Phase != string(replica.NoQuorum) {
		reasons = append(reasons, fmt.Sprintf("this signer hears only %d members, itself included, and a quorum is %d", s.Connected(), s.Signer.Charter().Quorum()))
	}
	if s.Signer != nil && s.Signer.Committee().Shortfall() != "" {
		reasons = append(reasons, s.Signer.Committee().Shortfall())
	}
	if s.WalletWarning != "" {
		reasons = append(reasons, s.WalletWarning)
	}
	if s.DiskWarning != "" {
		reasons = append(reasons, s.DiskWarning)
	}
	if s.SigningAlarm != "" {
		reasons = append(reasons, "signing alarm: "+s.SigningAlarm)
	}
	for _, stall := range s.Stalls {
		if stall.Reason != s.Detail {
			reasons = append(reasons, stall.Reason)
		}
	}
	for _, lack := range s.Lacks {
		reason := fmt.Sprintf("in treasury %d, %s", lack.Lowest, lack.Reason)
		if lack.Count > 1 {
			reason += fmt.Sprintf("; %s stalls %s more", lack.Cause, count(lack.Count-1))
		}
		reasons = append(reasons, reason)
	}
	for _, p := range s.Peers {
		if len(p.Neglects) > 0 {
			reasons = append(reasons, p.Name+" is connected, and is not doing its part")
		}
	}
	return slices.Compact(reasons)
}

// readiness passes over the groups in which the process has no seat, unless it has none at all. It gives no reasons if it
// is to be terse: they can name transactions.
func readiness(w http.ResponseWriter, all []status, terse bool) {
	var waiting []string
	seated := slices.ContainsFunc(all, func(s status) bool { return s.Member != signer.NoSeat })
	for _, s := range all {
		if !s.Ready && (s.Member != signer.NoSeat || !seated) {
			waiting = append(waiting, strings.TrimSuffix(s.Name+": "+s.Phase+": "+s.Detail, ": "))
		}
	}
	if len(waiting) > 0 {
		if terse {
			waiting = []string{"not ready"}
		}
		http.Error(w, strings.Join(waiting, "\n"), http.StatusServiceUnavailable)
		return
	}
	_, _ = fmt.Fprintln(w, "ready")
}
