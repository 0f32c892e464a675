package plan_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"hash"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/past/oldchange"
	"quorate/internal/past/plan/plantest"
)

// A saga is a fixed history that meets every rule of the plan, and a hash of all that it derives.
// Signers replay old epochs under their old rules, so neither may ever change.
type saga struct {
	*plantest.World
	rng  *rand.Rand
	hash hash.Hash
	skew int64

	undecided []*request.Batch
	answers   []request.Answer // of the last step
}

const sagaEpochs = 1500

func newSaga(seed uint64) *saga {
	s := &saga{rng: rand.New(rand.NewPCG(seed, 2)), hash: sha256.New()}
	coins := append(slices.Repeat([]bitcoin.Amount{9000}, 3000), 3e7, 4e8>>(seed%3*4))
	s.World = plantest.Founded(memstore.New().State, slices.Values(coins), func(c *charter.Charter) {
		c.Policy.VolumeLimit, c.Policy.VolumeWindow = bitcoin.Amount(seed%2*2e7), time.Second
	})
	s.ConfirmAfter, s.Applied = 30, watchSagas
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
	if s.Speaks >= 4 && len(in[0].Payload.Batches) > len(first) {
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
		w := request.Withdrawal{ID: fmt.Sprint(s.rng.IntN(8000)), Script: plantest.Payee, Amount: 400 + bitcoin.Amount(s.rng.IntN(1<<(8+s.rng.IntN(11))))}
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
	change := oldchange.Change{Action: oldchange.Pause, Version: rules.Version}
	if rules.Paused {
		change.Action = oldchange.Resume
	} else if !s.oneIn(4) {
		policy := *rules.Policy
		change.Action, change.Policy = oldchange.SetPolicy, &policy
		policy.MaxAmount = bitcoin.Amount(s.rng.IntN(6)) * 9e6
		if s.oneIn(4) {
			policy.Requesters = []charter.Requester{
				{Name: fmt.Sprint("name", s.rng.IntN(2)), Key: policy.Requesters[0].Key},
				{Name: "other", Key: chartertest.Key("other").Public().(ed25519.PublicKey)},
			}
		}
	}
	expires := time.UnixMilli(int64(s.Epoch)*plantest.EpochMillis + s.rng.Int64N(6000))
	for member := range s.rng.IntN(8) {
		s.Approve(&oldchange.Approval{Member: member, Change: change, Expires: expires})
	}
}

// sum returns the hash of the history so far, and of the store that it has left.
func (s *saga) sum(pages map[string]string) string {
	for _, key := range slices.Sorted(maps.Keys(pages)) {
		s.note([]byte(key), []byte(pages[key]))
	}
	return fmt.Sprintf("%.12x", s.hash.Sum(nil))
}

// These come from running the sagas on release 0.1.0.
var rules1Sums = []string{
	"4bf816261158f1964b6f0b75", "386f1ed0086bb46b0051dd2f", "73df1a4b67d6c483446a4197",
	"7e217c7e674b4330141d6339", "53929eb011414746310a9447", "048bddd55f0ef499534c5fca",
}

func TestRules1DeriveAndStoreWhatTheFirstReleaseDid(t *testing.T) {
	for seed, want := range rules1Sums {
		s := newSaga(uint64(seed))
		for range sagaEpochs {
			s.step()
		}
		if got := s.sum(inFormat1(t, s.World)); got != want {
			t.Errorf("saga %d gives %s instead of %s: %+v", seed, got, want, s.Summary().Totals)
		}
	}
}

var rules2Sums = []string{
	"f478c6165368a5e308147ec3", "58b67a834fb2b2a10210e4be", "f3f2de21b76ae9dd6088ec2a",
	"0c21f3526047adc121d053e0", "8e2dd031ae67de61d737a1fb", "bfa682f7eae7dd3bf3b35ad2",
}

// If this fails, signers would derive different templates from one order. See [plan.Version].
func TestRules2DeriveWhatTheyAlwaysDid(t *testing.T) {
	for seed, want := range rules2Sums {
		s := newSaga(uint64(seed))
		for s.Epoch < sagaEpochs {
			if s.Epoch == uint64(seed)*100 {
				s.Speaks = 2
			}
			s.step()
		}
		if got := s.sum(nil); got != want {
			t.Errorf("saga %d gives %s instead of %s: %+v", seed, got, want, s.Summary().Totals)
		}
	}
}

var sharedSums = []string{"385e05dba1ce48b41748e6b6", "163e90980bbc70d0ac6ad5df", "46d14f438117bccd50f21a25", "23b920d4d0a8dbe320fc0082"}

// The same holds for shared transactions.
func TestRules2ShareWhatTheyAlwaysDid(t *testing.T) {
	for seed, want := range sharedSums {
		s := newSaga(uint64(seed))
		s.Speaks = 2
		s.Settle(10)
		setPolicy(s.World, func(p *charter.Policy) { p.ShareUpTo, p.ShareWait = 3+20*seed, time.Duration(seed)*20*time.Millisecond })
		for s.Epoch < sagaEpochs {
			s.step()
		}
		if got, totals := s.sum(nil), s.Summary().Totals; got != want || totals.Templates >= totals.Confirmed {
			t.Errorf("saga %d gives %s instead of %s: %+v", seed, got, want, totals)
		}
	}
}

// rob has the operators pause, change the keys and resume at random, and picks the key of the next requests.
func (s *saga) rob() {
	labels := []string{requester, "second", "third"}
	s.Group.Requester = chartertest.Key(labels[s.rng.IntN(len(labels))])
	if !s.oneIn(5) {
		return
	}
	rules := s.Rules()
	change := oldchange.Change{Action: oldchange.Pause, Version: rules.Version}
	if rules.Paused && s.oneIn(2) {
		change.Action = oldchange.Resume
	} else if rules.Paused || !s.oneIn(3) {
		policy := *rules.Policy
		policy.Requesters = keysOf(slices.Delete(labels, 0, s.rng.IntN(3))...)
		change.Action, change.Policy = oldchange.SetPolicy, &policy
	}
	for member := range 5 {
		s.Approve(&oldchange.Approval{Member: member, Change: change, Expires: s.Time().Add(time.Hour)})
	}
}

// These come from running the sagas on release 0.2.0.
var rules2Stores = []string{"1107b8e31e956752d89dc8af", "2b0d250a653f645434bbd125", "f0b8bf7c62adb7e2777060cc", "7ab49b5e8b6bc612c92558f8"}

// Checkpoints hash the store, so signers of two releases must agree on that too. Keys are renamed under
// rules 1, and removed during pauses.
func TestRules2StoreWhatTheSecondReleaseDid(t *testing.T) {
	for seed, want := range rules2Stores {
		s := newSaga(uint64(seed))
		for s.Epoch < sagaEpochs {
			if s.Epoch == uint64(seed)*100 {
				s.Speaks = 2
			}
			s.rob()
			if s.step(); s.Epoch%100 == 0 {
				restart(s.World)
				s.sum(dump(t, s.KV))
			}
		}
		if got := s.sum(nil); got != want {
			t.Errorf("saga %d gives %s instead of %s: %+v", seed, got, want, s.Summary().Totals)
		}
	}
}

// inFormat1 returns the pages of a treasury that has only heard rules 1, as release 0.1.0 stores them.
func inFormat1(t *testing.T, w *plantest.World) map[string]string {
	const added = (2*7 + 4) + 2*32 + (6*7 + 1) + 1 // the gate, the feed's hashes, the doubts and the timer, all empty
	check(w.Flush(nil))
	pages, key := dump(t, w.KV), "\x10"+string(make([]byte, 10))
	pages[key] = "\x01" + pages[key][1:len(pages[key])-added]
	return pages
}

// One signer has run the new program all along. The other starts it on a folder of release 0.1.0.
func TestUpgradeLeavesTheSameBytesAndPaysAllThatWasAdmitted(t *testing.T) {
	var paused, waited int
	for seed := range uint64(30) {
		early, late := newSaga(seed), newSaga(seed)
		same := func() {
			t.Helper()
			check(early.Flush(nil))
			check(late.Flush(nil))
			if !maps.Equal(dump(t, early.KV), dump(t, late.KV)) || early.sum(nil) != late.sum(nil) {
				t.Fatalf("saga %d: the signers differ at epoch %d", seed, late.Epoch)
			}
		}
		run := func(epochs uint64) {
			for range epochs {
				early.step()
				late.step()
			}
		}
		run(100 + 20*seed)
		for key, page := range inFormat1(t, late.World) {
			put(late.KV, key, page)
		}
		late.Reopen()
		same()
		run(seed % 3)
		if late.Rules().Paused {
			paused++
		}
		waited += int(late.Summary().Waiting)
		early.Speaks, late.Speaks = 2, 2
		run(20)
		same()
		if late.Rules().Paused {
			approve(late.World, oldchange.Change{Action: oldchange.Resume, Version: late.Rules().Version}, 1e4, 0, 1, 2, 3, 4)
		}
		late.Settle(5000)
		s := late.Summary()
		if s.Version != 2 || s.Totals.Confirmed+s.Totals.Refused != late.Requests() || s.Cursor != 4*s.Totals.Confirmed+s.Totals.Refused+s.Totals.Deposits {
			t.Errorf("saga %d: of %d requests: %+v", seed, late.Requests(), s)
		}
	}
	if paused == 0 || waited == 0 {
		t.Errorf("at the change, %d sagas were paused and %d requests waited", paused, waited)
	}
}
