package replica

import (
	"time"

	"quorate/internal/core/plan"
	"quorate/internal/core/request"
)

// Reader is a replica whose reads wait in one caller's turn.
type Reader struct {
	*Replica
	caller Caller
}

// For returns the replica as a caller reads it.
func (r *Replica) For(c Caller) Reader { return Reader{r, c} }

// Read is [Reader.Read] for the signer itself.
func (r *Replica) Read(now time.Time, job plan.Job, done func(error)) {
	r.For(Caller{}).Read(now, job, done)
}

// ReadStatuses is [Reader.ReadStatuses] for the signer itself.
func (r *Replica) ReadStatuses(now time.Time, job plan.Job, done func(error)) {
	r.For(Caller{}).ReadStatuses(now, job, done)
}

// ReadRules is [Reader.ReadRules] for the signer itself.
func (r *Replica) ReadRules(now time.Time, n uint32, job plan.Job, done func(error)) {
	r.For(Caller{}).ReadRules(now, n, job, done)
}

// Lookup is [Reader.Lookup] for the signer itself.
func (r *Replica) Lookup(now time.Time, refs []request.Ref, done func([]request.Record, error)) {
	r.For(Caller{}).Lookup(now, refs, done)
}
