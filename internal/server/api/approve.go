package api

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/base/openfiles"
	"quorate/internal/core/access"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

// approve needs no credential, because an approval is signed by its operator. Anyone may deliver
// it, so the operator's key can stay on a machine with no network.
func approve(c *call) error {
	var approval *charter.Approval
	err := c.receive("", func(body []byte) (err error) {
		approval, err = readApproval(c.group.Committee(), body)
		return err
	})
	if err != nil {
		return err
	}
	if err := c.checkInDate(approval); err != nil {
		return err
	}
	if err := c.checkExists(approval.Change.Treasury); err != nil {
		return err
	}
	openfiles.Trust(c.r.Context())
	if err := c.gate.approvals.deliver(c.r.Context(), c.group, approval); err != nil {
		return err
	}
	return c.answer(struct{}{})
}

func readApproval(committee *charter.Committee, text []byte) (*charter.Approval, error) {
	var body wire.Approval
	if err := decode(text, &body); err != nil {
		return nil, err
	}
	r := codec.NewReader(body.Approval)
	approval := charter.ReadApproval(r)
	err := r.Close()
	if err == nil {
		err = committee.VerifyApproval(approval)
	}
	if err != nil {
		return nil, request.Errorf(request.CodeInvalidApproval, "approval", "%.200v", err)
	}
	return approval, nil
}

// checkInDate fails if an approval has expired. The treasury would ignore it too, but in silence, or else
// judge it by the time before an idle spell. This signer's clock may be wrong, so it only raises the doubt.
// A pause must work whatever the clocks say.
func (c *call) checkInDate(a *charter.Approval) error {
	if a.Change.Action == charter.Pause || a.Expires.After(time.Now()) {
		return nil
	}
	switch fresh, err := c.gate.barriers.await(c.r.Context(), c.group); {
	case err != nil:
		return request.Errorf(request.CodeUnavailable, "approval", "the approval has expired by this signer's clock, and it can't check the group's time now")
	case a.Expires.After(fresh.time):
		return nil
	}
	return request.Errorf(request.CodeInvalidApproval, "approval", "the approval has expired, by the group's time")
}

// checkExists fails unless a change names the group, or one of its treasuries. The plan would ignore it in silence.
func (c *call) checkExists(treasury uint32) error {
	return c.require(func(keys *access.Keys) bool { return keys.Has(treasury) }, errNoTreasury)
}

// maxQueued is how many different approvals a queue holds, counting the one being ordered.
const maxQueued = 4

// desk passes approvals to the group, so that no replay can keep a vote from it.
//
// Each member has a queue for each treasury and action, of which one approval at a time is with the group, whether
// or not its callers are still there. Copies of an approval share one place. So all that can be in
// a vote's way is the same member's other votes for the same action. Those that are replayed give up
// their places to it: see [compareWorth].
type desk struct {
	mu     sync.Mutex
	queues map[queueKey][]*delivery // the first is being ordered
}

type queueKey struct {
	member   int
	treasury uint32
	action   charter.Action
}

type delivery struct {
	approval *charter.Approval
	done     chan struct{}
	err      error // set before done closes
}

func (v *delivery) end(err error) {
	v.err = err
	close(v.done)
}

// deliver returns once the group has ordered a, which is verified.
func (d *desk) deliver(ctx context.Context, g Group, a *charter.Approval) error {
	v := d.place(g, a)
	if v == nil {
		return errNoRoom
	}
	select {
	case <-v.done:
		return v.err
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(orderTimeout):
		return context.DeadlineExceeded
	}
}

// place returns the delivery of a, or nil if it has no place.
func (d *desk) place(g Group, a *charter.Approval) *delivery {
	d.mu.Lock()
	defer d.mu.Unlock()
	key := queueKey{a.Member, a.Change.Treasury, a.Change.Action}
	queue, stalest, present := d.queues[key], 1, g.Keys().RulesVersion(key.treasury)
	for i, v := range queue {
		if v.approval.Signature == a.Signature {
			return v
		}
		if i > 1 && compareWorth(v.approval, queue[stalest].approval, present) <= 0 {
			stalest = i
		}
	}
	switch {
	case len(queue) == 0:
		go d.serve(g, key, a)
	case len(queue) < maxQueued:
	case compareWorth(queue[stalest].approval, a, present) < 0:
		queue[stalest].end(errNoRoom)
		queue = slices.Delete(queue, stalest, stalest+1)
	default:
		return nil
	}
	v := &delivery{approval: a, done: make(chan struct{})}
	d.queues[key] = append(queue, v)
	return v
}

// compareWorth ranks approvals: those of the present version of the rules, then later ones from the nearest on,
// since the signer may be behind, and then earlier ones. Within a version, the last to expire counts longest.
func compareWorth(a, b *charter.Approval, present uint64) int {
	// An earlier version wraps around, to beyond every later one.
	return cmp.Or(cmp.Compare(b.Change.Version-present, a.Change.Version-present), a.Expires.Compare(b.Expires))
}

// serve orders a queue's approvals, from its first, until it is empty.
func (d *desk) serve(g Group, key queueKey, a *charter.Approval) {
	for a != nil {
		ctx, cancel := context.WithTimeout(context.Background(), orderTimeout)
		err := g.Approve(ctx, a)
		if err == nil && a.Change.Action != charter.Pause && a.Change.Action != charter.Resume {
			err = whyIgnored(ctx, g, a.Change)
		}
		a = d.advance(key, err)
		cancel()
	}
}

// whyIgnored returns why the group ignores a change, such as one past a limit. It says nothing of one whose version
// has passed: that may be the very change that took effect.
func whyIgnored(ctx context.Context, g Group, change charter.Change) error {
	var why error
	err := g.View(ctx, func(t *plan.View) error {
		if g.Keys().RulesVersion(change.Treasury) == change.Version {
			why = t.Objection(change)
		}
		return nil
	})
	if err != nil {
		return nil //nolint:nilerr // the approval is ordered, which is all that the answer promises
	}
	return why
}

// advance ends a queue's first delivery, and returns the next approval, or nil.
func (d *desk) advance(key queueKey, err error) *charter.Approval {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.queues[key][0].end(err)
	rest := slices.Delete(d.queues[key], 0, 1)
	if len(rest) == 0 {
		delete(d.queues, key)
		return nil
	}
	d.queues[key] = rest
	return rest[0].approval
}
