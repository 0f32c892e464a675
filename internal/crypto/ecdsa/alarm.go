package ecdsa

import "sync/atomic"

// Alarm records that a check has failed, and can't be lowered. A fault of the program or the
// processor concerns every key, so the signers of a process share one. The zero value is ready.
type Alarm struct {
	// Raised, if it is set, is called once, with the first cause.
	Raised func(cause error)

	cause atomic.Pointer[error]
}

// Raise leaves all further signing to libsecp256k1 alone.
func (a *Alarm) Raise(cause error) {
	if a.cause.CompareAndSwap(nil, &cause) && a.Raised != nil {
		a.Raised(cause)
	}
}

// Cause returns why the alarm was raised, or nil.
func (a *Alarm) Cause() error {
	if cause := a.cause.Load(); cause != nil {
		return *cause
	}
	return nil
}
