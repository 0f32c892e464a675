package main

import (
	"fmt"
	"slices"
	"time"
)

type status int8

const (
	unknown status = iota
	received
	committed
	submitted
	confirmed
	refused
	statuses
)

// pending comes before received, in runs with many treasuries.
const pending = "pending"

var statusNames = [statuses]string{"unknown", "received", "committed", "submitted", "confirmed", "refused"}

func (s status) String() string { return statusNames[s] }

// parseStatus returns -1 for a word that is no status.
func parseStatus(name string) status { return status(slices.Index(statusNames[:], name)) }

// A sighting is a moment of one call, with enough to find the call in the record.
type sighting struct {
	at     time.Duration
	signer int8
	kind   uint8 // 1 + its place in sightingKinds; 0: there was none
}

var sightingKinds = []string{
	kindSubmit, kindStatus, kindList, kindEvents, kindConfirmations, kindHearsay, kindCommand, kindOrders, kindLookup, kindAllEvents,
	kindBooks, kindScreened, kindRelease, kindUnconfirmed, kindBump, kindCalmBump,
}

func sight(e *entry, at time.Duration) sighting {
	return sighting{at, int8(e.Signer), uint8(1 + slices.Index(sightingKinds, e.Kind))}
}

func (s sighting) seen() bool { return s.kind != 0 }

func (s sighting) String() string {
	if !s.seen() {
		return "never"
	}
	return fmt.Sprintf("%.6fs (%s, signer %d)", s.at.Seconds(), sightingKinds[s.kind-1], s.signer)
}

// after reports whether both happened, and s strictly later.
func (s sighting) after(t sighting) bool { return s.seen() && t.seen() && s.at > t.at }

func (s *sighting) keepEarliest(t sighting) {
	if !s.seen() && t.seen() || s.after(t) {
		*s = t
	}
}

func (s *sighting) keepLatest(t sighting) {
	if !s.seen() || t.after(*s) {
		*s = t
	}
}

// A request sums up all that the record says about one id, in a fixed size.
//
// A status is a register that only rises, at moments that no client chooses. Its reads are
// linearizable exactly if none began after another had returned a later status, and none
// returned a status before the request was sent. So it is enough to keep, for each status, the
// first return and the last call, and the order of the record doesn't matter.
type request struct {
	firstReturn, lastCall [statuses]sighting

	sent      sighting // the first call with a valid form and a key that may be listed
	sentForms uint16
	calledNew sighting // the last submission that was answered without "retry"
	wasShort  bool     // it was told short_of_volume

	described bool // the signers have given its content and number
	form      form
	number    uint64
	txid      string
	vout      uint32
	refusal   string // its code

	spelling struct { // the last form that was recognised, since encoding an address is slow
		form    form
		address string
	}

	admittedAt uint64 // the sequence of its first event
	provedAt   uint64 // the ledger position in its confirmation's receipt
	announced  bool   // by the stream of confirmations

	streamed [len(streamFilters)]uint8 // the statuses that each stream has shown
	listed   uint32                    // the passes through the list that have shown it

	payments int // on the ledger, where the rest describes the first
	paidForm form
	paidTxID string
	paidVout uint32
	paidAt   uint64
	fee      int64
	follows  bool // another request of its transaction comes first, and stands for that and its fee
}

// first is when the request was first heard to have any of the statuses from..to.
func (r *request) first(from, to status) (s sighting) {
	for _, t := range r.firstReturn[from : to+1] {
		s.keepEarliest(t)
	}
	return s
}

func (r *request) wasSent(f form) bool { return r.sentForms&(1<<f) != 0 }
