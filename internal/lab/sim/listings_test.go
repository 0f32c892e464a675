package sim

import (
	"errors"
	"testing"
	"time"

	"quorate/internal/core/access"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
)

func TestAStreamWithOtherListingsEndsThoughNoEventComes(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.pay()
	stale := access.Scope{Treasury: request.All, Key: new(access.Key(c.group.Requester[32:])), Whole: &access.Whole{Digest: new(uint64(1))}}
	var err error
	c.nodes[0].call(func(p *process, now time.Time) {
		var cursor uint64
		for more := true; more; {
			_, cursor, more, _ = p.replica.Events(now, new(replica.EventStream), cursor)
		}
		_, _, _, err = p.replica.Events(now, &replica.EventStream{Scope: stale}, cursor)
	})
	c.play(time.Second)
	if !errors.Is(err, access.ErrOtherListings) {
		t.Errorf("the stream got %v (%v)", err, c.Err)
	}
}
