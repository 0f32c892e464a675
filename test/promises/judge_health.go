package main

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"
)

// A healthLog is what the judge keeps of the signers' health, once they all run the present program.
type healthLog struct {
	answers  []entry
	blames   []time.Duration // until an idler was named
	repairs  int
	slowest  time.Duration // from a repair until all were well
	recovery time.Duration // from a repair in a timeline until all were ready
	stalest  time.Duration // how long ago the group had passed a ready signer's epoch
}

func (l healthLog) String() string {
	text := fmt.Sprintf("%d answers; ready at most %.2fs behind; all well within %.2fs of %d repairs; idlers named in %v",
		len(l.answers), l.stalest.Seconds(), l.slowest.Seconds(), l.repairs, l.blames)
	if l.recovery > 0 {
		text += fmt.Sprintf("; all ready within %.2fs", l.recovery.Seconds())
	}
	return text
}

func (j *judge) addHealth(e *entry) {
	l := &j.health
	switch took := e.Return - e.Call; {
	case e.Kind == kindWell:
		l.repairs, l.slowest = l.repairs+1, max(l.slowest, took)
		if took > j.within {
			j.violate(falseAlarm, "all was mended and all were ready by %v, and %v later %s", e.Call, took, e.Note)
		}
	case e.Kind == kindBlame:
		l.blames = append(l.blames, took.Round(10*time.Millisecond))
		if took > j.within {
			j.violate(unblamed, "signer %d did not do its part from %v, and went unnamed for %v", e.Signer, e.Call, took)
		}
	case e.Call >= j.currentFrom:
		l.answers = append(l.answers, *e)
		if h := e.Health; h.SigningAlarm != "" || h.Ready && e.Signer < j.VectorSigners && !h.VectorSigning {
			j.violate(wrongSigning, "signer %d at %v: vector signing %v, alarm %q", e.Signer, e.Call, h.VectorSigning, h.SigningAlarm)
		}
	}
}

// checkHealth checks that no signer was ready without a quorum, or long after the group had left it behind.
func (j *judge) checkHealth() {
	l := &j.health
	slices.SortFunc(l.answers, func(a, b entry) int { return cmp.Compare(a.Return, b.Return) })
	front := make([]uint64, len(l.answers)) // the highest epoch shown up to each answer
	for i, e := range l.answers {
		front[i] = max(e.Health.Epoch, front[max(i-1, 0)])
		if !e.Health.Ready {
			continue
		}
		if j.noQuorum.cover(window{e.Call, e.Return}) {
			j.violate(falseReady, "signer %d is ready to a call begun at %v, with no quorum", e.Signer, e.Call)
		}
		// A signer may rest a few epochs short of the others when the group stops.
		if passed := sort.Search(i, func(k int) bool { return front[k] > e.Health.Epoch+restingGap }); passed < i {
			behind := e.Call - l.answers[passed].Return
			l.stalest = max(l.stalest, behind)
			if behind > j.noticeWithin {
				j.violate(falseReady, "signer %d is ready at %v with epoch %d; the group passed that %v before, and is at %d", e.Signer, e.Call, e.Health.Epoch, behind, front[i])
			}
		}
	}
}

// restingGap is how many epochs a signer may lack without being behind.
const restingGap = 16
