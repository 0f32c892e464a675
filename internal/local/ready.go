package local

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"quorate/internal/fleet"
)

const (
	pollInterval = 20 * time.Millisecond
	probeTimeout = 2 * time.Second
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

func probeSigner(client *http.Client, p *Process) error {
	answer, err := client.Get(p.admin + "/readyz")
	if err != nil {
		return err
	}
	reason, err := io.ReadAll(io.LimitReader(answer.Body, 1024))
	if answer.StatusCode != http.StatusOK {
		err = errors.New(strings.TrimSpace(string(reason)))
	}
	return errors.Join(err, answer.Body.Close())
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
