package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

type (
	// Unconfirmed is what is on its way on Bitcoin, and not deep enough to count.
	Unconfirmed = wire.Unconfirmed
	// UnconfirmedDeposit may become a [Deposit], or may not. Never credit it.
	UnconfirmedDeposit = wire.UnconfirmedDeposit
	// MinedPayment is a transaction of a treasury, with its confirmations.
	MinedPayment = wire.MinedPayment
)

// tieWait is how long the last signers are awaited, when their word would decide whether something is listed.
const tieWait = time.Second

// Unconfirmed lists the deposits and payments that Bitcoin nodes have, and that are not deep enough to count. For [All] it
// covers each treasury that the key may read. On the simulated ledger it is empty.
//
// The group has agreed on none of this, and any of it can be undone. Each entry is the word of enough signers' nodes to
// include an honest one's, and so is its count of confirmations. A deposit leaves the list when [Client.Deposits] gets it.
func (c *Client) Unconfirmed(ctx context.Context) (Unconfirmed, error) {
	asked, stop := context.WithCancel(ctx)
	defer stop()
	said, n, size := sightings{}, c.counts(), c.charter.Size()
	q := asking[Unconfirmed](message{path: "unconfirmed"})
	q.heard = func(signer int, told Unconfirmed) {
		_, again := said[signer]
		said[signer] = told
		if !again && len(said) == n.panel {
			time.AfterFunc(tieWait, stop)
		}
	}
	q.forget = func() { clear(said) }
	q.need = func() int {
		if len(said) >= n.panel && said.couldGrow(n.weakQuorum, size) {
			return size - len(said)
		}
		return max(n.panel-len(said), 0)
	}
	switch err := consult(asked, c, q); {
	case err == nil:
	case asked.Err() == nil || ctx.Err() != nil:
		return Unconfirmed{}, err
	case len(said) < n.panel: // the members changed during the wait
		return c.Unconfirmed(ctx)
	}
	merged := said.merge(n.weakQuorum)
	merged.Depth = int64(c.charter.Chain.Confirmations)
	return merged, nil
}

// CountConfirmations sets the Confirmations of each result that is Submitted, by [Client.Unconfirmed]. They stay 0 for a
// transaction that is in no block, or that has been confirmed since the result was read.
func (c *Client) CountConfirmations(ctx context.Context, results []Result) error {
	if !c.charter.OnBitcoin() || !slices.ContainsFunc(results, func(r Result) bool { return r.Status == Submitted }) {
		return nil
	}
	now, err := c.Unconfirmed(ctx)
	depths := map[string]int64{}
	for _, p := range now.Payments {
		depths[p.TxID] = p.Confirmations
	}
	for i := range results {
		if results[i].Status == Submitted {
			results[i].Confirmations = depths[results[i].TxID]
		}
	}
	return err
}

// sightings has each signer's latest list.
type sightings map[int]Unconfirmed

// depths has, for each entry without its confirmations, what each signer that lists it gives for them.
type depths[T comparable] map[T]map[int]int64

func (d depths[T]) add(entry T, signer int, confirmations int64) {
	if d[entry] == nil {
		d[entry] = map[int]int64{}
	}
	d[entry][signer] = max(confirmations, 0)
}

// vouched returns the most confirmations that a weak quorum gives an entry, and false if fewer list it.
func (d depths[T]) vouched(entry T, weakQuorum int) (int64, bool) {
	if len(d[entry]) < weakQuorum {
		return 0, false
	}
	return charter.NthHighest(slices.Collect(maps.Values(d[entry])), weakQuorum), true
}

// couldGrow reports whether so many further signers could bring some entry to a weak quorum.
func (d depths[T]) couldGrow(weakQuorum, unheard int) bool {
	for _, signers := range d {
		if len(signers) < weakQuorum && len(signers)+unheard >= weakQuorum {
			return true
		}
	}
	return false
}

func (s sightings) tally() (depths[UnconfirmedDeposit], depths[MinedPayment]) {
	deposits, payments := depths[UnconfirmedDeposit]{}, depths[MinedPayment]{}
	for signer, told := range s {
		for _, d := range told.Deposits {
			entry := d
			entry.Confirmations = 0
			deposits.add(entry, signer, d.Confirmations)
		}
		for _, p := range told.Payments {
			payments.add(MinedPayment{TxID: p.TxID, Treasury: p.Treasury}, signer, p.Confirmations)
		}
	}
	return deposits, payments
}

// couldGrow reports whether the signers that are yet to answer could add to the list. Unless they are asked, a deposit
// that only some mempools have would come and go with each choice of signers.
func (s sightings) couldGrow(weakQuorum, size int) bool {
	deposits, payments := s.tally()
	return deposits.couldGrow(weakQuorum, size-len(s)) || payments.couldGrow(weakQuorum, size-len(s))
}

func (s sightings) merge(weakQuorum int) Unconfirmed {
	merged := Unconfirmed{Deposits: []UnconfirmedDeposit{}, Payments: []MinedPayment{}}
	deposits, payments := s.tally()
	for d := range deposits {
		held := d
		held.Dropped = false
		_, outvoted := deposits.vouched(held, weakQuorum)
		if confirmations, ok := deposits.vouched(d, weakQuorum); ok && (!d.Dropped || !outvoted) {
			d.Confirmations = confirmations
			merged.Deposits = append(merged.Deposits, d)
		}
	}
	for p := range payments {
		if confirmations, ok := payments.vouched(p, weakQuorum); ok {
			merged.Payments = append(merged.Payments, MinedPayment{TxID: p.TxID, Treasury: p.Treasury, Confirmations: confirmations})
		}
	}
	var omitted []int64
	for _, told := range s {
		omitted = append(omitted, max(told.OmitsUpTo, 0))
	}
	merged.OmitsUpTo = charter.NthHighest(omitted, weakQuorum)
	slices.SortFunc(merged.Deposits, compareUnconfirmed)
	slices.SortFunc(merged.Payments, func(a, b MinedPayment) int {
		return cmp.Or(cmp.Compare(b.Confirmations, a.Confirmations), cmp.Compare(a.TxID, b.TxID))
	})
	return merged
}

func compareUnconfirmed(a, b UnconfirmedDeposit) int {
	switch {
	case a.Dropped == b.Dropped:
		return cmp.Or(cmp.Compare(b.ExpectedAmount, a.ExpectedAmount), cmp.Compare(a.TxID, b.TxID), cmp.Compare(a.Index, b.Index))
	case a.Dropped:
		return 1
	}
	return -1
}
