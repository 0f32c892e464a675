package faults

import (
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/lab/bench/workload"
)

const (
	// tolerated is how many signers of a group may be absent, or may run on
	// an old or empty disk that has not yet recovered.
	tolerated = workload.Signers - workload.Threshold

	scheduleStream = 0xfa17
)

// Random returns a seeded schedule of faults that ends, with everything
// repaired, before duration. Faults last about gap, with about gap between.
//
// It stays within the fault model. A schedule cannot know when a signer has
// recovered, so the same two signers suffer all the old and empty disks.
// Any other fault may hit any signers, and may cost the quorum for a while.
func Random(seed uint64, duration, gap time.Duration) []workload.Fault {
	r := rand.New(rand.NewPCG(seed, scheduleStream))
	fragile := r.Perm(workload.Signers)[:tolerated]
	about := func() time.Duration {
		return (gap/2 + time.Duration(r.Int64N(int64(gap)))).Truncate(time.Millisecond) + time.Millisecond
	}
	var schedule []workload.Fault
	add := func(at time.Duration, faults ...workload.Fault) {
		for _, f := range faults {
			f.At = at
			schedule = append(schedule, f)
		}
	}
	for now := time.Duration(0); ; {
		start := now + about()
		end := start + about()
		if end >= duration {
			return schedule
		}
		// Half of the time a second fault joins the first.
		first := r.IntN(len(troubles))
		harm, repair := troubles[first](r, fragile)
		add(start, harm...)
		if second := r.IntN(2 * len(troubles)); second < len(troubles) && second != first {
			harm, more := troubles[second](r, fragile)
			add(((start + end) / 2).Truncate(time.Millisecond), harm...)
			repair = append(repair, more...)
		}
		add(end, repair...)
		now = end
	}
}

// steps is faults that happen at one time.
type steps = []workload.Fault

// troubles lists the kinds of trouble. Each draws the harm and its repair.
var troubles = []func(r *rand.Rand, fragile []int) (harm, repair steps){
	func(r *rand.Rand, _ []int) (harm, repair steps) {
		s := victims(r)
		return on(s, workload.Kill), on(s, workload.Restart)
	},
	func(r *rand.Rand, _ []int) (harm, repair steps) {
		s := victims(r)
		return on(s, workload.Pause), on(s, workload.Resume)
	},
	func(r *rand.Rand, fragile []int) (harm, repair steps) {
		s := fragile[r.IntN(tolerated):]
		return on(s, workload.Backup), on(s, workload.Kill, workload.Restore, workload.Restart)
	},
	func(r *rand.Rand, fragile []int) (harm, repair steps) {
		s := fragile[:1+r.IntN(tolerated)]
		return on(s, workload.Kill, workload.Wipe), on(s, workload.Restart)
	},
	func(r *rand.Rand, _ []int) (harm, repair steps) {
		all, split := r.Perm(workload.Signers), 1+r.IntN(workload.Signers/2)
		return steps{{Action: workload.Partition, Sides: [][]int{all[:split], all[split:]}}}, on(nil, workload.Heal)
	},
	func(r *rand.Rand, _ []int) (harm, repair steps) {
		for range 1 + r.IntN(workload.Signers) {
			harm = append(harm, on(r.Perm(workload.Signers)[:2], workload.Cut)...)
		}
		return harm, on(nil, workload.Heal)
	},
	func(r *rand.Rand, _ []int) (harm, repair steps) {
		delay := time.Duration(10+r.IntN(300)) * time.Millisecond
		return steps{{Action: workload.Delay, Signers: victims(r), Delay: delay}}, on(nil, workload.Heal)
	},
	func(r *rand.Rand, _ []int) (harm, repair steps) {
		if r.IntN(2) == 0 {
			return steps{{Action: workload.Pause, Ledger: true}}, steps{{Action: workload.Resume, Ledger: true}}
		}
		return steps{{Action: workload.Kill, Ledger: true}}, steps{{Action: workload.Restart, Ledger: true}}
	},
}

// victims draws signers: usually no more than a group tolerates.
func victims(r *rand.Rand) []int {
	most := tolerated
	if r.IntN(4) == 0 {
		most = workload.Signers
	}
	return slices.Sorted(slices.Values(r.Perm(workload.Signers)[:1+r.IntN(most)]))
}

func on(signers []int, actions ...workload.Action) (faults steps) {
	for _, action := range actions {
		faults = append(faults, workload.Fault{Action: action, Signers: signers})
	}
	return faults
}
