package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	batchEvery     = 10 * time.Millisecond
	retryAfter     = 500 * time.Millisecond
	callsPerSigner = 96 // for submissions, and again for reads
	// backlogSeconds of load may be unacknowledged. Then new requests wait, so that the time to
	// finish after an outage doesn't grow with the outage.
	backlogSeconds = 10
	depositAmount  = 30_000
	maxMint        = 4000
	// refillMargin pays for one input at 2 satoshis a vbyte, and leaves too little for change.
	refillMargin = 600
	maxRefills   = 1000 // half of all the satoshis that there can be
)

func newSlots(signers int) map[string][]chan struct{} {
	slots := map[string][]chan struct{}{}
	for _, kind := range []string{kindSubmit, kindForged, kindStatus, kindBalance, kindFuture, kindHealth} {
		for range signers {
			slots[kind] = append(slots[kind], make(chan struct{}, callsPerSigner))
		}
	}
	return slots
}

// start runs call in the background at a random signer, passing over those that have too many
// calls open. Signers that are cut off or recovering are asked like the rest, on purpose.
func (s *session) start(kind string, call func(signer int)) {
	for _, signer := range rand.Perm(len(s.api.signers)) {
		slot := s.slots[kind][signer]
		select {
		case slot <- struct{}{}:
			s.tasks.Go(func() {
				call(signer)
				<-slot
			})
			return
		default:
		}
	}
}

// exchange makes the call that e describes, and records it.
func (s *session) exchange(ctx context.Context, e entry, path string, body []byte, sealed *seal) (answer, bool) {
	if e.Wait {
		path += fmt.Sprintf("&wait=confirmed&timeout_ms=%d", waitTimeout.Milliseconds())
	}
	if sealed != nil {
		e.Signature = sealed.signature
	}
	e.Call = s.rec.now()
	code, ans, err := s.api.call(ctx, e.Signer, path, body, sealed)
	e.Return, e.HTTP, e.Results, e.Receipts, e.Error = s.rec.now(), code, ans.Results, ans.Receipts, ans.Error
	ok := err == nil && ans.Error == nil
	if err != nil {
		e.Note = err.Error()
	} else if ok && e.Kind == kindBalance {
		e.Balances = []balance{ans.balance}
	}
	s.hear(ctx, e)
	s.rec.add(e)
	return ans, ok
}

func (s *session) submit(ctx context.Context, items []item) {
	if len(items) == 0 {
		return
	}
	s.start(kindSubmit, func(signer int) {
		s.post(ctx, entry{Kind: kindSubmit, Signer: signer, Items: items, Wait: rand.IntN(8) == 0}, s.api.requester)
	})
}

// post submits the items of e under a key.
func (s *session) post(ctx context.Context, e entry, key ed25519.PrivateKey) (answer, bool) {
	body := s.tag.body(e.Items)
	return s.exchange(ctx, e, "withdrawals?receipts=true", body, s.api.sign(key, "withdrawals", body))
}

// forge sends an item under the signature of another body.
func (s *session) forge(ctx context.Context, it item) {
	s.start(kindForged, func(signer int) {
		e := entry{Kind: kindForged, Signer: signer, Items: []item{it}}
		s.exchange(ctx, e, "withdrawals", s.tag.body(e.Items), s.api.sign(s.api.requester, "withdrawals", s.tag.body(nil)))
	})
}

// offer sends new requests at the run's rate, whatever became of earlier ones.
func (s *session) offer(ctx context.Context) {
	random := rand.New(rand.NewPCG(s.seed, 1))
	for offered := 0; s.rec.now() < s.duration && sleep(ctx, batchEvery); {
		var batches [3][]item // sent at once, each to a random signer
		for due := int(s.rec.now().Seconds() * float64(s.rate)); offered < due && len(batches[0]) < 400; offered++ {
			if n, ok := s.book.open(backlogSeconds * s.rate); ok {
				s.compose(ctx, random, n, &batches)
			}
		}
		for _, batch := range batches {
			s.submit(ctx, batch)
		}
	}
}

// compose adds request n to the batches. About one in eight is awkward in some way.
func (s *session) compose(ctx context.Context, random *rand.Rand, n int, batches *[3][]item) {
	add := func(batch int, it item) { batches[batch] = append(batches[batch], it) }
	again := func(n int) {
		it := item{n, form(random.IntN(int(drawnForms)))}
		if !s.book.state(n).reserved {
			add(0, it)
		}
	}
	first := item{n, plain}
	rival := item{n, otherAddress + form(random.IntN(int(dust-otherAddress)))}
	switch draw := random.IntN(200); {
	case draw < 4: // the same at three signers
		add(1, first)
		add(2, first)
	case draw < 10: // a race between contents
		add(1, rival)
	case draw < 12: // both in one batch
		add(0, rival)
	case draw < 14:
		first.Form = unpayable
	case draw < 18:
		add(0, item{n, dust + form(random.IntN(int(drawnForms-dust)))})
	case draw < 22: // a recent id again
		again(max(0, n-random.IntN(s.rate)))
	case draw < 24: // any earlier id again
		again(random.IntN(n + 1))
	case draw < 25:
		s.forge(ctx, item{n, otherAddress})
	}
	add(0, first)
	s.book.expect([]item{first})
}

// retry sends again what is not acknowledged in time, while earlier tries may still be open.
func (s *session) retry(ctx context.Context) {
	for sleep(ctx, 40*time.Millisecond) {
		items := s.book.due(500)
		s.book.expect(items)
		s.submit(ctx, items)
	}
}

// deposit mints small coins during the load, a batch at a time.
func (s *session) deposit(ctx context.Context) {
	count := min(s.rate/10+1, maxMint)
	for n := 0; s.rec.now() < s.duration && sleep(ctx, 200*time.Millisecond); n++ {
		if !s.mint(ctx, s.tag.id(n), count, depositAmount) {
			return
		}
	}
}

// mint reports whether the ledger has confirmed a deposit.
func (s *session) mint(ctx context.Context, name string, count int, amount int64) bool {
	e := entry{Kind: kindMint, Call: s.rec.now(), Minted: int64(count) * amount}
	for s.ledger.mint(ctx, name, count, amount) != nil {
		if s.rec.now() > s.duration+patience || !sleep(ctx, 100*time.Millisecond) {
			s.rec.note(kindFailure, "the ledger never answered a deposit")
			return false
		}
	}
	e.Return = s.rec.now()
	s.rec.add(e)
	return true
}

// refill asks, again and again, for the money of a deposit that the ledger has just confirmed.
func (s *session) refill(ctx context.Context) {
	for i := 0; i < maxRefills && s.rec.now() < s.duration && sleep(ctx, s.faultLength/3); i++ {
		s.unlimited.Lock()
		items := []item{{s.book.reserve(), refilled}}
		if s.mint(ctx, s.tag.id(items[0].N)+" refill", 1, items[0].amount()+refillMargin) {
			s.book.expect(items)
			s.submit(ctx, items)
			eventually(ctx, func() bool { return s.book.state(items[0].N).acknowledged })
		}
		s.unlimited.Unlock()
	}
}
