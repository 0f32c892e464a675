package cosign

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/order"
)

// link is the one way from all signers to a ledger that checks inputs. Calls share its rate.
type link struct {
	*group
	rate    float64 // inputs a millisecond
	delay   time.Duration
	parents map[uint64]uint64
	open    []*transfer
	carried float64
}

type transfer struct {
	from int
	job  *Job
	left float64
}

func (l *link) advance(t *testing.T) {
	share := l.rate / float64(len(l.open))
	l.open = slices.DeleteFunc(l.open, func(x *transfer) bool {
		moved := min(share, x.left)
		x.left, l.carried = x.left-moved, l.carried+moved
		switch age := l.now.Sub(x.job.started); {
		case age > 10*time.Second:
			l.signers[x.from].Submitted(l.now, x.job, nil)
		case x.left == 0 && age >= l.delay:
			l.signers[x.from].Submitted(l.now, x.job, l.verdicts(t, x.job))
		default:
			return false
		}
		return true
	})
}

func (l *link) verdicts(t *testing.T, job *Job) (results []ledger.Result) {
	for _, item := range job.Items {
		if parent, ok := l.parents[item.Number]; ok && !l.accepted[parent] {
			results = append(results, ledger.Result{Verdict: ledger.MissingInput})
		} else {
			results = append(results, l.submit(t, &Job{Items: []Item{item}})...)
		}
	}
	return results
}

// drain returns how long the ledger takes to get all the templates.
func (l *link) drain(t *testing.T) time.Duration {
	l.carry = func(from int, job *Job) { l.open = append(l.open, &transfer{from, job, float64(job.inputs)}) }
	began := l.now
	for len(l.accepted) < int(l.committed) && l.now.Sub(began) < 2*time.Minute {
		l.run(t, time.Millisecond)
		l.advance(t)
	}
	return l.now.Sub(began)
}

func TestABacklogCrossesASlowLinkAboutOnce(t *testing.T) {
	for _, c := range []struct {
		templates uint64
		rate      float64
		dead      order.Set
	}{{10_000, 1.7, 0}, {40_000, 1.7, 0}, {3000, 0.17, 0}, {10_000, 1.7, 0b101}} {
		l := &link{group: newGroup(c.templates), rate: c.rate, delay: 20 * time.Millisecond}
		l.dead = c.dead
		needs := time.Duration(float64(c.templates)/c.rate) * time.Millisecond
		if took := l.drain(t); took > 3*needs/2+10*time.Second {
			t.Errorf("%+v: %v for what needs %v; the link carried %.0f", c, took, needs, l.carried)
		}
	}
}

func TestAFastLinkIsFilledThoughItIsLong(t *testing.T) {
	l := &link{group: newGroup(100_000), rate: 1000, delay: 400 * time.Millisecond}
	if took := l.drain(t); took > 5*time.Second {
		t.Errorf("it took %v", took)
	}
}

func TestAFarLedgerGetsTheBatchesOfCollectorsThatSendNone(t *testing.T) {
	for _, delay := range []time.Duration{1100 * time.Millisecond, 2500 * time.Millisecond} {
		l := &link{group: newGroup(5000), rate: 1000, delay: delay}
		l.dead = 0b101
		if took := l.drain(t); took > 5*delay+3*time.Second {
			t.Errorf("with calls of %v it took %v", delay, took)
		}
	}
}

// As after the ledger has lost its mempool: each template spends the last one's change, and is another owner's.
func TestAChainAcrossQueuesReturnsInAFewCalls(t *testing.T) {
	const length = 600
	l := &link{group: newGroup(0), rate: 1000, delay: 100 * time.Millisecond, parents: map[uint64]uint64{}}
	l.owners, l.committed = map[uint64]string{}, length
	chain := []*bitcoin.Template{{Inputs: make([]bitcoin.Coin, 1)}}
	for n := uint64(1); n < length; n++ {
		chain = append(chain, &bitcoin.Template{Inputs: []bitcoin.Coin{{Outpoint: bitcoin.Outpoint{TxID: chain[n-1].ID()}}}})
		l.parents[n], l.owners[n] = n-1, string(rune('a'+n%3))
	}
	l.ids = map[uint64]bitcoin.TxID{}
	for n := uint64(0); n < length; n += 2 { // the cosigner must hash the others
		l.ids[n] = chain[n].ID()
	}
	for _, c := range l.signers {
		c.Plan(l.now, func(yield func(uint64, *bitcoin.Template) bool) {
			for n, template := range chain {
				yield(uint64(n), template)
			}
		})
	}
	if took := l.drain(t); took > 2*time.Second {
		t.Errorf("it took %v", took)
	}
}

// A distant group's epochs are large, and the link is idle between them.
func TestEachEpochOfADistantGroupGoesToTheLedgerAtOnce(t *testing.T) {
	const epoch, delay = 16 * firstUnderWay, 70 * time.Millisecond
	l := &link{group: newGroup(6 * epoch), rate: 1000, delay: delay}
	var took time.Duration
	for l.committed = 0; l.committed < 6*epoch; l.run(t, 50*time.Millisecond) {
		l.committed += epoch
		took = l.drain(t)
	}
	if took > 3*delay/2 {
		t.Errorf("the last took %v", took)
	}
}
