package signer

import (
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/core/replica"
)

func TestAFloodOfCostlyCallsHoldsUpNeitherTheLoopNorAnotherCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &loop{Signer: new(Signer), share: minShare}
		l.inbox.init(0)
		var served string
		for _, caller := range "aaaaaaaab" {
			l.inbox.calls.post(replica.Caller{Name: string(caller)}, func(*loop, time.Time) {
				served += string(caller)
				time.Sleep(minShare / 2)
			})
		}
		if l.takeCalls(time.Now()); served != "ab" || len(l.inbox.ready) == 0 {
			t.Fatalf("the first turn served %q, and left %d wake-ups", served, len(l.inbox.ready))
		}
		for len(l.inbox.ready) > 0 {
			l.inbox.take(nil)
			l.takeCalls(time.Now())
		}
		if served != "abaaaaaaa" {
			t.Errorf("served %q", served)
		}
	})
}
