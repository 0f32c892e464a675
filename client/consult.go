package client

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"time"

	"quorate/internal/request"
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
		e.Message += "; the last problem was " + lastProblem.Error()
	}
	return fmt.Errorf("%w: %w", e, cause)
}

// try makes one call to one signer. It runs on a goroutine of its own.
type try[T any] func(context.Context, *endpoint) (T, error)

// question is something that any signer can answer, and that is safe to ask many times. Its
// functions run on the goroutine of consult.
type question[T any] struct {
	kind   kind
	avoid  signerSet     // not asked while others can be
	weight int           // the cost of a hedge, in withdrawals
	hold   time.Duration // how long a signer may keep the call on purpose
	try    func() try[T]
	heard  func(signer int, answer T)
	need   func() int // how many more signers must answer, at the least; 0 ends the consultation
}

type reply[T any] struct {
	signer int
	answer T
	err    error
}

// consultation is the progress of one question.
type consultation[T any] struct {
	question[T]
	c       *Client
	replies chan reply[T]

	busy     signerSet // with a call in progress
	hopeful  signerSet // those of busy that are not yet late
	answered signerSet
	asked    time.Time // the latest call
	late     int       // how many times calls were found late
	noes     tally[Code]
}

// consult asks signers until the question needs no more answers. It moves on at once from a signer
// that fails, and asks another beside one that is late. It returns an error only if the context
// ends, or enough signers give the same final error.
func consult[T any](ctx context.Context, c *Client, q question[T]) error {
	s := consultation[T]{question: q, c: c, replies: make(chan reply[T], len(c.signers)), answered: q.avoid, asked: time.Now()}
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for need := q.need(); need > 0; need = q.need() {
		if ctx.Err() != nil {
			return interrupted(ctx.Err(), c.router.lastProblem())
		}
		timer.Reset(s.ask(need))
		select {
		case r := <-s.replies:
			if err := s.hear(r); err != nil {
				return err
			}
		case <-timer.C:
		case <-ctx.Done():
		case <-c.ctx.Done():
			return errClosed
		}
	}
	return nil
}

// ask starts the calls that are due, and returns when to look again.
func (s *consultation[T]) ask(need int) time.Duration {
	patience := s.hold + s.c.router.patience()<<min(s.late, 4)
	if s.hopeful != 0 && time.Since(s.asked) >= patience {
		if !s.c.router.mayHedge(s.weight) {
			return pollEvery
		}
		s.c.hedged.Add(1)
		s.hopeful = 0
		s.late++
	}
	for bits.OnesCount32(uint32(s.hopeful)) < need {
		signer, ok := s.c.router.pick(s.kind, s.busy|s.answered)
		if !ok {
			if time.Since(s.asked) > askAgain {
				s.answered = 0
			}
			return pollEvery
		}
		s.start(signer)
	}
	return patience - time.Since(s.asked)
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
	if s.hold == 0 { // a held call says nothing of the signer's speed
		end = s.c.router.begin(signer, s.kind, s.weight)
	}
	try := s.try()
	go func() {
		ctx, cancel := context.WithTimeout(s.c.ctx, callTimeout+s.hold)
		defer cancel()
		answer, err := try(ctx, s.c.signers[signer])
		end(err)
		s.replies <- reply[T]{signer, answer, err}
	}()
}

func (s *consultation[T]) hear(r reply[T]) error {
	s.busy &^= 1 << r.signer
	s.hopeful &^= 1 << r.signer
	if r.err == nil {
		s.answered = s.answered.with(r.signer)
		s.heard(r.signer, r.answer)
	} else if e := objection(r.err); e != nil {
		s.answered = s.answered.with(r.signer)
		if s.noes.add(r.signer, e.Code) >= s.c.charter.Vouchers() {
			return e
		}
	}
	return nil
}

// finalError returns err if it is a definite no, and otherwise nil.
func finalError(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok && e.Final() {
		return e
	}
	return nil
}

// objection returns err if every honest signer would give it too: it is final, or the key is not
// listed. Otherwise it returns nil.
func objection(err error) *Error {
	e, ok := errors.AsType[*Error](err)
	if ok && (e.Final() || e.Code == CodeKeyNotListed) {
		return e
	}
	return nil
}

// tally keeps each signer's latest word on one matter.
type tally[V comparable] map[int]V

// add returns how many signers now say v.
func (t *tally[V]) add(signer int, v V) int {
	if *t == nil {
		*t = make(tally[V])
	}
	(*t)[signer] = v
	return t.count(v)
}

func (t tally[V]) count(v V) (n int) {
	for _, said := range t {
		if said == v {
			n++
		}
	}
	return n
}

// most returns the size of the largest camp.
func (t tally[V]) most() (n int) {
	for _, said := range t {
		n = max(n, t.count(said))
	}
	return n
}

// verdict is the part of a result on which honest signers agree. Every yes has the zero verdict.
type verdict struct {
	code    Code
	address string
	amount  int64
	refused bool // with a conflict, whether the first request was
}

func verdictOf(r *Result) verdict {
	if r.Error == nil {
		return verdict{}
	}
	return verdict{r.Error.Code, r.Address, r.Amount, r.Status == Refused}
}

// credible adds a signer's result to the tally of one request, and reports whether to believe it.
// An undisputed yes is believed at once. A false no could make the caller pay again under a new
// id, so once any signer has said no, it takes vouchers of them to settle the matter either way.
func credible(t *tally[verdict], signer int, r *Result, vouchers int) bool {
	if r.Error == nil && *t == nil {
		return true
	}
	return t.add(signer, verdictOf(r)) >= vouchers
}
