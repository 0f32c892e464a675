package plan

import (
	"quorate/internal/base/invariant"
	"quorate/internal/base/store"
	"quorate/internal/core/access"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/receipt"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/ids"
	"quorate/internal/identity/charter"
)

// Runner holds the plan, and runs one job on it at a time. It is for use by one goroutine.
//
// Invariant: status, flights, lines and keys are those after the last epoch whose result was taken.
type Runner struct {
	treasury *treasury.Treasury
	members  int
	keys     *access.Keys
	trail    *trail

	status  *Status
	flights *treasury.FlightsCopy
	lines   lines

	loan    *Loan  // nil while the plan is at home
	waiting []read // oldest first
	closed  error  // why reads fail, once they do
}

// Open loads the plan from a state. filters may be nil: see [treasury.Treasury.KeepFilters].
func Open(state store.KV, c *charter.Committee, filters *ids.Cache) (*Runner, error) {
	t, err := treasury.Open(state, c)
	if err != nil {
		return nil, err
	}
	if filters != nil {
		t.KeepFilters(filters)
		t.CacheRules(filters.BudgetSize() / 2) // so it is about a quarter of the heap
	}
	return Over(t, state, c.Charter)
}

// Over takes over a plan that is open already on a state.
func Over(t *treasury.Treasury, state store.KV, c *charter.Charter) (*Runner, error) {
	keys, err := access.Load(t)
	if err != nil {
		return nil, err
	}
	trail, err := openTrail(state)
	if err != nil {
		return nil, err
	}
	return &Runner{treasury: t, members: c.Size(), keys: keys, trail: trail, status: statusOf(t, c.Size()), flights: t.CopyFlights()}, nil
}

func (r *Runner) home() *treasury.Treasury {
	invariant.Assert(!r.Lent(), "nothing but its loan touches a plan that is lent")
	return r.treasury
}

// Status returns that of the last [Result], or of the state that was opened.
func (r *Runner) Status() *Status { return r.status }

// Flights returns the templates in flight, as the results so far have left them. Reading them doesn't touch the plan.
func (r *Runner) Flights() *treasury.Flights { return &r.flights.Flights }

// Keys returns the index of the policies, which follows each epoch. Other goroutines may read it.
func (r *Runner) Keys() *access.Keys { return r.keys }

// Treasury returns the plan itself, to one who runs no jobs meanwhile: the salvage of a stopped signer, or a check in the
// simulation. test/layout bars all other callers.
func (r *Runner) Treasury() *treasury.Treasury { return r.treasury }

// Try returns the vote that [Runner.Apply] would give, and changes nothing. It may decline: see [treasury.Treasury.Foresee].
func (r *Runner) Try(epoch uint64, in []treasury.Input) (vote receipt.Hash, ok bool, err error) {
	foreseen, ok := r.home().Foresee(epoch, in)
	return foreseen.Hash, ok, r.treasury.Err()
}

// Flush writes the plan's changes to its state, together with b.
func (r *Runner) Flush(b *store.Batch) error { return flush(r.home(), b) }

func flush(t *treasury.Treasury, b *store.Batch) error {
	checkpoint.Settled(t.Settled()).Declare(b)
	return t.Flush(b)
}

// Presave does a part of the next flush's work.
func (r *Runner) Presave() error { return r.home().Presave() }
