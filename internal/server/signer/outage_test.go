package signer

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestOnlyAnUnusualWaitIsAnOutage(t *testing.T) {
	for _, pace := range []time.Duration{5 * time.Millisecond, 400 * time.Millisecond} {
		now, o := time.Now(), outages{latest: new(atomic.Pointer[Outage])}
		isOutage := func(wait time.Duration) bool {
			now = now.Add(wait)
			o.round(now)
			got := o.latest.Swap(nil)
			return got != nil && *got == Outage{now.Add(-wait), now}
		}
		if isOutage(time.Hour) {
			t.Error("an idle hour is an outage")
		}
		o.begin(now)
		for range 20 {
			isOutage(pace)
		}
		if isOutage(2 * pace) {
			t.Errorf("a slow round among ones of %v is an outage", pace)
		}
		if !isOutage(max(800*time.Millisecond, 10*pace)) {
			t.Errorf("a standstill among rounds of %v is no outage", pace)
		}
	}
}

func TestAnAnswerEndsAnOutageBeforeTheNextRound(t *testing.T) {
	began, o := time.Now(), outages{latest: new(atomic.Pointer[Outage])}
	o.begin(began)
	o.begin(began)
	o.end(began.Add(500*time.Millisecond), false)
	o.end(began.Add(time.Second), true)
	if got := o.latest.Load(); got == nil || *got != (Outage{began, began.Add(time.Second)}) {
		t.Errorf("the outage is %v", got)
	}
}
