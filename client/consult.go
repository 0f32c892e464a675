package client

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"time"

	"quorate/internal/core/request"
)

const (
	callTimeout = 12 * time.Second      // a little over a signer's own limit
	pollEvery   = 20 * time.Millisecond // while no signer can be asked, or no hedge afforded
	askAgain    = time.Second           // when all who can answer have, and too few agree
)

var errClosed = request.Errorf(CodeUnavailable, "", "the client is closed")

// interrupted is the error when the caller's context ends. It is both an [*Error] and the
// context's error.
func interrupted(cause, lastProblem error) error {
	e := request.Errorf(CodeTimeout, "", "gave up waiting, so the outcome is unknown")
	if lastProblem != nil {
		e.Message += "; the last problem was at " + lastProblem.Error()
	}
	return fmt.Errorf("%w: %w", e, cause)
}

// try makes one call to one signer. It runs on a goroutine of its own.
type try[T any] func(context.Context, *endpoint) (T, error)

// question is something that any signer can answer, and that is safe to ask many times. Its
// functions run on the goroutine of consult.
type question[T any] struct {
	kind    *kind         // nil for a read
	avoid   signerSet     // not asked while others can be
	weight  int           // the cost of a hedge, in withdrawals
	hold    time.Duration // how long a signer may keep the call on purpose
	instant bool          // the answer takes no round of the group
	try     func() try[T]
	heard   func(signer int, answer T)
	forget  func()     // drops all that was heard, since the members have changed
	need    func() int // how many more signers must answer, at the least; 0 ends the consultation
	ticket  *ticket    // nil unless it takes turns with others for a signer that has room
}

type reply[T any] struct {
	signer int
	era    *era
	answer T
	err    error
}

// consultation is the progress of one question.
type consultation[T any] struct {
	question[T]
	c       *Client
	era     *era // of all that has been heard
	replies chan reply[T]
	again   time.Duration // between passes

	busy     signerSet // with a call in progress
	hopeful  signerSet // those of busy that are not yet late
	answered signerSet // in this pass, and so not asked again before the next
	failed   signerSet // in this pass
	pass     time.Time // when it began
	asked    time.Time // the latest call
	late     int       // how many times calls were found late
	began    time.Time
	silent   signerSet // whose calls those were
	noes     objections
}

// consult asks signers until the question needs no more answers. It moves on at once from a signer
// that fails, and asks another beside one that is late. It returns an error only if the context
// ends, or enough signers make the same objection.
func consult[T any](ctx context.Context, c *Client, q question[T]) error {
	s := consultation[T]{question: q, c: c, era: c.era(), replies: make(chan reply[T], len(c.signers())), answered: q.avoid, asked: time.Now()}
	s.began, s.pass, s.again = s.asked, s.asked, askAgain
	if s.kind == nil { // a read is cheap, and honest signers soon converge
		s.kind, s.again = &c.router.reads, askAgain/10
	}
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	var first <-chan struct{}
	if q.ticket != nil {
		first = q.ticket.first
	}
	for need := q.need(); need > 0; need = q.need() {
		if ctx.Err() != nil {
			return interrupted(ctx.Err(), c.lastProblem())
		}
		c.roll.tend(c.era())
		frozen, freeze := c.router.suspects.now()
		timer.Reset(s.ask(need, frozen))
		select {
		case r := <-s.replies:
			if err := s.hear(ctx, r); err != nil {
				return err
			}
		case <-timer.C:
		case <-first:
		case <-freeze:
		case <-ctx.Done():
		case <-c.ctx.Done():
			return errClosed
		}
	}
	return nil
}

