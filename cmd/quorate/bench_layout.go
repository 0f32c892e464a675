package main

import (
	"cmp"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"quorate/internal/lab/bench"
	"quorate/internal/lab/bench/layout"
	"quorate/internal/lab/bench/workload"
)

// layoutFlags place the benchmark's hosts, and take some of them away.
type layoutFlags struct {
	name, dead, drop string
	dropAt, returnAt time.Duration
}

func (f *layoutFlags) declare(s *pflag.FlagSet) {
	s.StringVar(&f.name, "layout", "", "stage distances and slow disks: one-site, uniform, four-sites or a layout `file`")
	s.StringVar(&f.dead, "dead", "", "with --layout, the signers of this `site` are dead throughout; 'nearest' is the two nearest to the client")
	s.StringVar(&f.drop, "drop", "", "with --layout, the signers of this `site`, or 'nearest', stop without a word at --drop-at")
	s.DurationVar(&f.dropAt, "drop-at", 6*time.Second, "when they stop")
	s.DurationVar(&f.returnAt, "return-at", 0, "when they start again (default: never)")
}

func (f *layoutFlags) check(set *pflag.FlagSet) error {
	switch {
	case f.name == "" && f.dead+f.drop != "":
		return usageError("--dead and --drop need --layout")
	case f.drop == "" && slices.ContainsFunc([]string{"drop-at", "return-at"}, set.Changed):
		return usageError("--drop-at and --return-at need --drop")
	case f.dropAt < 0 || set.Changed("return-at") && f.returnAt <= f.dropAt:
		return usageError("--drop-at cannot be negative, and --return-at must come after it")
	}
	return nil
}

// apply gives the cluster its layout, if there is one, and the workload the faults of --drop.
func (f *layoutFlags) apply(c *bench.Cluster, w *workload.Workload) (err error) {
	if f.name == "" {
		return nil
	}
	if c.Layout, err = layout.Load(f.name); err == nil && f.dead != "" {
		c.Dead, err = c.Layout.Signers(f.dead)
	}
	if err != nil || f.drop == "" {
		return err
	}
	dropped, err := c.Layout.Signers(f.drop)
	w.Faults = append(w.Faults, workload.Fault{At: f.dropAt, Action: workload.Pause, Signers: dropped})
	if f.returnAt > 0 {
		w.Faults = append(w.Faults, workload.Fault{At: f.returnAt, Action: workload.Kill, Signers: dropped},
			workload.Fault{At: f.returnAt, Action: workload.Restart, Signers: dropped})
	}
	slices.SortStableFunc(w.Faults, func(a, b workload.Fault) int { return cmp.Compare(a.At, b.At) })
	return err
}
