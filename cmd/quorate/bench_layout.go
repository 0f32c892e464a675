package main

import (
	"slices"
	"time"

	"github.com/spf13/pflag"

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

// load returns the layout, if there is one, and the faults that the flags add.
func (f *layoutFlags) load(set *pflag.FlagSet) (l *layout.Layout, faults []workload.Fault, err error) {
	switch {
	case f.name == "" && f.dead+f.drop != "":
		return nil, nil, usageError("--dead and --drop need --layout")
	case f.drop == "" && slices.ContainsFunc([]string{"drop-at", "return-at"}, set.Changed):
		return nil, nil, usageError("--drop-at and --return-at need --drop")
	case f.dropAt < 0 || set.Changed("return-at") && f.returnAt <= f.dropAt:
		return nil, nil, usageError("--drop-at cannot be negative, and --return-at must come after it")
	case f.name == "":
		return nil, nil, nil
	}
	if l, err = layout.Load(f.name); err != nil {
		return nil, nil, exitError{err, exitUsage}
	}
	add := func(site string, at time.Duration, action workload.Action) {
		if site != "" && err == nil {
			fault := workload.Fault{At: at, Action: action}
			fault.Signers, err = l.Signers(site)
			faults = append(faults, fault)
		}
	}
	add(f.dead, 0, workload.Kill)
	add(f.drop, f.dropAt, workload.Pause)
	if f.returnAt > 0 {
		add(f.drop, f.returnAt, workload.Kill)
		add(f.drop, f.returnAt, workload.Restart)
	}
	if err != nil {
		return nil, nil, exitError{err, exitUsage}
	}
	return l, faults, nil
}
