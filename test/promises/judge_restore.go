package main

import (
	"fmt"
	"slices"
	"time"
)

// A restoreLog is what the judge keeps of the calls after the ledger went back to an old copy.
type restoreLog struct {
	began  *entry
	halted map[int]time.Duration // by signer: when it first said so
	calls  int
}

func (l restoreLog) String() string {
	if l.began == nil {
		return ""
	}
	var slowest time.Duration
	for _, at := range l.halted {
		slowest = max(slowest, at-l.began.Call)
	}
	return fmt.Sprintf("; %d signers halted within %.2fs of a restored ledger, over %d calls", len(l.halted), slowest.Seconds(), l.calls)
}

// addRestore takes the restore, and then each signer's answers in order. A signer that was running
// can't know of the restore until it reaches the ledger, so it has until it first says "halted".
// One that started afterwards has no such excuse.
func (j *judge) addRestore(e *entry) {
	l := &j.restore
	if e.Kind == kindRestore {
		l.began, l.halted = e, map[int]time.Duration{}
		return
	}
	if l.began == nil {
		j.violate(incomplete, "a call about undone payments precedes the restore")
		return
	}
	l.calls++
	_, halted := l.halted[e.Signer]
	for _, res := range e.Results {
		n, _ := j.Tag.number(res.ID)
		if res.Status == confirmed.String() && slices.Contains(l.began.Items, item{N: n}) && (halted || l.began.Restarted) {
			j.violate(undoneConfirmed, "signer %d calls %s confirmed in a call begun at %v, after the restore at %v (halted before: %v)", e.Signer, res.ID, e.Call, l.began.Call, halted)
			break
		}
	}
	if !halted && e.Error != nil && e.Error.Code == "halted" {
		l.halted[e.Signer] = e.Return
	}
}

func (j *judge) checkRestore() {
	for signer := range j.Members {
		at, halted := j.restore.halted[signer]
		if began := j.restore.began; began != nil && (!halted || at-began.Call > j.within) {
			j.violate(undoneConfirmed, "signer %d did not say that it halted within %v of the restore at %v", signer, j.within, began.Call)
		}
	}
}
