package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"quorate/internal/core/plan"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
)

// confirmAndLosePower has a busy group in two regions tell a client of a confirmation, and at once lose power.
// It returns the position of that entry.
func confirmAndLosePower(t *testing.T, notices bool) (*calm, *version, uint64) {
	c := newRegions(t)
	c.ledger.interval = time.Hour
	c.trickle(time.Second)
	c.play(2 * time.Second)
	v := c.clients.requests[0].versions[0]
	c.setScript(func(_ *node, _ int, m replica.Message) replica.Message {
		if _, notice := m.(replica.Notice); notice != notices {
			return nil
		}
		return m
	})
	for _, n := range c.nodes[:5] { // each makes a block, and with notices can make no other
		c.readBalance(n)
	}
	c.play(farHop)
	c.ledger.mine()
	for end := c.now + time.Second; v.status != request.Confirmed && c.now < end; {
		c.play(time.Millisecond)
	}
	if v.status != request.Confirmed {
		t.Fatalf("the payment is %v (%v)", v.status, c.Err)
	}
	for _, n := range c.nodes[:5] {
		n.kill()
		n.disk.Crash(loseAll{})
	}
	c.setScript(nil)
	return c, v, uint64(len(c.ledger.feed))
}

// The ledger comes back from the same power loss without its last entry.
func TestAGroupHaltsOnALedgerThatLostAnEntryWhichClientsWereToldOf(t *testing.T) {
	for _, notices := range []bool{false, true} {
		t.Run(fmt.Sprint("notices ", notices), func(t *testing.T) {
			c, v, position := confirmAndLosePower(t, notices)
			c.check.restored = true
			c.ledger.rewind(int(position) - 1)
			c.bringUp(0, 1, 2, 3, 4)
			c.play(haltLimit)
			var told error
			c.nodes[0].call(func(p *process, now time.Time) {
				p.replica.Lookup(now, request.Refs(v.requester, v.id), func(_ []request.Record, err error) { told = err })
			})
			c.play(6 * time.Second)
			if refusal, _ := errors.AsType[*request.Error](told); refusal == nil || refusal.Code != request.CodeHalted {
				t.Errorf("a client is told %v:\n%s", told, c.describe())
			}
		})
	}
}

// The API calls a stream's start a mistake of the client only if it is beyond the position in such a read.
func TestAReadShowsNoPositionBeforeOneThatAStreamHasShown(t *testing.T) {
	for _, notices := range []bool{false, true} {
		t.Run(fmt.Sprint("notices ", notices), func(t *testing.T) {
			c, _, position := confirmAndLosePower(t, notices)
			c.ledger.outages++
			c.ledger.restart(false)
			c.bringUp(0, 1, 2, 3, 4)
			c.play(5 * time.Second)
			var shown uint64
			answered := false
			c.nodes[0].call(func(p *process, now time.Time) {
				p.replica.ReadStatuses(now, func(t *plan.View) error {
					shown = t.Position()
					return nil
				}, func(err error) {
					answered = true
					if err == nil && shown < position {
						t.Errorf("the position is %d, after a stream showed %d", shown, position)
					}
				})
			})
			c.play(6 * time.Second)
			if !answered {
				t.Error("the read never ended")
			}
		})
	}
}
