package layout

import (
	"slices"
	"time"

	"quorate/internal/lab/bench/workload"
)

// work is about what the processors spend on a request in series, at 2,000 a second with a core for each signer.
const work = 7 * time.Millisecond

// Floor returns the least wait for `confirmed` while some signers are down, or false if the rest are no quorum.
//
// It is what the promises need if every message leaves as soon as it may. The request goes to the best signer. Three
// messages order it, one carries the signatures to the signer that submits, and one attests the ledger's entry. Each of
// those but the first waits for a quorum. One durable write comes before the signatures, and one before the
// attestation. With a backup, each of those takes a sync there too.
func (l *Layout) Floor(down []int, backup bool) (time.Duration, bool) {
	var up []int
	for s := range workload.Signers {
		if !slices.Contains(down, s) {
			up = append(up, s)
		}
	}
	if len(up) < workload.Threshold {
		return 0, false
	}
	var submitted []time.Duration
	for _, first := range up {
		proposed := l.spread(up, first, l.links[Client][first].Delay)
		ordered := l.gather(up, l.gather(up, proposed))
		submitted = append(submitted, l.reach(up, l.gather(up, ordered), Ledger))
	}
	attested := l.gather(up, l.spread(up, Ledger, slices.Min(submitted)))
	write := l.Sync
	if backup {
		write += l.BackupSync
	}
	return l.reach(up, attested, Client) + 2*write + work, true
}

// spread returns when each signer hears what a host sends at a time.
func (l *Layout) spread(up []int, from int, at time.Duration) (heard []time.Duration) {
	for _, s := range up {
		heard = append(heard, at+l.links[from][s].Delay)
	}
	return heard
}

// gather returns when each signer has heard a quorum, given when each sends.
func (l *Layout) gather(up []int, sent []time.Duration) (heard []time.Duration) {
	for _, s := range up {
		heard = append(heard, l.arrivals(up, sent, s)[workload.Threshold-1])
	}
	return heard
}

// reach returns when a host first hears any signer.
func (l *Layout) reach(up []int, sent []time.Duration, to int) time.Duration {
	return l.arrivals(up, sent, to)[0]
}

func (l *Layout) arrivals(up []int, sent []time.Duration, to int) (times []time.Duration) {
	for i, s := range up {
		times = append(times, sent[i]+l.links[s][to].Delay)
	}
	slices.Sort(times)
	return times
}
