package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"time"

	"quorate/internal/identity/directory"
	"quorate/internal/lab/bench/faults"
	"quorate/internal/lab/bench/layout"
	"quorate/internal/lab/bench/report"
	"quorate/internal/lab/bench/workload"
	"quorate/internal/lab/local"
)

// warmUp is a layout's first stretch, in which the client opens its connections and finds the dead signers.
const warmUp = 2 * time.Second

type dialer = func(ctx context.Context, network, address string) (net.Conn, error)

// relays puts links through the network. A relay costs time and CPU, so a link gets one only when it must.
type relays struct {
	network *faults.Network
	layout  *layout.Layout
	faulty  bool // the workload has faults of the network
	err     error
}

// route returns what one host dials to reach another at an endpoint.
func (r *relays) route(from, to int, endpoint string) string {
	if r.layout.Link(from, to) == (layout.Link{}) && (!r.faulty || max(from, to) >= workload.Signers) {
		return endpoint
	}
	relay, err := r.network.Route(from, to, endpoint)
	r.err = errors.Join(r.err, err)
	return relay
}

// clientDialer returns the client's way to the signers. A relay accepts at once, and the client judges a
// signer's distance by the time that a connection takes, so the dialer itself waits for that round trip.
func (r *relays) clientDialer(group *directory.Treasury) (dialer, error) {
	if r.layout == nil {
		return nil, nil
	}
	var hosts, via []string
	for i, s := range group.Signers {
		u, err := url.Parse(s.API)
		if err != nil {
			return nil, err
		}
		hosts, via = append(hosts, u.Host), append(via, r.route(layout.Client, i, u.Host))
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		signer := slices.Index(hosts, address)
		if !faults.SleepUntil(ctx, time.Now().Add(2*r.layout.Link(layout.Client, signer).Delay)) {
			return nil, ctx.Err()
		}
		return new(net.Dialer).DialContext(ctx, network, via[signer])
	}, r.err
}

// stage moves the hosts apart, kills the dead, and waits until the rest serve again. That comes last, since creating
// treasuries across continents would take a minute. The signers restart, so that they keep nothing which they measured before.
func (r *run) stage(ctx context.Context, cluster *local.Cluster, links *relays, dead []int) error {
	if links.layout.HasDistance() {
		err := cluster.StopSigners()
		links.network.Stage(links.layout)
		for _, p := range cluster.Signers() {
			err = errors.Join(err, p.Restart())
		}
		if err != nil {
			return err
		}
	} else if dead == nil {
		return nil
	}
	if err := cluster.WaitReady(ctx); err != nil {
		return err
	}
	if err := r.injector.Apply(workload.Fault{Action: workload.Kill, Signers: dead}); err != nil {
		return err
	}
	return r.eachGroup(ctx, func(ctx context.Context, _ int, g *group) error { return r.awaitSigners(ctx, g, dead) })
}

// marks returns the starts of the run's stretches, each with the layout's floor for the signers that are then up.
func (c Cluster) marks(schedule []workload.Fault) (marks []report.Mark) {
	for _, f := range schedule {
		if f.Action != workload.Stall { // too brief for a stretch of its own
			marks = append(marks, report.Mark{At: f.At, After: f.String()})
		}
	}
	if c.Layout == nil {
		return marks
	}
	marks = append(marks, report.Mark{At: warmUp, After: "warm-up"})
	slices.SortStableFunc(marks, func(a, b report.Mark) int { return int(a.At - b.At) })
	first := report.Mark{After: c.Layout.Name}
	if c.Dead != nil {
		first.After += fmt.Sprint(" without ", c.Dead)
	}
	marks = slices.Insert(marks, 0, first)
	for i, m := range marks {
		marks[i].Floor, _ = c.Layout.Floor(append(downAt(schedule, m.At), c.Dead...), c.Backup)
	}
	return marks
}

// downAt returns the signers that are killed or paused at a time.
func downAt(schedule []workload.Fault, at time.Duration) (down []int) {
	for _, f := range schedule {
		if f.At > at {
			break
		}
		switch f.Action {
		case workload.Kill, workload.Stop, workload.Pause:
			down = append(down, f.Signers...)
		case workload.Restart, workload.Resume, workload.Recover:
			down = slices.DeleteFunc(down, func(s int) bool { return slices.Contains(f.Signers, s) })
		}
	}
	return down
}
