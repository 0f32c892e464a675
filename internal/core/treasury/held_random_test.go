package treasury_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// Keys come and go, in and out of pauses. A twin gets the same epochs, but also tries each first, and
// restarts. A model in maps says which requests may not be paid.
func TestRandomThefts(t *testing.T) {
	for seed := range uint64(*seeds / 10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, twin := newSaga(treasury.Version, seed), newSaga(treasury.Version, seed)
			for _, w := range []*treasurytest.World{s.World, twin.World} {
				w.SubmitAfter = 12
				setPolicy(w, func(p *charter.Policy) {
					p.ShareUpTo, p.ShareWait = int(2-seed%3)*5, time.Duration(2-seed%3)*50*time.Millisecond
				})
			}
			m := theftModel{T: t, World: s.World, waiting: map[uint64][32]byte{}, barred: map[uint64]bool{}}
			for s.Epoch < 800 {
				s.rob()
				s.request()
				s.demand()
				in := s.Next()
				m.judge(in, s.Run(in))
				twin.Next()
				vote, foreseen := twin.Foresee(twin.Epoch, in)
				if twin.Run(in); foreseen && vote != s.Vote() || twin.Vote() != s.Vote() || twin.Summary() != s.Summary() {
					t.Fatalf("the twins differ at epoch %d", s.Epoch)
				}
				if s.oneIn(4) {
					restart(twin.World)
					m.checkLists()
					check(twin.CheckLines())
				}
			}
			restart(s.World)
			if restart(twin.World); !maps.Equal(dump(t, s.KV), dump(t, twin.KV)) || m.everBarred == 0 && seed < 6 { // some of the further seeds hold none
				t.Fatalf("the stores differ, or none of the requests was held (%d)", m.everBarred)
			}
			for s.ChangeIsDue() { // it would void the next
				s.Step()
			}
			setPolicy(s.World, func(p *charter.Policy) {
				p.Requesters, p.VolumeLimit, p.VolumeWindow = keysOf(requester, "second", "third"), 0, 0
			})
			decide(s.World, charter.Resume)
			s.Deposit(1e11)
			wantAllPaid(t, s.World)
		})
	}
}

// demand keeps all lines in use, with small coins and large requests.
func (s *saga) demand() {
	for range 8 {
		s.Deposit(20_000)
	}
	if s.oneIn(8) {
		s.Withdraw(fmt.Sprint("large", s.Epoch), max(s.Summary().Admissible>>s.rng.IntN(4), 1000))
	}
}

type theftModel struct {
	*testing.T
	*treasurytest.World
	waiting    map[uint64][32]byte // the key of each admitted request without a template
	barred     map[uint64]bool     // those whose key was missing in a pause, and still is
	everBarred int
}

func (m *theftModel) judge(in []treasury.Input, out treasury.Outcome) {
	for _, a := range slices.Concat(out.Answers...) {
		if code(a) == "" && !a.Retry && !a.Conflict {
			m.waiting[a.Number] = in[0].Payload.Batches[0].Key
		}
	}
	rules := m.Rules()
	for number, key := range m.waiting {
		if _, listed := rules.Policy.Requester(key[:]); listed {
			delete(m.barred, number)
		} else if rules.Paused {
			m.barred[number], m.everBarred = true, m.everBarred+1
		}
	}
	for n := out.Planned.From; n < out.Planned.To; n++ {
		for _, number := range m.Pays(n) {
			if _, waits := m.waiting[number]; !waits || m.barred[number] {
				m.Fatalf("epoch %d pays request %d; it is barred: %v", m.Epoch, number, m.barred[number])
			}
			delete(m.waiting, number)
		}
	}
	var sum bitcoin.Amount
	for number := range m.waiting {
		sum += must(m.Request(number)).Amount
	}
	if s := m.Summary(); s.Owed+s.Held != sum || int(s.Waiting+s.HeldRequests) != len(m.waiting) || int(s.HeldRequests) < len(m.barred) {
		m.Fatalf("%d wait for %d, and %d are barred, but the summary is %+v", len(m.waiting), sum, len(m.barred), s)
	}
}

// checkLists checks that lists skip only what has another status.
func (m *theftModel) checkLists() {
	want := map[request.Status][]string{}
	for number := range m.Requests() {
		r := must(m.Request(number + 1))
		want[r.Status] = append(want[r.Status], r.ID)
	}
	for status := request.Pending; status < request.Confirmed; status++ {
		if got := list(m.T, m.Treasury, status); !slices.Equal(got, want[status]) {
			m.Fatalf("at epoch %d the list of %v is %v instead of %v", m.Epoch, status, got, want[status])
		}
	}
}
