package order

import (
	"testing"
	"time"
)

func TestOnlyAnOutageResetsTheLinger(t *testing.T) {
	for gap, want := range map[time.Duration]time.Duration{maxLinger + time.Second: maxLinger, 3 * maxLinger: 100 * time.Millisecond} {
		g, keys := testGroup(7, 5, 64)
		o := New(g, 0, keys[0], Genesis())
		o.SetPace(100 * time.Millisecond)
		o.top = 3 * usualLag
		o.round(o.top).quorumAt = start
		row := o.round(o.top + 1)
		row.authors = Everyone(5)
		o.pacer.noteArrival(start.Add(gap), &vertex{Block: &Block{Ref: Ref{Round: o.top + 1, Author: 4}}}, row)
		o.noteAuthors(start.Add(gap), o.top+1)
		if got := o.pacer.linger(); got != want {
			t.Errorf("after a round of %v a stuck order lingers %v, not %v", gap, got, want)
		}
	}
}

func TestNobodyLingersForABlockThatCannotCount(t *testing.T) {
	for name, c := range map[string]struct{ goneOn, want Set }{
		"nobody has gone on":           {0, Set(0).With(5).With(6)},
		"one has skipped the round":    {Set(0).With(5), Set(0).With(6)},
		"five could still support one": {Set(0).With(1).With(2), Set(0).With(5).With(6)},
		"only four could":              {Set(0).With(1).With(2).With(3), 0},
	} {
		g, keys := testGroup(7, 5, 64)
		o := New(g, 0, keys[0], Genesis())
		o.top, o.round(1).authors, o.round(2).authors = 1, Everyone(5), c.goneOn
		if got := o.pacer.awaited(); got != c.want {
			t.Errorf("%s: the signer awaits %07b, not %07b", name, got, c.want)
		}
	}
}
