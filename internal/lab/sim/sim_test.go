package sim

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	seedRange   = flag.String("seeds", "", "run the seeds FROM:TO (TO is left out), or one seed, in place of the fixed set")
	trace       = flag.Bool("show", false, "print what happens; use it with one seed")
	maxFailures = flag.Int("failures", 10, "stop after this many seeds have failed")
)

// quickSeeds is how many seeds, from 0 on, every run of the tests plays.
const quickSeeds = 40

// rare are further seeds that catch bugs of experiments/planted. Any change to the messages changes what
// a seed plays, so that folder's script, not this list, is what shows that the checks still bite.
var rare = []uint64{41, 45, 54, 105, 203, 219, 507, firstBacked + 10, firstBacked + 19, firstMany + 1, firstMany + 5, firstManyBacked + 5, firstAged + 3, firstAgedBacked + 5,
	4_000_000, 4_000_001, 4_000_003, 4_700_392, 4_900_000, 4_900_001, firstMany + 4_000_002, firstClosing + 4_000_005, firstWide, firstWide + 1, firstMined + firstWide,
	firstMined + 900_000, 975_000, 975_001, firstManyClosing + 975_000,
	firstBehind + 1, firstMany + firstBehind + 1,
	firstLoans, firstLoans + 1, firstLoans + 2, firstLoans + 4, firstMany + firstLoans + 1, firstAged + firstLoans,
	firstReplacing, firstReplacing + 3, firstReplacing + 500_001, firstBacked + firstReplacing + 1, firstMined + firstReplacing + 93,
	firstRekeying + 1, firstRekeying + 8, firstMany + firstRekeying + 2, firstMined + firstRekeying + 3,
	firstRekeying + 182, firstRekeying + 975_101, firstMany + firstRekeying + 101, firstMined + firstRekeying + 101, firstGrowingLate + 2, firstGrowingLate + 22, firstGrowingLate + 103,
	firstEnding + lendingFrom, firstManyBacked + firstEnding + lendingFrom,
	firstEnding, firstEnding + 3, firstEnding + 6, firstEnding + 9, firstBacked + firstEnding + 111, firstManyBacked + firstEnding + 116, firstUpgraded + firstEnding + 1,
	firstRolling, firstRolling + 1, firstRolling + 11, firstRolling + 19, firstRolling + 975_001, firstRolling + firstMany + 3, firstRolling + firstMined + 1}

func chosenSeeds(t *testing.T) (seeds []uint64) {
	from, to := uint64(0), uint64(quickSeeds)
	if *seedRange == "" {
		seeds = slices.Clone(rare)
	} else if n, _ := fmt.Sscanf(*seedRange, "%d:%d", &from, &to); n == 1 {
		to = from + 1
	} else if n == 0 {
		t.Fatalf("-seeds %q is neither a number nor FROM:TO", *seedRange)
	}
	for seed := from; seed < to; seed++ {
		seeds = append(seeds, seed)
	}
	return seeds
}

func TestSeeds(t *testing.T) {
	var out io.Writer
	if *trace {
		out = os.Stdout
	}
	seeds := chosenSeeds(t)
	results := make([]Result, len(seeds))
	var next, failures atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := int(next.Add(1) - 1); i < len(seeds) && int(failures.Load()) < *maxFailures; i = int(next.Add(1) - 1) {
				if results[i] = Run(seeds[i], out); results[i].Err != nil {
					failures.Add(1)
					t.Errorf("seed %d: %v", seeds[i], results[i].Err)
				}
			}
		})
	}
	workers.Wait()
	t.Log(summary(slices.DeleteFunc(results, func(r Result) bool { return r.Reached == nil })))
}

// summary is a table of how often each path was reached.
func summary(results []Result) string {
	times, seeds := map[string]int{}, map[string]int{}
	for _, r := range results {
		for path, n := range r.Reached {
			times[path], seeds[path] = times[path]+n, seeds[path]+min(n, 1)
		}
	}
	var b strings.Builder
	fmt.Fprintf(&b, "%d seeds\n| path | times | seeds |\n|---|---|---|\n", len(results))
	for _, path := range slices.Sorted(maps.Keys(times)) {
		fmt.Fprintf(&b, "| %s | %d | %d |\n", path, times[path], seeds[path])
	}
	b.WriteString(spread(results, "all was paid after the faults within", func(r Result) time.Duration { return r.Settled }))
	b.WriteString(spread(results, "a connected quorum always resumed within", func(r Result) time.Duration { return r.Resumed }))
	return b.String()
}

// spread sums up a time that most runs measure.
func spread(results []Result, what string, of func(Result) time.Duration) string {
	results = slices.DeleteFunc(slices.Clone(results), func(r Result) bool { return of(r) == 0 })
	slices.SortFunc(results, func(a, b Result) int { return cmp.Compare(of(a), of(b)) })
	n := len(results)
	if n == 0 {
		return ""
	}
	line := fmt.Sprintf("%s: p50 %v, p99 %v; slowest:", what, of(results[n/2]), of(results[n*99/100]))
	for _, r := range results[max(n-10, 0):] {
		line += fmt.Sprintf(" %v (seed %d)", of(r), r.Seed)
	}
	return line + "\n"
}

func TestSeedReplaysExactly(t *testing.T) {
	digests := map[uint32]bool{}
	for seed := range uint64(4) {
		var story strings.Builder
		first, second := Run(seed, nil), Run(seed, &story)
		if first.Digest != second.Digest || !maps.Equal(first.Reached, second.Reached) {
			t.Errorf("seed %d ran differently the second time", seed)
		}
		if digests[first.Digest] || story.Len() == 0 {
			t.Errorf("seed %d left no trace of its own", seed)
		}
		digests[first.Digest] = true
	}
}
