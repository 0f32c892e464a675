package ledger

import (
	"context"
	"errors"
)

// EachDeposit passes each the deposits of a feed up to a position, which the feed must have reached.
func EachDeposit(ctx context.Context, l Ledger, upTo uint64, each func(Deposit)) error {
	return EachEntry(ctx, l, upTo, func(e Entry) {
		for _, d := range e.Deposits {
			each(d)
		}
	})
}

// EachEntry is [EachDeposit] for whole entries.
func EachEntry(ctx context.Context, l Ledger, upTo uint64, each func(Entry)) error {
	return EachEntryAfter(ctx, l, 0, upTo, each)
}

// EachEntryAfter is [EachEntry] for those after a position.
func EachEntryAfter(ctx context.Context, l Ledger, after, upTo uint64, each func(Entry)) error {
	if upTo <= after {
		return nil
	}
	reached := errors.New("reached")
	err := l.Follow(ctx, Point{Position: after}, func(u Update) error {
		for _, e := range u.Entries {
			if each(e); e.Position == upTo {
				return reached
			}
		}
		return nil
	})
	if errors.Is(err, reached) {
		return nil
	}
	return err
}
