// Command overload measures a group that is offered more than it can pay. docs/performance.md has its figures.
//
//	go run ./scripts/cases/overload deadlines
//
// The cases are deadlines, storm, groups and file. It needs nine cores, and the program taskset.
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"quorate/client"
	"quorate/internal/base/sleep"
	"quorate/internal/identity/directory"
	"quorate/internal/lab/local"
	"quorate/scripts/cases/internal/rig"
)

const (
	ledgerDelay = time.Second
	patience    = 2 * time.Minute // for what is left after a case
)

var (
	binary   = flag.String("quorate", "bin/quorate", "the `program` to measure")
	cores    = flag.Int("cores", 2, "how many cores the seven signers share")
	duration = flag.Duration("duration", 15*time.Second, "how long an overload lasts, or a storm at most")
	deadline = flag.Duration("deadline", 5*time.Second, "deadlines: each withdrawal's")
	times    = flag.Int("times", 2, "deadlines: the load, as a multiple of the capacity")
	callers  = flag.Int("callers", 10_000, "storm: how many")
	groups   = flag.Int("groups", 40, "groups: how many share the processes")
	rate     = flag.Int("rate", 20_000, "groups: withdrawals a second for all together")
	rows     = flag.Int("rows", 1_000_000, "file: how many")
)

func main() {
	flag.Parse()
	measure := map[string]func(context.Context, rig.Rig) error{
		"deadlines": deadlines, "storm": storm, "groups": manyGroups, "file": file,
	}[flag.Arg(0)]
	if measure == nil || flag.NArg() > 1 || *cores < 1 {
		log.Fatal("usage: overload [FLAGS] deadlines|storm|groups|file")
	}
	coins := []int{300_000}
	if flag.Arg(0) == "groups" {
		coins = slices.Repeat([]int{10_000}, *groups)
	}
	rig.Main(local.Options{Binary: *binary, LedgerDelay: ledgerDelay}, coins, func(ctx context.Context, r rig.Rig) error {
		if err := r.WaitReady(ctx); err != nil {
			return err
		}
		if err := crowd(ctx, r.Signers()); err != nil {
			return err
		}
		return measure(ctx, r)
	})
}

// crowd moves the signers, which have a core each, onto the first few of those.
func crowd(ctx context.Context, signers []*local.Process) error {
	for i := *cores; i < len(signers); i++ {
		said, err := exec.CommandContext(ctx, "taskset", "--pid", strconv.Itoa(signers[i%*cores].PID())).Output()
		if err != nil {
			return fmt.Errorf("taskset: %w", err)
		}
		mask := strings.TrimSpace(string(said[bytes.LastIndexByte(said, ' '):]))
		move := exec.CommandContext(ctx, "taskset", "--all-tasks", "--pid", mask, strconv.Itoa(signers[i].PID()))
		if out, err := move.CombinedOutput(); err != nil {
			return fmt.Errorf("taskset: %w: %s", err, out)
		}
	}
	return nil
}

// meter reads from the ledger how many withdrawals a treasury has paid.
type meter func(context.Context) (int, error)

func newMeter(r rig.Rig, t *directory.Treasury) meter {
	node, script := r.Ledger(t), t.Charter.Wallet().Script()
	return func(ctx context.Context) (int, error) {
		totals, err := node.Totals(ctx, script)
		return int(totals.Paid / rig.Amount), err
	}
}

// rate waits for a while, and then returns the withdrawals paid in each second of a stretch.
func (m meter) rate(ctx context.Context, after, stretch time.Duration) (int, error) {
	sleep.For(ctx, after)
	before, err := m(ctx)
	if err != nil {
		return 0, err
	}
	began := time.Now()
	sleep.For(ctx, stretch)
	paid, err := m(ctx)
	return int(float64(paid-before) / time.Since(began).Seconds()), err
}

// atMost fails if more were paid than asked for.
func (m meter) atMost(ctx context.Context, asked int) error {
	paid, err := m(ctx)
	if paid > asked {
		return fmt.Errorf("the ledger has paid %d for %d requests", paid, asked)
	}
	return err
}

// audit waits until the group has paid all that it admitted, which must include the ids.
func audit(ctx context.Context, c *client.Client, ids []string) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		b, err := c.Balance(ctx)
		if err != nil {
			return fmt.Errorf("audit: %w", err)
		}
		if b.Waiting+b.InFlight == 0 {
			break
		}
		sleep.For(ctx, 100*time.Millisecond)
	}
	results, err := c.Status(ctx, ids...)
	if i := slices.IndexFunc(results, func(r client.Result) bool { return r.Status != client.Confirmed }); i >= 0 {
		return fmt.Errorf("audit: %s was acknowledged, and is %v", results[i].ID, results[i].Status)
	}
	return err
}
