package treasury

import "slices"

// A sieve finds one treasury's events among the group's, by its list of requests. It reads no other treasury's record, so
// a quiet treasury can catch up with a busy group.
type sieve struct {
	Account
	windows [1 << kindBits]window // by kind of event, since each moves through the requests at its own place
	found   uint64                // the request of the last event that was not skipped
}

// A window has the treasury's requests from one number up to, but without, another.
type window struct {
	from, to uint64
	own      []uint64
}

// windowReach is how far a window extends on either side. Events of one kind are seldom further out of order.
const windowReach = 4096

// skip returns the index of the treasury's first event in a run from an index on, or the run's length. A nil sieve skips none.
func (s *sieve) skip(page *eventPage, run eventRun, i uint64) uint64 {
	for s != nil && i < run.count {
		switch n := run.first + i; {
		case run.kind != deposit && run.kind != uncrediting && !run.kind.isTransaction():
			next := s.nextRequest(&s.windows[run.kind], n)
			if next == n {
				s.found = n
				return i
			}
			i = min(next-run.first, run.count)
		case run.kind == deposit && page.deposits[n].Treasury == s.number, run.kind == transaction && s.group.logged(n).treasury == s.number:
			return i
		case run.kind == writingOff && s.group.writtenOff(n).Treasury == s.number:
			return i
		case run.kind == uncrediting && s.group.readLate(partUncredited, n).Treasury == s.number:
			return i
		default:
			i++
		}
	}
	return i
}

// nextRequest returns n if that is one of the treasury's requests, and otherwise a higher number with none before it.
func (s *sieve) nextRequest(w *window, n uint64) uint64 {
	if n < w.from || n >= w.to {
		*w = window{max(n, windowReach+1) - windowReach, n + windowReach, w.own[:0]}
		for number := range s.requestsFrom(w.from) {
			if number >= w.to {
				w.to = number
				break
			}
			w.own = append(w.own, number)
		}
	}
	if i, _ := slices.BinarySearch(w.own, n); i < len(w.own) {
		return w.own[i]
	}
	return w.to
}
