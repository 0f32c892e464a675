package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"quorate/internal/ops/fleet"
	"quorate/internal/server/signer"
)

const (
	pollInterval = 20 * time.Millisecond
	probeTimeout = 10 * time.Second
)

// WaitReady returns once every signer, except those ended by Kill, is ready in
// all its groups. It fails as soon as any process has ended by itself.
func (c *Cluster) WaitReady(ctx context.Context) error {
	client := &http.Client{Timeout: probeTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	for _, p := range c.signers {
		if err := c.await(ctx, p, func() error { return probeSigner(client, p) }); err != nil {
			return err
		}
	}
	return nil
}

// probeSigner also looks for each of the process's groups in its metrics: just
// after a SIGHUP, it may call itself ready in the groups that it had before.
// It doesn't wait for a group in which it has no seat.
func probeSigner(client *http.Client, p *Process) error {
	_, unready := get(client, p, "/readyz")
	metrics, err := get(client, p, "/metrics")
	if err != nil {
		return cmp.Or(unready, err)
	}
	for _, name := range p.groups {
		if !slices.ContainsFunc([]string{"ready", signer.Waiting, signer.Retired}, func(phase string) bool {
			return strings.Contains(metrics, fmt.Sprintf(`quorate_phase{group=%q,phase=%q} 1`, name, phase))
		}) {
			return cmp.Or(unready, fmt.Errorf("%s: starting", name))
		}
	}
	return nil
}

// get turns an answer other than 200 into an error with its first line.
func get(client *http.Client, p *Process, path string) (string, error) {
	call, err := http.NewRequest(http.MethodGet, p.admin+path, nil)
	if err != nil {
		return "", err
	}
	call.SetBasicAuth("", p.token)
	answer, err := client.Do(call)
	if err != nil {
		return "", err
	}
	body, err := io.ReadAll(answer.Body)
	if answer.StatusCode != http.StatusOK {
		reason, _, _ := strings.Cut(string(body), "\n")
		err = errors.New(reason)
	}
	return string(body), errors.Join(err, answer.Body.Close())
}

func (c *Cluster) startLedgers(ctx context.Context, plan *fleet.Plan) error {
	for _, p := range c.ledgers {
		if err := p.refresh(); err != nil {
			return err
		}
	}
	for _, h := range hostsOf(plan, fleet.Ledger) {
		err := c.await(ctx, c.processes[h.Name], func() error {
			conn, err := net.DialTimeout("tcp", h.Endpoint(), probeTimeout)
			if err != nil {
				return err
			}
			return conn.Close()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// await polls until probe succeeds or p is killed.
func (c *Cluster) await(ctx context.Context, p *Process, probe func() error) error {
	report := time.NewTicker(5 * time.Second)
	defer report.Stop()
	for {
		for _, other := range c.processes {
			if err := other.Err(); err != nil {
				return err
			}
		}
		reason := probe()
		if reason == nil || p.current().killed.Load() {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (%v): %w", p.name, reason, ctx.Err())
		case <-report.C:
			c.options.Log.Info("not ready yet", "host", p.name, "reason", reason)
		case <-time.After(pollInterval):
		}
	}
}
