package plan

import (
	"time"

	"quorate/internal/core/access"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/identity/charter"
)

// View is the plan, as one read job sees it: between two epochs, with no way to change what it derives.
//
// It is valid only during that job, and so is any [treasury.Account] that it gives. Even a read changes the plan's caches, so
// a later use could race with an epoch. It panics instead. All else that the methods return may be kept.
type View struct{ queries }

// A Job reads the plan. It runs on the goroutine that uses the runner, but may run later than it was asked for.
type Job = func(*View) error

// queries are the methods of [treasury.Treasury] that a job may call. They are documented there.
type queries interface {
	// The whole group.
	Version() int
	Time() time.Time
	Position() uint64
	Overview() treasury.Overview
	Closing() treasury.Closing

	// Its treasuries.
	access.Policies
	Account(n uint32) (treasury.Account, error)
	First() treasury.Account
	Summary() treasury.Summary
	Created() []charter.Created
	InMemory(n uint32) bool
	Ranges(from int) ([]ledger.Range, error)

	// Requests and events.
	Requests() uint64
	Request(number uint64) (request.Record, error)
	Lookup(requester, id string) (request.Record, error)
	Recorded(b *request.Batch, item int) bool
	AnswerOld(number uint64, w *request.Withdrawal) (request.Answer, error)
	Itemize(*request.Record) error
	Bars(script []byte) (barred, known bool, err error)
	Uncredited(setAside bool, after uint64, limit int) (treasury.UncreditedPage, error)
	Cursor() uint64
	Events(after, until uint64, f treasury.Filter, limit int) (events []treasury.Event, next uint64, err error)

	// Rules, and changes to them.
	Rules() treasury.Rules
	History(n uint32, from uint64, limit int) (list []treasury.Amendment, more bool, err error)
	FirstPolicy(n uint32) (*charter.Policy, error)
	CountsExpiredVote(n uint32, now time.Time) bool
	Wants(*charter.Approval) bool
	Objection(charter.Change) error
	Preview(charter.Change) (treasury.Preview, error)

	// What a closed group hands over.
	Closed() bool
	Handover() (h handover.Header, unsettled uint64)
	Bequests(from uint32) ([]treasury.Bequest, error)
	Unassigned(page uint64) (payments []handover.Payment, more bool, err error)
}

// Look runs a job at once, on a plan that the caller holds.
func Look(t *treasury.Treasury, job Job) error {
	v := &View{t}
	defer func() { v.queries = nil }()
	return job(v)
}
