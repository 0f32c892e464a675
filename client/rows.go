package client

import (
	"context"
	"slices"
)

// An accord is what signers have said of one thing during a call. Once enough have said the same, that stands, though the
// thing may move on.
type accord[V comparable] struct {
	said    tally[V]
	value   V
	reached bool
}

func (a *accord[V]) add(signer int, v V, weakQuorum int) {
	if a.said.add(signer, v) >= weakQuorum {
		a.value, a.reached = v, true
	}
}

// agreedRows is [agreed] for a page whose rows keep their places, and each change only a few times. In a long page some row
// may always be changing, so that no two honest pages are equal. So each row is agreed by itself, and so is the frame: the
// number of rows, and all else that split returns. Each is one that an honest signer gave during the call.
func agreedRows[P any, F, R comparable](ctx context.Context, c *Client, m message, limit int, split func(P) (F, []R)) (F, []R, error) {
	type outline struct {
		frame  F
		length int
	}
	var whole accord[outline]
	var rows []accord[R]
	weakQuorum, q := c.charter.WeakQuorum(), asking[P](m)
	q.heard = func(signer int, told P) {
		frame, list := split(told)
		if len(list) > limit {
			return
		}
		whole.add(signer, outline{frame, len(list)}, weakQuorum)
		rows = append(rows, make([]accord[R], max(len(list)-len(rows), 0))...)
		for i, row := range list {
			rows[i].add(signer, row, weakQuorum)
		}
	}
	q.forget = func() { whole, rows = accord[outline]{}, nil }
	q.need = func() int {
		if whole.reached && !slices.ContainsFunc(rows[:whole.value.length], func(row accord[R]) bool { return !row.reached }) {
			return 0
		}
		return max(1, weakQuorum-len(whole.said))
	}
	if err := consult(ctx, c, q); err != nil {
		return *new(F), nil, err
	}
	list := make([]R, whole.value.length)
	for i := range list {
		list[i] = rows[i].value
	}
	return whole.value.frame, list, nil
}
