// Package convert turns the state that plans 1 to 4 leave at the cut into the live plan's. Start with [State].
//
// It rewrites the head page, the templates in flight, the held requests and the operators' approvals. All other
// pages of records, ids, events and coins stay as they are, so its time depends on neither the history nor the pool.
package convert

import (
	"errors"
	"math"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
	"quorate/internal/past/plan"
)

// The converted state's format and plan.
const format, version = 4, 5

// kindSweep is the same in both plans.
const kindSweep = 3

var (
	headKey    = paged.Key{Space: 0x10}
	accountKey = paged.Key{Space: 0x19}
)

// State converts the flushed treasury in kv, all or nothing, and doesn't sync. It leaves one that is converted
// already as it is. The new pages depend only on the old, so signers that agreed on those agree on these.
//
// Epochs and the chain of votes go on. Reports that had not taken effect are dropped, for the signers to make again.
func State(kv store.KV, c *charter.Charter) (err error) {
	if _, err := treasury.Open(kv, c.Founding()); !errors.Is(err, treasury.ErrUnconverted) {
		return err
	}
	old, err := plan.Open(kv, c)
	if err != nil {
		return err
	}
	defer paged.Catch(&err)
	f := old.End()
	for key, templates := range f.Flights {
		f.Store.Write(key, func(dst []byte) []byte { return appendTemplates(dst, templates) })
	}
	approvals(f.Store, c.Size())
	f.Store.Set(headKey, head(f, c))
	f.Store.Set(accountKey, account(f))
	return f.Store.Flush(new(store.Batch))
}

// head returns the group's page.
func head(f *plan.Final, c *charter.Charter) []byte {
	fingerprint, flights := c.Fingerprint(), codec.NewReader(f.Stored.Flights)
	b := append(numbers(nil, format), fingerprint[:]...)
	b = numbers(b, f.Requests, flights.Uvarint(), f.Totals.Confirmed, f.Epoch)
	for member := range c.Size() {
		b = codec.AppendBool(numbers(b, f.Heard[member], uint64(f.Clocks[member]), uint64(f.Rates[member])), false) // it has room
	}
	b = numbers(numbers(b, f.Now), f.Advice, 0) // no clock was set back since the treasury last saw them
	b = numbers(numbers(b, f.Votes...), len(f.Marks))
	for _, m := range f.Marks {
		b = numbers(append(numbers(b, m.Epoch), m.Hash[:]...), m.Templates)
	}
	b = numbers(append(b, make([]byte, c.Size())...), version, version, 0, 0) // the gate, at which no member has spoken
	b = append(append(b, f.LedgerHash[:]...), f.Confirmations[:]...)
	b = numbers(b, f.Position, 0, 0) // no work is left over, and no report is open
	b = numbers(append(b, f.Stored.Doubts...), f.Events)
	return append(b, flights.Peek()...)
}

// account returns the treasury's page.
func account(f *plan.Final) []byte {
	t := &f.Totals
	b := numbers(numbers(nil, f.Rate), t.Received, t.Committed, t.Submitted, t.Confirmed, t.Refused, t.Conflicts, t.Templates, t.Inputs, t.Deposits)
	b = numbers(b, 0) // none is cancelled
	b = numbers(b, t.Opening, t.Deposited, t.Paid, t.Fees)
	b = slices.Concat(b, f.Stored.Rules, []byte{1}, f.Stored.Pool) // the rules may have any of their pages
	for _, l := range f.Lines {
		b = appendLine(b, l, f.Store)
	}
	b = numbers(append(b, 0), 0, 0, 0) // requests that gather begin their wait again
	b = numbers(b, 0, 0, 0, 0, 0)      // no request has a bound on its fees yet, so no coins are guarded
	b = codec.AppendBool(numbers(b, f.Overtaken), f.Outlimited)
	b = codec.AppendBool(b, true)                      // the first epoch sees what work is left
	b = numbers(b, 0, 0, 0, 0, 0, 0)                   // it lists no requests, deposits or pages of events
	return numbers(b, f.Epoch, f.Marks[0].Epoch, 0, 0) // it was woken by the last epoch, and is on no list of work
}

func appendLine(dst []byte, l plan.FinalLine, s *paged.Store) []byte {
	queue := paged.Inline(s, paged.Key{Space: 0x13, Part: uint16(l.Mark)}, codec.NewReader(l.Queue))
	if len(l.Requests) == 0 {
		return dst
	}
	dst = append(append(dst, l.Mark+1), queue...)
	var sum bitcoin.Amount
	for _, amount := range l.Amounts {
		sum = min(sum+amount, math.MaxInt64/2) // as both plans cap what they inherit
	}
	var floor, unseen uint64
	if !slices.IsSorted(l.Requests) {
		floor = slices.Min(l.Requests)
	}
	least, most := slices.Min(l.Amounts), slices.Max(l.Amounts)
	if l.Revocable { // a review gives each its reason
		least, most, unseen = 0, 0, uint64(len(l.Requests))
	}
	return numbers(numbers(dst, sum, least, most), floor, slices.Max(l.Requests), l.Stuck, unseen)
}

// appendTemplates stores templates anew. The transactions that they stand for don't change.
func appendTemplates(dst []byte, templates []plan.FinalTemplate) []byte {
	for _, t := range templates {
		dst = numbers(dst, 0, int(t.Kind), int(t.Sequence), int(t.LockTime), len(t.Requests))
		var last uint64
		for _, request := range t.Requests {
			dst, last = numbers(dst, request-last), request
		}
		own := t.Outputs[len(t.Requests):]
		if t.Kind == kindSweep {
			dst = codec.AppendBytes(dst, own[0].Script)
		}
		dst = numbers(bitcoin.AppendCoins(dst, t.Inputs), len(own))
		for _, o := range own {
			dst = numbers(dst, o.Amount)
		}
	}
	return dst
}

func numbers[T ~int | ~int64 | ~uint64](dst []byte, list ...T) []byte {
	for _, n := range list {
		dst = codec.AppendUvarint(dst, uint64(n))
	}
	return dst
}
