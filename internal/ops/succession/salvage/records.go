package salvage

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// Records is what the requesters say that they sent.
type Records struct {
	Sent []Sent
	// From names those who have given all that they sent, even if that is nothing.
	From []string
	// ByHand is the transactions that a wallet made. Their lock times are no tags.
	ByHand []bitcoin.TxID
}

// Sent is a withdrawal from a requester's own records.
type Sent struct {
	Requester string
	client.Withdrawal
	Unpaid bool // the requester says that the group did not pay this id, whatever its other records list
	Receipt

	script []byte // set by [Records.prepare]
}

type name struct{ requester, id string }

func (rs Records) unpaid() map[name]bool {
	unpaid := map[name]bool{}
	for _, w := range rs.Sent {
		if w.Unpaid {
			unpaid[name{w.Requester, w.ID}] = true
		}
	}
	return unpaid
}

// Unheard is the requesters whose records are needed, and missing.
type Unheard []string

func (u Unheard) Error() string {
	return fmt.Sprintf("the data folder may have forgotten requests of %s, and a refusal leaves no trace on the ledger", strings.Join(u, ", "))
}

// allHeard fails unless every requester has given its records. No folder shows that it is up to date,
// and the successor would pay an id whose refusal is forgotten.
func (rs Records) allHeard(disk treasury.Remains) error {
	if missing := slices.DeleteFunc(disk.Requesters(), func(name string) bool { return slices.Contains(rs.From, name) }); len(missing) > 0 {
		return Unheard(missing)
	}
	return nil
}

// Unwitnessed is the requests that have no payment on the ledger, and would look the same if the ledger trailed.
type Unwitnessed []request.Record

func (u Unwitnessed) Error() string {
	return fmt.Sprintf("%d requests have no payment on the ledger, and nothing shows that it is up to date", len(u))
}

// allWitnessed wants its requester's word that an id is unpaid, if the records give it a txid, or if there is no
// folder to hold the ledger against.
func (rs Records) allWitnessed(disk treasury.Remains, paid *Payments, outcomes map[uint64]request.Record) error {
	unpaid, hasTxID := rs.unpaid(), map[name]bool{}
	for _, w := range rs.Sent {
		if w.TxID != (bitcoin.TxID{}) {
			hasTxID[name{w.Requester, w.ID}] = true
		}
	}
	noFolder := disk.Requests() == 0 && disk.Position() <= disk.Charter().Opening.Position
	var doubted Unwitnessed
	for _, r := range outcomes {
		id, hidden := name{r.Requester, r.ID}, string(r.Script) == paid.own // such a payment looks like change
		if r.Status == request.Received && !unpaid[id] && !hidden && (hasTxID[id] || noFolder) {
			doubted = append(doubted, r)
		}
	}
	if doubted == nil || paid.Trusted {
		return nil
	}
	slices.SortFunc(doubted, byNumber)
	return doubted
}

// prepare returns a copy of the records with their addresses read, and their receipts. It fails if a record
// is not for this group, or if the ledger lacks what the signer saw there.
func (rs Records) prepare(disk treasury.Remains, paid *Payments) (_ Records, told receipts, err error) {
	rs.Sent = slices.Clone(rs.Sent)
	for i := 0; i < len(rs.Sent) && err == nil; i++ {
		err = rs.Sent[i].parse(disk)
	}
	if err == nil {
		told, err = rs.receipts(disk, paid)
	}
	return rs, told, errors.Join(err, paid.cover(disk))
}

func (w *Sent) parse(disk treasury.Remains) (err error) {
	if w.script, err = bitcoin.ParseAddress(disk.Charter().Network, w.Address); err != nil {
		return fmt.Errorf("%s's request %q: %w", w.Requester, w.ID, err)
	}
	if !disk.Knows(w.Requester) {
		return fmt.Errorf("the data folder knows no requester %q; if one of exactly that name was listed later, give it with --new-requester", w.Requester)
	}
	return nil
}

// record returns the withdrawal as an unpaid request with no number.
func (w *Sent) record() request.Record {
	return request.Record{Requester: w.Requester, ID: w.ID, Script: w.script, Amount: bitcoin.Amount(w.Amount), Status: request.Received}
}

// forgotten returns the sent ids that the signer lacks.
func (rs Records) forgotten(disk treasury.Remains) (map[name]bool, error) {
	lacking := map[name]bool{}
	for _, w := range rs.Sent {
		if number, err := disk.Number(new(w.record())); err != nil {
			return nil, err
		} else if number == 0 {
			lacking[name{w.Requester, w.ID}] = true
		}
	}
	return lacking, nil
}
