package rate

import (
	"testing"
	"time"
)

func TestABurstIsBoundedHoweverLongTheRest(t *testing.T) {
	var l Limiter
	now := time.Unix(1_800_000_000, 0)
	for range 2 {
		burst := 0
		for ; l.Open(now, 6*time.Second); burst++ {
			l.Spend(now, time.Second)
		}
		if burst != 6 {
			t.Errorf("%d went at once, want 6", burst)
		}
		now = now.Add(time.Hour)
	}
}

func TestADebtIsPaidOffBeforeMoreWork(t *testing.T) {
	var l Limiter
	now := time.Unix(1_800_000_000, 0)
	l.Spend(now, time.Minute)
	at := l.OpensAfter(time.Second)
	if at.Sub(now) != 59*time.Second || l.Open(at, time.Second) || !l.Open(at.Add(1), time.Second) {
		t.Errorf("it opens after %v, want just after 59 s", at.Sub(now))
	}
}
