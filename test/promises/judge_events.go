package main

import (
	"cmp"
	"hash/maphash"
	"net/http"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// An eventLog is the one list of events that all signers must show.
type eventLog struct {
	list      []event // from the opening cursor on
	histories []entry
	fees      map[string]int64 // by txid, until the ledger bears the event out
	exact     int              // balances that the events fix to the satoshi
}

// An event is a request's change of status, or with the status unknown a deposit, or with ofTransaction that.
type event struct {
	subject uint64 // the request, or a mix of the coin's txid and index
	amount  int64
	status  status
	seen    bool
}

const ofTransaction = statuses

func (j *judge) addEvents(e *entry) {
	for _, res := range e.Results {
		r, st := j.observe(e, res)
		if r == nil {
			continue
		}
		shown := &r.streamed[e.Reader]
		if skipped := st > received && st <= confirmed && *shown&(1<<(st-1)) == 0; skipped && e.Reader != confirmedOnly {
			j.violate(wrongStream, "stream %d shows %s as %v before %v, at %v", e.Reader, res.ID, st, st-1, sight(e, e.Return))
		}
		*shown |= 1 << st
		if st == received {
			r.admittedAt = res.Sequence
		}
		n, _ := j.Tag.number(res.ID)
		j.addEvent(e, res.Sequence, event{uint64(n), res.Amount, st, true})
	}
	for _, d := range e.Deposits {
		txid, err := chainhash.NewHashFromStr(d.TxID)
		if err != nil {
			j.violate(wrongStream, "the deposit %+v at %v", d, sight(e, e.Return))
			continue
		}
		coin := wire.OutPoint{Hash: *txid, Index: d.Index}
		j.deposits[e.Reader][coin], j.coins[coin] = d.Amount, d.Amount
		j.addEvent(e, d.Sequence, event{maphash.Comparable(coinSeed, coin), d.Amount, unknown, true})
	}
	for _, t := range e.TxEvents {
		j.events.fees[t.TxID] = t.Fee
		j.addEvent(e, t.Sequence, event{maphash.String(coinSeed, t.TxID), t.Fee, ofTransaction, true})
	}
	if e.Cursor > 0 {
		if e.Cursor < j.cursors[e.Reader] {
			j.violate(wrongStream, "stream %d went from cursor %d to %d at %v", e.Reader, j.cursors[e.Reader], e.Cursor, sight(e, e.Return))
		}
		j.cursors[e.Reader] = e.Cursor
	}
}

func (e *entry) events() uint64 { return uint64(len(e.Results) + len(e.Deposits) + len(e.TxEvents)) }

var coinSeed = maphash.MakeSeed()

// addEvent puts an event of an unfiltered stream in its place. The run has one requester, so
// such a stream leaves out no sequence.
func (j *judge) addEvent(e *entry, sequence uint64, ev event) {
	if e.Reader == confirmedOnly {
		return
	}
	if sequence <= max(e.After, j.Cursor) || sequence > e.After+e.events() {
		j.violate(eventsDiffer, "event %d is in a run that follows %d, at %v", sequence, e.After, sight(e, e.Return))
		return
	}
	i := int(sequence - j.Cursor - 1)
	for len(j.events.list) <= i {
		j.events.list = append(j.events.list, event{})
	}
	if before := j.events.list[i]; before.seen && before != ev {
		j.violate(eventsDiffer, "event %d is %+v at %v, and was %+v", sequence, ev, sight(e, e.Return), before)
	}
	j.events.list[i] = ev
}

func (j *judge) addFuture(e *entry) {
	if e.Error == nil && e.HTTP == http.StatusOK {
		j.violate(wrongCursor, "signer %d began the stream %s at %v", e.Signer, e.Path, e.Return)
	} else if e.Error != nil && e.Error.Code == "cursor_ahead" {
		j.tally.futures++
	}
}

// checkEventLog checks that every signer ends with the same events, and that they explain each balance.
func (j *judge) checkEventLog() {
	for txid, fee := range j.events.fees {
		j.violate(wrongStream, "an event has %s with a fee of %d, and the ledger doesn't", txid, fee)
	}
	all := j.events.histories
	if len(all) < len(j.end.Balances) {
		j.violate(eventsDiffer, "only %d of %d signers gave all their events", len(all), len(j.end.Balances))
	}
	for _, h := range all {
		if h.Note != all[0].Note || h.Cursor != all[0].Cursor {
			j.violate(eventsDiffer, "signers %d and %d end with other events, at cursors %d and %d", h.Signer, all[0].Signer, h.Cursor, all[0].Cursor)
		}
	}
	slices.SortFunc(j.balances, func(a, b entry) int { return cmp.Compare(a.Balances[0].Cursor, b.Balances[0].Cursor) })
	sum, counted := sums{money: j.Opening.Unspent}, j.Cursor
	for _, e := range j.balances {
		for ; counted < e.Balances[0].Cursor; counted++ {
			i := counted - j.Cursor
			if i >= uint64(len(j.events.list)) || !j.events.list[i].seen {
				j.violate(eventsDiffer, "no stream showed event %d, which signer %d's balance counts at %v", counted+1, e.Signer, e.Return)
				return
			}
			j.count(&sum, j.events.list[i])
		}
		j.checkAgainst(sum, e)
	}
}

// sums are what the events up to a cursor add up to.
type sums struct {
	money                       int64 // before any fee
	admittedFees, committedFees int64
	open                        int64 // requests that are admitted and not confirmed, one for each transaction
}

func (j *judge) count(s *sums, ev event) {
	switch ev.status {
	case unknown:
		s.money += ev.amount
	case received:
		s.money -= ev.amount
		s.admittedFees += j.requests[ev.subject].fee
		if !j.requests[ev.subject].follows {
			s.open++
		}
	case committed:
		s.committedFees += j.requests[ev.subject].fee
	case confirmed:
		if !j.requests[ev.subject].follows {
			s.open--
		}
	}
}

// checkAgainst compares a balance with the events up to its cursor. A fee leaves the balance with
// its template, which is no event. So the figure is exact only while no request waits for a
// template and no internal transaction is in flight, and otherwise lies between two bounds.
func (j *judge) checkAgainst(s sums, e entry) {
	b := e.Balances[0]
	unconfirmed := b.Waiting + b.InFlight - s.open // internal transactions, at most
	least, most := s.committedFees, s.admittedFees
	if b.Waiting == 0 {
		least = most
	}
	var dearest int64
	for _, t := range j.internal {
		if t.Position <= b.Position {
			least += t.Fee
		}
		if t.Position <= b.Position+1 { // an epoch may apply only part of an entry
			most += t.Fee
		}
		dearest = max(dearest, t.Fee)
	}
	most += unconfirmed * dearest
	if least == most {
		j.events.exact++
	}
	if fees := s.money - b.Balance; unconfirmed < 0 || fees < least || fees > most {
		j.violate(balanceVsEvents, "signer %d at %v: %+v; its events leave %d requests open, and %d to %d satoshis", e.Signer, e.Return, b, s.open, s.money-most, s.money-least)
	}
}
