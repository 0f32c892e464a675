package sim

import (
	"errors"
	"testing"
	"time"

	"quorate/internal/core/access"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

func TestAStreamWithOtherListingsEndsThoughNoEventComes(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.pay()
	stale := access.Scope{Treasury: request.All, Key: new(access.Key(c.group.Requester[32:])), Whole: &access.Whole{Digest: new(uint64(1))}}
	var err error
	c.nodes[0].call(func(p *process, _ time.Time) {
		var cursor uint64
		for more := true; more; {
			_, cursor, more, _ = p.replica.Events(cursor, treasury.Filter{}, access.Scope{})
		}
		_, _, _, err = p.replica.Events(cursor, treasury.Filter{}, stale)
	})
	c.play(time.Second)
	if !errors.Is(err, access.ErrOtherListings) {
		t.Errorf("the stream got %v (%v)", err, c.Err)
	}
}
