package cosign

import (
	"reflect"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
	"quorate/internal/core/order"
)

// group is seven cosigners with an instant network. A signature is its signer's number plus one.
type group struct {
	signers   []*Cosigner
	now       time.Time
	committed uint64
	dead      order.Set
	forgers   order.Set
	accepted  map[uint64]bool

	owners    map[uint64]string        // of the templates that are not the flood's
	ids       map[uint64]bitcoin.TxID  // of the templates whose ids the plan has
	rejection string                   // the ledger's answer to every transaction, unless empty
	carry     func(from int, job *Job) // takes calls to the ledger, unless nil; then they take no time
	oversized bool                     // it rejects a forged signature for its length, before checking it
}

func newGroup(templates uint64) *group {
	g := &group{now: time.Unix(1_800_000_000, 0), committed: templates, accepted: map[uint64]bool{}}
	for self := range 7 {
		c := New(Config{
			Self: self, Size: 7, Threshold: 5, Liars: 2, Workers: 1,
			Owner: func(n uint64) (string, int) { return g.owners[n], 1 }, WasSubmitted: func(uint64) bool { return false },
			TxID: func(n uint64) (bitcoin.TxID, bool) { id, known := g.ids[n]; return id, known },
		}, NewRoster(7))
		c.Plan(g.now, func(yield func(uint64, *bitcoin.Template) bool) {
			for n := range templates {
				yield(n, &bitcoin.Template{Inputs: make([]bitcoin.Coin, 1)})
			}
		})
		g.signers = append(g.signers, c)
	}
	return g
}

func (g *group) run(t *testing.T, d time.Duration) {
	t.Helper()
	for end := g.now.Add(d); g.now.Before(end); g.now = g.now.Add(time.Millisecond) {
		for self := range (order.Everyone(7) &^ g.dead).All() {
			g.step(t, self)
		}
	}
}

func (g *group) step(t *testing.T, self int) {
	c := g.signers[self]
	out, _ := c.Advance(g.now, g.committed, time.Millisecond)
	for _, job := range out.Sign {
		signature := bitcoin.Signature{byte(self + 1)}
		if g.forgers.Has(self) {
			signature[0] = 0
		}
		var signatures []Signatures
		for _, item := range job.Items {
			if item.Number >= g.committed {
				t.Fatalf("signer %d signs uncommitted template %d", self, item.Number)
			}
			signatures = append(signatures, Signatures{signature})
		}
		c.Signed(g.now, job, signatures)
	}
	for _, p := range out.Send {
		g.signers[p.Peer].Receive(g.now, self, p.Shares)
	}
	for _, job := range out.Submit {
		if g.carry != nil {
			g.carry(self, job)
		} else {
			c.Submitted(g.now, job, g.submit(t, job))
		}
	}
	for _, job := range out.Check {
		var bad []order.Set
		for _, item := range job.Items {
			bad = append(bad, forged(item))
		}
		c.Checked(g.now, job, bad)
	}
}

func forged(item Item) (bad order.Set) {
	for signer, s := range item.Signatures {
		if s != nil && s[0][0] != byte(signer+1) {
			bad = bad.With(signer)
		}
	}
	return bad
}

func (g *group) submit(t *testing.T, job *Job) []ledger.Result {
	results := make([]ledger.Result, len(job.Items))
	for i, item := range job.Items {
		count := 0
		for _, s := range item.Signatures {
			count += len(s)
		}
		if count != 5 {
			t.Fatalf("template %d is submitted with %d signatures", item.Number, count)
		}
		if g.rejection != "" || g.oversized && forged(item) != 0 {
			results[i] = ledger.Result{Verdict: ledger.Rejected, Reason: g.rejection}
			continue
		}
		if forged(item) != 0 {
			results[i].Verdict = ledger.BadSignature
			continue
		}
		g.accepted[item.Number] = true
		for _, c := range g.signers {
			c.Seen(item.Number)
		}
	}
	return results
}

func (g *group) signatures() (total uint64) {
	for _, c := range g.signers {
		total += c.Signatures
	}
	return total
}

