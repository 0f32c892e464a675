package signer

import (
	"context"
	"time"

	"quorate/internal/core/access"
	"quorate/internal/core/plan"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

var (
	errStopped      = &request.Error{Code: request.CodeUnavailable, Message: "this signer has stopped"}
	errOtherMembers = &request.Error{Code: request.CodeRecovering, Message: "the group's members are changing"}
	errUnseated     = &request.Error{Code: request.CodeUnavailable, Message: "this signer has no seat in the group now"}
)

// bystander is a life that takes no calls.
type bystander interface {
	refusal() error
	describe() Health
}

// standingBy returns nil while a loop takes the signer's calls, or will once the folder is open again.
func (s *Signer) standingBy() bystander {
	if o := s.outside.Load(); o != nil {
		return o
	}
	if u := s.upgrade.Load(); u != nil {
		return u
	}
	return nil
}

// ask runs start on the loop, and waits for it to call answer, then or later.
func ask[T any](ctx context.Context, s *Signer, start func(l *loop, now time.Time, answer func(T, error))) (T, error) {
	return askBy(ctx, s, s.inbox.post, start)
}

// askInTurn is like ask, but waits in the [callQueue].
func askInTurn[T any](ctx context.Context, s *Signer, caller replica.Caller, start func(l *loop, now time.Time, answer func(T, error))) (T, error) {
	return askBy(ctx, s, func(e event) {
		s.inbox.calls.post(caller, func(l *loop, now time.Time) {
			if ctx.Err() == nil {
				e(l, now)
			}
		})
		s.inbox.poke()
	}, start)
}

func askBy[T any](ctx context.Context, s *Signer, post func(event), start func(l *loop, now time.Time, answer func(T, error))) (T, error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	var none T
	select {
	case <-s.done:
		return none, errStopped
	default:
	}
	unseated := s.unseated.next() // first, or the seat could go between the two
	if b := s.standingBy(); b != nil {
		return none, b.refusal()
	}
	post(func(l *loop, now time.Time) {
		start(l, now, func(value T, err error) {
			l.publishPolicy()
			results <- result{value, err}
		})
	})
	select {
	case r := <-results:
		return r.value, r.err
	case <-ctx.Done():
		return none, ctx.Err()
	case <-unseated:
		return none, errUnseated
	case <-s.done:
		return none, errStopped
	}
}

// Keys returns who the policies list. That may trail the group, but not any answer that this signer has
// given. It is nil while a signer that began empty catches up.
func (s *Signer) Keys() *access.Keys { return s.keys.Load() }

// publishPolicy comes before anything that was read from the state leaves the loop.
func (l *loop) publishPolicy() {
	l.beganEmpty = l.beganEmpty && !l.replica.Ordered(time.Now())
	if keys := l.replica.Keys(); keys != nil && !l.beganEmpty {
		l.keys.Store(keys)
	}
}

// Submit orders a batch whose signature the caller has checked. It returns an answer for each item
// once a quorum has stored and derived them. After an error the outcome is unknown.
func (s *Signer) Submit(ctx context.Context, b *request.Batch) ([]request.Answer, error) {
	return askInTurn(ctx, s, replica.Caller{Key: b.Key, Name: s.Keys().ShareOf(b).Requester}, func(l *loop, now time.Time, answer func([]request.Answer, error)) {
		l.outages.begin(now)
		l.replica.Submit(now, b, func(answers []request.Answer, err error) {
			l.outages.end(time.Now(), err == nil)
			answer(answers, err)
		})
	})
}

// Approve orders an operator's approval whose signature the caller has checked.
func (s *Signer) Approve(ctx context.Context, a *charter.Approval) error {
	_, err := ask(ctx, s, func(l *loop, now time.Time, answer func(struct{}, error)) {
		if l.committee.Era() > 0 && l.committee.VerifyApproval(a) != nil { // it has waited while its seat changed hands
			answer(struct{}{}, errOtherMembers)
			return
		}
		l.replica.Approve(now, a, func(err error) { answer(struct{}{}, err) })
	})
	return err
}

// View runs read on a state that holds all that any signer has told any client so far. It runs on
// the loop, so it must be quick. What it read may be used only if View returns nil.
func (s *Signer) View(ctx context.Context, read func(*plan.View) error) error {
	_, err := ask(ctx, s, func(l *loop, now time.Time, answer func(struct{}, error)) {
		l.replica.For(callerOf(ctx)).Read(now, read, func(err error) { answer(struct{}{}, err) })
	})
	return err
}

// ViewStatuses is like [Signer.View] for a read that shows requests' present statuses.
func (s *Signer) ViewStatuses(ctx context.Context, read func(*plan.View) error) error {
	_, err := ask(ctx, s, func(l *loop, now time.Time, answer func(struct{}, error)) {
		l.replica.For(callerOf(ctx)).ReadStatuses(now, read, func(err error) { answer(struct{}{}, err) })
	})
	return err
}

// ViewRules is like [Signer.View] for a read that shows only the rules of a treasury, or of [request.All].
func (s *Signer) ViewRules(ctx context.Context, n uint32, read func(*plan.View) error) error {
	_, err := ask(ctx, s, func(l *loop, now time.Time, answer func(struct{}, error)) {
		l.replica.For(callerOf(ctx)).ReadRules(now, n, read, func(err error) { answer(struct{}{}, err) })
	})
	return err
}

// Lookup returns the records of one or more requests, never older than any signer has shown before.
func (s *Signer) Lookup(ctx context.Context, refs []request.Ref) ([]request.Record, error) {
	return askInTurn(ctx, s, callerOf(ctx), func(l *loop, now time.Time, answer func([]request.Record, error)) {
		l.replica.For(callerOf(ctx)).Lookup(now, refs, answer)
	})
}

// Await returns the records of one or more requests once each has reached want, or is refused. The caller must have
// learnt from Submit or Lookup, at this signer, that they exist.
func (s *Signer) Await(ctx context.Context, refs []request.Ref, want request.Status) ([]request.Record, error) {
	cancel := func() {} // only the loop touches it
	records, err := askInTurn(ctx, s, callerOf(ctx), func(l *loop, now time.Time, answer func([]request.Record, error)) {
		cancel = l.replica.Await(now, refs, want, answer)
	})
	if ctx.Err() != nil {
		s.inbox.post(func(*loop, time.Time) { cancel() })
	}
	return records, err
}

// KeepFigures is [replica.Reader.KeepFigures].
func (s *Signer) KeepFigures(ctx context.Context, n uint32) error {
	_, err := ask(ctx, s, func(l *loop, now time.Time, answer func(struct{}, error)) {
		l.replica.For(callerOf(ctx)).KeepFigures(now, n)
		answer(struct{}{}, nil)
	})
	return err
}

// TreasuryStalls is [replica.Replica.TreasuryStalls]. It needs no quorum.
func (s *Signer) TreasuryStalls(ctx context.Context, n uint32) ([]replica.Stall, error) {
	ctx, cancel := context.WithTimeout(ctx, longestTurn)
	defer cancel()
	return ask(ctx, s, func(l *loop, now time.Time, answer func([]replica.Stall, error)) {
		l.replica.TreasuryStalls(now, n, answer)
	})
}

// SummaryAt is [replica.Reader.SummaryAt].
func (s *Signer) SummaryAt(ctx context.Context, n uint32, epoch uint64) (treasury.Summary, error) {
	return ask(ctx, s, func(l *loop, now time.Time, answer func(treasury.Summary, error)) {
		l.replica.For(callerOf(ctx)).SummaryAt(now, n, epoch, answer)
	})
}
