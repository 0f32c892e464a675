package treasury_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// controlledWorld has few coins and every control, so requests stand in all lines.
func controlledWorld(seed uint64) *treasurytest.World {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(3, 200_000), reviewing(time.Duration(seed%2)*time.Second), exempting, func(c *charter.Charter) {
		p := &c.Policy
		p.Expiry, p.VolumeWindow, p.VolumeLimit = time.Second-p.Delay, time.Second, bitcoin.Amount(seed/2%2)*2e6
		p.Requesters[0].Limits.VolumeLimit = bitcoin.Amount(seed%3) * 15e5
		p.ShareUpTo, p.ShareWait = int(seed/4%2)*5, time.Duration(seed/4%2)*50*time.Millisecond
	})
	w.SubmitAfter, w.ConfirmAfter = 12, 16
	return w
}

// controlModel draws withdrawals, cancels and approvals, and says which requests may not be paid.
type controlModel struct {
	*rand.Rand
	sent      []request.Withdrawal
	sentAt    map[string]uint64
	approvers map[string]int // a bit for each
	refused   map[string]bool
}

func (m *controlModel) draw(epoch uint64) []*request.Batch {
	batches := []*request.Batch{{Key: [32]byte(publicOf(requester))}, {Key: [32]byte(publicOf("ann"))}, {Key: [32]byte(publicOf("bob"))}}
	for range 2 {
		w := request.Withdrawal{ID: fmt.Sprint(len(m.sent)), Script: treasurytest.Payee, Amount: spread(m.Rand, 1000, 200_000)}
		if m.IntN(8) == 0 {
			w.Script = coldScript
		}
		m.sent, m.sentAt[w.ID], batches[0].Items = append(m.sent, w), epoch, append(batches[0].Items, w)
	}
	batches[0].Items = append(batches[0].Items, request.Withdrawal{ID: fmt.Sprint(len(m.sent) + 2 - m.IntN(1<<m.IntN(10))), Cancel: true})
	for i := range 4 {
		w, by := m.sent[max(len(m.sent)-1-m.IntN(10), 0)], 1+i%2
		w.Reviews, m.approvers[w.ID] = requester, m.approvers[w.ID]|by
		batches[by].Items = append(batches[by].Items, w)
	}
	return batches
}

func (m *controlModel) judge(t *testing.T, w *treasurytest.World, out treasury.Outcome) {
	for _, a := range out.Answers[0] {
		m.refused[a.ID] = m.refused[a.ID] || a.Status == request.Refused
	}
	for n := out.Planned.From; n < out.Planned.To; n++ {
		for _, number := range w.Pays(n) {
			r := must(w.Request(number))
			delayed := w.Policy().Delay > 0 && (w.Epoch-m.sentAt[r.ID])*treasurytest.EpochMillis >= 1000
			large := r.Amount > 10_000 && string(r.Script) != string(coldScript)
			if m.refused[r.ID] || large && !delayed && m.approvers[r.ID] != 3 {
				t.Fatalf("epoch %d pays %+v", w.Epoch, r)
			}
		}
	}
}

// A twin gets the same epochs, but also tries each first, and restarts.
func TestRandomCancelsAndReviews(t *testing.T) {
	for seed := range uint64(*seeds / 8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, twin := controlledWorld(seed), controlledWorld(seed)
			m := controlModel{rand.New(rand.NewPCG(seed, 0)), nil, map[string]uint64{}, map[string]int{}, map[string]bool{}}
			for w.Epoch < 600 {
				if m.IntN(30) == 0 {
					w.Deposit(6e5)
					w.FeeRate = bitcoin.Amount(1 + m.IntN(4))
				}
				in := w.Next()
				in[0].Payload.Batches = m.draw(w.Epoch)
				in[0].Payload.MarkSecondLook(0, 0)
				m.judge(t, w, w.Run(in))
				twin.Next()
				vote, foreseen := twin.Foresee(twin.Epoch, in)
				if twin.Run(in); foreseen && vote != w.Vote() || twin.Vote() != w.Vote() || twin.Summary() != w.Summary() {
					t.Fatalf("the twins differ at epoch %d", w.Epoch)
				}
				if m.IntN(8) == 0 {
					restart(twin)
					check(twin.CheckLines())
					(&theftModel{T: t, World: twin}).checkLists()
				}
			}
			restart(w)
			if restart(twin); !maps.Equal(dump(t, w.KV), dump(t, twin.KV)) || !w.Settle(2000) {
				t.Fatal("the stores differ, or the treasury stays busy")
			}
			for _, item := range m.sent {
				w.Send(request.Withdrawal{ID: item.ID, Cancel: true})
			}
			wantAllPaid(t, w)
			if _, awaited := w.BlockDue(0); awaited {
				t.Error("an alarm is left")
			}
		})
	}
}

// BenchmarkCancel takes requests from the middle of a line, one in each epoch.
func BenchmarkCancel(b *testing.B) {
	for _, waiting := range []int{10_000, 1_000_000} {
		b.Run(fmt.Sprint(waiting), func(b *testing.B) {
			w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e12))
			w.SubmitAfter, w.ConfirmAfter = 1e9, 1e9
			for i := range waiting {
				w.Withdraw(fmt.Sprint(i), 5000)
			}
			w.Step()
			decide(w, charter.Pause)
			for i := 0; b.Loop(); i++ {
				w.Send(request.Withdrawal{ID: fmt.Sprint((i*7919 + 100) % waiting), Cancel: true})
				w.Step()
			}
		})
	}
}