func TestUnderLoadOnlyFiveSignAndAllShareTheWork(t *testing.T) {
	const templates = 20_000
	g := newGroup(templates)
	g.run(t, time.Second)
	if len(g.accepted) != templates || g.signatures() != 5*templates {
		t.Fatalf("%d accepted, with %d signatures", len(g.accepted), g.signatures())
	}
	for self, c := range g.signers {
		if c.Signatures < templates/2 || c.Unsettled() != 0 || c.inWindow != 0 {
			t.Errorf("signer %d: %+v, %d unsettled, %d in the window", self, c.Stats, c.Unsettled(), c.inWindow)
		}
	}
}

func TestALighterEpochHasMoreSpareSigners(t *testing.T) {
	for templates, signers := range map[uint64]uint64{1: 7, tinyInputs: 7, tinyInputs + 1: 6, lightInputs: 6, lightInputs + 1: 5} {
		var signatures uint64
		for _, c := range newGroup(templates).signers {
			out, _ := c.Advance(time.Unix(1_800_000_000, 0), templates, time.Millisecond)
			for _, job := range out.Sign {
				signatures += uint64(len(job.Items))
			}
		}
		if signatures != signers*templates {
			t.Errorf("%d templates get %d signatures, want %d each", templates, signatures, signers)
		}
	}
}

func TestOnlyCommittedTemplatesAreSigned(t *testing.T) {
	g := newGroup(300)
	for _, g.committed = range []uint64{0, 70, 129, 300} {
		if g.run(t, time.Second); len(g.accepted) != int(g.committed) {
			t.Fatalf("%d accepted of %d committed", len(g.accepted), g.committed)
		}
	}
}

func TestAnyTwoSilentOrForgingSignersCostOnlyTime(t *testing.T) {
	for a := range 7 {
		for b := range a {
			for _, forging := range []order.Set{0, 1 << a, 1<<a | 1<<b} {
				g := newGroup(600)
				g.forgers, g.dead = forging, (1<<a|1<<b)&^forging
				if g.run(t, 2*time.Second); len(g.accepted) != 600 {
					t.Errorf("dead %07b, forging %07b: %d of 600 accepted", g.dead, g.forgers, len(g.accepted))
				}
			}
		}
	}
}

func TestFourSignersSubmitNothing(t *testing.T) {
	g := newGroup(10)
	g.dead = order.Everyone(3)
	if g.run(t, 10*time.Second); len(g.accepted) != 0 {
		t.Fatalf("%d accepted", len(g.accepted))
	}
	g.dead = order.Everyone(2)
	if g.run(t, 2*maxPatience); len(g.accepted) != 10 {
		t.Fatalf("%d accepted once a fifth is back", len(g.accepted))
	}
}

func FuzzShares(f *testing.F) {
	f.Add(AppendShares(nil, []Share{{9, Signatures{{1}, {2}}}, {3, Signatures{{3}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := codec.NewReader(data)
		if shares := ReadShares(r); r.Close() == nil {
			// Empty shares take less room than the reader allows for, and no signer sends them.
			again := ReadShares(codec.NewReader(append(AppendShares(nil, shares), make([]byte, len(data))...)))
			if !reflect.DeepEqual(again, shares) {
				t.Fatalf("%v became %v", shares, again)
			}
		}
	})
}

func TestAFailingCollectorSoonStopsCostingTimeouts(t *testing.T) {
	g := newGroup(0)
	g.dead = NewRoster(7).pick(0, 5, order.Everyone(7)).first(1) // the order doesn't show it as absent
	for n := range uint64(20) {
		for _, c := range g.signers {
			c.Plan(g.now, func(yield func(uint64, *bitcoin.Template) bool) {
				yield(n, &bitcoin.Template{Inputs: make([]bitcoin.Coin, 1)})
			})
		}
		g.committed++
		g.run(t, 100*time.Millisecond)
	}
	for self, c := range g.signers {
		if len(g.accepted) != 20 || c.Widened > maxStrikes {
			t.Errorf("%d accepted; signer %d sat out %d timeouts", len(g.accepted), self, c.Widened)
		}
	}
}

// After an outage of the ledger there is a long queue, and signers may disagree about its signing sets.
func TestNoFirstTimeoutIsLongerThanTheLaterOnes(t *testing.T) {
	g := newGroup(6000)
	c := g.signers[0]
	c.inputTime = maxInputTime
	c.Advance(g.now, g.committed, time.Millisecond)
	if wait := c.open[len(c.open)-1].deadline.Sub(g.now); wait > maxPatience {
		t.Errorf("the last batch times out after %v", wait)
	}
}
