package room

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const mib, gib = 1 << 20, 1 << 30

var start = time.Unix(1e9, 0)

func TestDefaultsFollowTheDataAndNotTheDisk(t *testing.T) {
	for name, c := range map[string]struct {
		Space
		want Level
	}{
		"a nearly full laptop":   {Space{Size: 512 * gib, Free: gib / 2, Own: 5 * mib}, Ample},
		"an empty, tiny disk":    {Space{Size: 64 * mib, Free: 60 * mib, Own: 4 * mib}, Ample},
		"a full, tiny disk":      {Space{Size: 64 * mib, Free: 10 * mib, Own: 54 * mib}, Full},
		"filled by another":      {Space{Size: 32 * gib, Free: 100 * mib, Own: 5 * mib}, Full},
		"half used":              {Space{Size: 32 * gib, Free: 16 * gib, Own: 16 * gib}, Ample},
		"four fifths used":       {Space{Size: 32 * gib, Free: 6 * gib, Own: 26 * gib}, Low},
		"too little for a merge": {Space{Size: 32 * gib, Free: 3 * gib, Own: 29 * gib}, Full},
	} {
		r := new(judge).read(start, c.Space)
		if r.Level != c.want || (r.Warning() == "") != (c.want == Ample) {
			t.Errorf("%s: level %d, %q", name, r.Level, r.Warning())
		}
	}
}

func TestRoomReturnsOnlyPastAGap(t *testing.T) {
	j := judge{minFree: 100 * mib}
	for i, step := range []struct {
		free int64
		want Level
	}{{110, Low}, {99, Full}, {124, Full}, {125, Low}, {110, Low}, {249, Low}, {250, Ample}, {200, Ample}} {
		if got := j.read(start, Space{Size: gib, Free: step.free * mib}).Level; got != step.want {
			t.Errorf("step %d: level %d", i, got)
		}
	}
}

func TestTheWarningComesAWeekAhead(t *testing.T) {
	const perMinute = mib
	j, now, free := judge{minFree: gib}, start, int64(30*gib)
	until := func(level Level) Reading {
		for ; ; now, free = now.Add(time.Minute), free-perMinute {
			if r := j.read(now, Space{Size: 64 * gib, Free: free}); r.Level >= level {
				return r
			}
		}
	}
	warning, warnedAt := until(Low).Warning(), now
	until(Full)
	if ahead := now.Sub(warnedAt); (ahead-Notice).Abs() > time.Hour || !strings.Contains(warning, "168.0 hours") {
		t.Errorf("%v ahead: %s", ahead, warning)
	}
	free += 4 * gib // which lasts under three days
	addedAt := now
	if until(Low); now.Sub(addedAt) > 2*trendLeast {
		t.Errorf("added space hid the trend for %v", now.Sub(addedAt))
	}
}

func TestARunLeavesHalfOfTheReserveForAStart(t *testing.T) {
	next := func(has, free int64, starting bool) int64 {
		return nextReserve(has*mib, new(judge).read(start, Space{Size: 32 * gib, Free: free * mib, Own: 2 * gib}), starting) / mib
	}
	for name, c := range map[string][2]int64{
		"it is made":                    {next(0, 1000, false), 64},
		"a merely full disk keeps it":   {next(64, 100, true), 64},
		"a run takes what it lacks":     {next(64, 20, false), 52},
		"but no more than half":         {next(40, 0, false), 32},
		"a start takes the rest":        {next(32, 0, true), 0},
		"and doesn't have to return it": {next(0, 32, false), 0},
		"nor while the disk is low":     {next(0, 700, false), 0},
	} {
		if c[0] != c[1] {
			t.Errorf("%s: %d MiB, want %d", name, c[0], c[1])
		}
	}
}

func TestAGaugeCountsLinkedPartsOnce(t *testing.T) {
	root, part := t.TempDir(), t.TempDir()
	if err := adjustReserve(part, new(judge).read(start, Space{Size: 64 * mib, Free: 64 * mib}), false); err != nil {
		t.Fatal(err)
	}
	for name, target := range map[string]string{"blocks": part, "again": part, "loop": root} {
		if err := os.Symlink(target, filepath.Join(root, name)); err != nil {
			t.Fatal(err)
		}
	}
	g := Watch(root, MaxMinFreeMiB*mib, slog.New(slog.DiscardHandler))
	defer g.Close()
	if r := g.Reading(); r.Own/mib != 8 || r.Level != Full || r.Free <= 0 {
		t.Errorf("%+v", r)
	}
}
