package store

import "errors"

// ErrAbsent is wrapped by every error that means stored data has been moved away, and can be fetched back.
var ErrAbsent = errors.New("stored data is not on this disk")

// maxMisses bounds the work of finding out what else is absent.
const maxMisses = 32

// Misses gathers the errors of reads that don't depend on one another, so that what they lack can be fetched at once.
type Misses []error

// Note takes a read's result, and reports whether to go on to the next. An error other than [ErrAbsent] replaces the
// misses, which would otherwise hide it.
func (m *Misses) Note(err error) bool {
	switch {
	case err == nil:
		return true
	case !errors.Is(err, ErrAbsent):
		*m = Misses{err}
		return false
	}
	*m = append(*m, err)
	return len(*m) < maxMisses
}

// Err returns nil, the only error, or all of them joined in order.
func (m *Misses) Err() error {
	if len(*m) == 1 {
		return (*m)[0]
	}
	return errors.Join(*m...)
}
