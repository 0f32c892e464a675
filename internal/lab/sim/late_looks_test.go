package sim

import (
	"testing"
	"time"

	"quorate/internal/core/request"
)

// By its first deadline the call has no time left to check the first request with the ledger. The second must not overtake it unchecked.
func TestABatchThatIsOrderedLateInItsCallGetsItsVerdicts(t *testing.T) {
	for _, outage := range []time.Duration{4 * time.Second, 4600 * time.Millisecond} {
		t.Run(outage.String(), func(t *testing.T) {
			c := newCalm(t, 1, 100)
			c.payNew(1)
			c.after(outage, c.cut(func(from, to int) bool { return from > 3 || to > 3 }))
			beyond, covered := c.newRequest(), c.newRequest()
			beyond.amount, covered.amount = 1e14, 50_000
			var answers []request.Answer
			c.nodes[0].call(func(p *process, now time.Time) {
				p.replica.Submit(now, c.signBatch(c.group.Requester, []*version{beyond, covered}), func(told []request.Answer, _ error) { answers = told })
			})
			switch c.play(6 * time.Second); {
			case len(answers) == 2 && answers[1].Err != nil && answers[1].Err.Code == request.CodeUndecided:
				t.Errorf("the funded request is undecided (%v)", c.Err)
			case len(answers) != 2 || answers[0].Status != request.Refused || answers[1].Err != nil || c.Err != nil:
				t.Errorf("the answers are %+v (%v)", answers, c.Err)
			}
		})
	}
}
