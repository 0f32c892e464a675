package plan

import (
	"time"

	"quorate/internal/base/uptime"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// Direct is the queries that still go round the border: they read the plan at once, outside any job. The runner can't have a
// goroutine of its own while there is one. So add none. test/layout lists each call, with what could take its place.
//
// The methods are documented at [treasury.Treasury].
type Direct interface {
	Account(n uint32) (treasury.Account, error)
	First() treasury.Account
	InMemory(n uint32) bool
	TakeWoken() []uint32

	Request(number uint64) (request.Record, error)
	WasSubmitted(template uint64) bool
	Ranges(from int) ([]ledger.Range, error)
	Wants(*charter.Approval) bool

	AwaitsClock(member int, now time.Time, up uptime.Reading) (at time.Time, awaited bool)
	GatherEnds(member int, now time.Time) (at time.Time, awaited bool)
}

// Direct returns those queries.
func (r *Runner) Direct() Direct { return r.treasury }
