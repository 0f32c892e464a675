package replica

import (
	"context"
	"errors"
	"time"

	"quorate/internal/core/checkpoint"
	"quorate/internal/core/request"
)

// A read of old records fails with [checkpoint.Absent] if they have left the disk. It waits while the member recalls them,
// and is then made again. So a read must change nothing that a second try would trip over.

var errNotRecalled = &request.Error{
	Code: request.CodeUnavailable, RetryAfter: time.Second,
	Message: "the answer is among old records, which this signer can't get from its backup or its peers now",
}

func isAbsent(err error) bool {
	_, ok := errors.AsType[*checkpoint.Absent](err)
	return ok
}

// ReadBy returns a read's error. If the read lacks old records, their recall will wait in that reader's turn.
func ReadBy(reader string, err error) error {
	if lacked, ok := errors.AsType[*checkpoint.Absent](err); ok {
		lacked.Reader = reader
	}
	return err
}

// recall reports whether err is that of such a read. If so, it calls again once the recall has ended.
func (o *outbox) recall(now time.Time, err error, again func(now time.Time, found bool)) bool {
	lacked := absences(err)
	if len(lacked) > 0 {
		o.Recall(now, lacked, again)
	}
	return len(lacked) > 0
}

// absences returns all that a read lacked, in the order in which it needs them.
func absences(err error) (all []*checkpoint.Absent) {
	if joined, ok := err.(interface{ Unwrap() []error }); ok {
		for _, err := range joined.Unwrap() {
			all = append(all, absences(err)...)
		}
	} else if lacked, ok := errors.AsType[*checkpoint.Absent](err); ok {
		all = append(all, lacked)
	}
	return all
}

// Reread deals with a read of the treasury that has returned err. It calls again once the read can get further, or else
// fail with what to tell the client.
func (o *outbox) Reread(now time.Time, err error, again func(time.Time), fail func(error)) {
	waits := o.recall(now, err, func(now time.Time, found bool) {
		if found && o.Err() == nil {
			again(now)
		} else {
			fail(errNotRecalled)
		}
	})
	if !waits {
		fail(o.ReadFailed(err))
	}
}

// RecallInPlace is [group.Member.RecallInPlace].
func (r *Replica) RecallInPlace(ctx context.Context) { r.member.RecallInPlace(ctx) }

// CheckAgainstBackup is [group.Member.CheckAgainstBackup].
func (r *Replica) CheckAgainstBackup(ctx context.Context) error {
	return r.member.CheckAgainstBackup(ctx)
}
