package sim

import (
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// Three of the five hosts that run have rebooted with fast clocks, and the window has not passed. No number of rounds changes that.
func TestARequestThatTheClocksLeaveUndecidedCostsFewRounds(t *testing.T) {
	c := newCalm(t, 1, 100, func(c *charter.Charter) { c.Policy.VolumeLimit, c.Policy.VolumeWindow = 80_000, time.Minute })
	c.Seed = 23 // so that each restart is a reboot
	c.pay()
	c.keepDown(5, 6)
	for _, n := range c.nodes[:3] {
		n.setClock(2 * time.Minute)
	}
	c.play(3 * time.Second)
	v := c.newRequest()
	v.amount = 50_000
	var answers []request.Answer
	before := c.report(0).Epoch
	c.nodes[0].call(func(p *process, now time.Time) {
		p.replica.Submit(now, c.signBatch(c.group.Requester, []*version{v}), func(told []request.Answer, _ error) { answers = told })
	})
	c.play(3 * time.Second)
	epochs := c.report(0).Epoch - before
	if len(answers) != 1 || answers[0].Err == nil || answers[0].Err.Code != request.CodeShortOfVolume || epochs > 40 {
		t.Errorf("after %d epochs the answer is %+v (%v)", epochs, answers, c.Err)
	}
}

func TestARequestThatAwaitsTheLedgerLeavesThoseBehindItAnAnswer(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.pay()
	c.stopLedger()
	beyond, covered := c.newRequest(), c.newRequest()
	beyond.amount = 1e14
	var answers []request.Answer
	c.nodes[0].call(func(p *process, now time.Time) {
		p.replica.Submit(now, c.signBatch(c.group.Requester, []*version{beyond, covered}), func(told []request.Answer, _ error) { answers = told })
	})
	c.play(15 * time.Second)
	if len(answers) != 2 || answers[0].Err == nil || answers[0].Err.Code != request.CodeUndecided || answers[1].Err != nil {
		t.Errorf("the answers are %+v (%v)", answers, c.Err)
	}
}