// ask starts the calls that are due, and returns when to look again.
func (s *consultation[T]) ask(need int, frozen signerSet) time.Duration {
	patience := s.hold + s.c.router.patience()<<min(s.late, 4)
	overdue := s.hopeful & frozen
	if time.Since(s.asked) >= patience {
		overdue = s.hopeful
	}
	if overdue != 0 {
		if !s.c.router.mayHedge(s.weight) {
			return pollEvery
		}
		s.c.hedged.Add(1)
		s.hopeful &^= overdue
		s.late++
		s.noteSilence(overdue)
	}
	prefer := leastBusy
	if s.late > 0 {
		prefer = lastHeard
	}
	for bits.OnesCount32(uint32(s.hopeful)) < need {
		signer, ok := s.pick(prefer)
		if nobodyNew := !ok || s.failed.has(signer); nobodyNew && time.Since(s.pass) > s.again {
			s.answered, s.failed, s.pass = 0, 0, time.Now()
		}
		if !ok {
			return pollEvery
		}
		s.start(signer)
	}
	return patience - time.Since(s.asked)
}

// noteSilence takes signers whose calls are late. Once there are two, a firewall near the client may have forgotten
// its connections. Each further call would then take another dead one from a pool, and hold its signer until it times
// out. So it empties the pools that have brought no answer since the question was first asked.
func (s *consultation[T]) noteSilence(overdue signerSet) {
	before := bits.OnesCount32(uint32(s.silent))
	if s.silent |= overdue; before >= 2 || bits.OnesCount32(uint32(s.silent)) < 2 {
		return
	}
	for _, e := range s.c.signers() {
		if !e.pinger.answeredSince(s.began) {
			e.transport.CloseIdleConnections()
		}
	}
}

// pick returns the next signer to ask. Those that have failed come last, or two near ones could take turns
// for ever. A question that no signer has yet taken waits its turn.
func (s *consultation[T]) pick(prefer preference) (signer int, ok bool) {
	inLine := s.ticket != nil && s.busy|s.answered == 0
	if !inLine || !s.ticket.behind() {
		signer, ok = s.c.router.pick(s.kind, s.busy|s.answered|s.failed, prefer)
		if !ok && s.failed != 0 {
			signer, ok = s.c.router.pick(s.kind, s.busy|s.answered, prefer)
		}
		if !ok && inLine {
			signer, ok = s.c.router.knock(s.kind)
		}
	}
	if inLine {
		s.ticket.wait(!ok)
	}
	return signer, ok
}

// start makes a call that outlives the consultation. Cancelling the loser of a hedge would close
// its connection and hide how slow the signer is.
func (s *consultation[T]) start(signer int) {
	s.busy, s.hopeful, s.asked = s.busy.with(signer), s.hopeful.with(signer), time.Now()
	end := func(err error) {
		if err != nil {
			s.c.router.failed(signer, err)
		}
	}
	if s.hold == 0 && !s.instant { // other calls say nothing of the signer's speed
		end = s.c.router.begin(signer, s.kind, s.weight)
	}
	try, e := s.try(), s.c.endpoint(signer)
	go func() {
		ctx, cancel := context.WithTimeout(s.c.ctx, callTimeout+s.hold)
		defer cancel()
		answer, err := try(ctx, e)
		end(err)
		s.replies <- reply[T]{signer, e.era, answer, err}
	}()
}

// hear returns an error once enough signers have given it, or if the context ends during a roll call.
func (s *consultation[T]) hear(ctx context.Context, r reply[T]) error {
	s.busy &^= 1 << r.signer
	s.hopeful &^= 1 << r.signer
	no := objection(r.err)
	if r.err != nil && no == nil {
		if !errors.Is(r.err, errEraEnded) {
			s.failed = s.failed.with(r.signer)
		}
		return nil
	}
	if err := s.c.roll.await(ctx, r.era); errors.Is(err, errEraEnded) {
		return nil
	} else if err != nil {
		return err
	}
	if r.era != s.era {
		s.forget()
		s.era, s.answered, s.noes = r.era, s.avoid, objections{}
	}
	s.answered = s.answered.with(r.signer)
	if no == nil {
		s.heard(r.signer, r.answer)
	} else if no = s.noes.add(r.signer, no, s.c.charter.WeakQuorum()); no != nil {
		return no
	}
	return nil
}
