package treasury_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"hash"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// A saga is a fixed history that meets every rule of the plan, and a hash of all that it derives.
type saga struct {
	*treasurytest.World
	rng  *rand.Rand
	hash hash.Hash
	skew int64

	undecided []*request.Batch
	answers   []request.Answer // of the last step
}

func newSaga(plan treasurytest.Speaking, seed uint64, edits ...func(*charter.Charter)) *saga {
	s := &saga{rng: rand.New(rand.NewPCG(seed, 2)), hash: sha256.New()}
	coins := append(slices.Repeat([]bitcoin.Amount{9000}, 3000), 3e7, 4e8>>(seed%3*4))
	s.World = plan.New(memstore.New().State, slices.Values(coins), append(edits, func(c *charter.Charter) {
		c.Policy.VolumeLimit, c.Policy.VolumeWindow = bitcoin.Amount(seed%2*2e7), time.Second
	})...)
	s.ConfirmAfter = 30
	return s
}

func (s *saga) oneIn(n int) bool { return s.rng.IntN(n) == 0 }

func (s *saga) step() {
	s.request()
	s.govern()
	if s.oneIn(15) {
		s.Deposit(1 + bitcoin.Amount(s.rng.IntN(1<<(10+s.rng.IntN(15)))))
	}
	if s.oneIn(60) {
		s.FeeRate = bitcoin.Amount(s.rng.IntN(1 << s.rng.IntN(8)))
	}
	if s.oneIn(150) {
		s.skew = s.rng.Int64N(3000)
	}
	in := s.Next()
	in[0].Payload.Clock += s.skew
	in[1].Payload.Clock += s.skew
	first := in[0].Payload.Batches
	in[0].Payload.Batches, s.undecided = slices.Concat(first, s.undecided), nil
	if len(in[0].Payload.Batches) > len(first) {
		in[0].Payload.MarkSecondLook(len(first), s.Epoch-1)
	}
	out := s.Run(in[:len(in)-s.rng.IntN(4)])
	if len(first) > 0 && slices.ContainsFunc(out.Answers[0], undecided) {
		s.undecided = first
	}
	s.answers = slices.Concat(out.Answers...)
	for _, a := range s.answers {
		s.note(a.Number, a.Requester, a.ID, a.Status.Stored(), a.TxID, a.Refusal, a.Retry, a.Conflict, a.Err != nil)
	}
	for n := out.Planned.From; n < out.Planned.To; n++ {
		template, _ := s.Template(n)
		s.note(template.AppendUnsigned(nil))
	}
	sum := s.Summary()
	s.note(s.Vote().Hash, s.Committed().Epoch, out.Confirmed, s.Cursor(), sum.Totals.Paid, sum.Totals.Fees, sum.Spendable, sum.FeeRate, len(s.Rules().Pending))
}

func (s *saga) note(facts ...any) { s.hash.Write(fmt.Appendln(nil, facts...)) }

func (s *saga) request() {
	for range s.rng.IntN(1 << s.rng.IntN(4)) {
		w := request.Withdrawal{ID: fmt.Sprint(s.rng.IntN(8000)), Script: treasurytest.Payee, Amount: 400 + bitcoin.Amount(s.rng.IntN(1<<(8+s.rng.IntN(11))))}
		switch s.rng.IntN(80) {
		case 0:
			w.Script = s.Group.Charter.Wallet().Script()
		case 1, 2, 3:
			w.Script, w.Amount = []byte{0x51, 2, 0x4e, 0x73}, 8200
		case 4:
			w.Amount = max(s.Summary().Spendable>>s.rng.IntN(5), 400)
		case 5, 6, 7, 8:
			w.ID, w.Amount = fmt.Sprint("same", s.rng.IntN(10)), 1e7
		}
		s.Send(w)
	}
}

func (s *saga) govern() {
	if !s.oneIn(12) {
		return
	}
	rules := s.Rules()
	change := charter.Change{Action: charter.Pause, Version: rules.Version}
	if rules.Paused {
		change.Action = charter.Resume
	} else if !s.oneIn(4) {
		policy := *rules.Policy
		change.Action, change.Policy = charter.SetPolicy, &policy
		policy.MaxAmount = bitcoin.Amount(s.rng.IntN(6)) * 9e6
		if s.oneIn(4) {
			policy.Requesters = []charter.Requester{
				{Name: fmt.Sprint("name", s.rng.IntN(2)), Key: policy.Requesters[0].Key},
				{Name: "other", Key: chartertest.Key("other").Public().(ed25519.PublicKey)},
			}
		}
	}
	expires := time.UnixMilli(int64(s.Epoch)*treasurytest.EpochMillis + s.rng.Int64N(6000))
	for member := range s.rng.IntN(8) {
		s.Approve(&charter.Approval{Member: member, Change: change, Expires: expires})
	}
}

// sum returns the hash of the history so far, and of the store that it has left.
func (s *saga) sum(pages map[string]string) string {
	for _, key := range slices.Sorted(maps.Keys(pages)) {
		s.note([]byte(key), []byte(pages[key]))
	}
	return fmt.Sprintf("%.12x", s.hash.Sum(nil))
}

// rob has the operators pause, change the keys and resume at random, and picks the key of the next requests.
func (s *saga) rob() {
	labels := []string{requester, "second", "third"}
	s.Group.Requester = chartertest.Key(labels[s.rng.IntN(len(labels))])
	if !s.oneIn(5) {
		return
	}
	rules := s.Rules()
	change := charter.Change{Action: charter.Pause, Version: rules.Version}
	if rules.Paused && s.oneIn(2) {
		change.Action = charter.Resume
	} else if rules.Paused || !s.oneIn(3) {
		policy := *rules.Policy
		policy.Requesters = keysOf(slices.Delete(labels, 0, s.rng.IntN(3))...)
		change.Action, change.Policy = charter.SetPolicy, &policy
		change.Releases = must(s.Preview(change)).Sum
	}
	for member := range 5 {
		s.Approve(&charter.Approval{Member: member, Change: change, Expires: s.Time().Add(time.Hour)})
	}
}
