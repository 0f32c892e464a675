package catchup

import (
	"slices"
	"time"

	"quorate/internal/base/invariant"
	"quorate/internal/core/checkpoint"
)

// download divides the missing segments among peers. Each is asked of one peer, so that a slow link
// carries it once. Only when nothing else is left does an idle peer repeat the work of one that is late.
//
// Invariant: each needed segment is in the queue, or in a part.
type download struct {
	needed map[string]checkpoint.Segment // by id: those not stored yet
	queue  []checkpoint.Segment          // those that no peer is asked for; some may have come since
	parts  []part                        // by peer
}

// part is the segments that one peer has yet to deliver. It outlasts its query, and even the state that
// it was meant for, since whatever still arrives may be of use.
type part struct {
	segments []checkpoint.Segment
	start    []byte    // of the only segment, if that takes several chunks
	since    time.Time // when it was given out, or last repeated
	promised bool      // the peer has said that it holds these very segments

	query    uint64
	body     []byte
	answered bool
}

func (p *part) size() (bytes int) {
	for _, s := range p.segments {
		bytes += int(s.Size)
	}
	return bytes - len(p.start)
}

func (p *part) ids() (ids []string) {
	for _, s := range p.segments {
		ids = append(ids, s.ID)
	}
	return ids
}

// need begins on a new list, which may be empty.
func (d *download) need(missing []checkpoint.Segment) {
	d.needed = make(map[string]checkpoint.Segment, len(missing))
	for _, s := range missing {
		d.needed[s.ID] = s
	}
	out := map[checkpoint.Segment]bool{}
	for peer := range d.parts {
		p := &d.parts[peer]
		p.promised = false
		for _, s := range p.segments {
			out[s] = true
		}
	}
	d.queue = slices.DeleteFunc(missing, func(s checkpoint.Segment) bool { return out[s] })
}

func (d *download) needs(s checkpoint.Segment) bool { return d.needed[s.ID] == s }

// release takes a peer's part back.
func (d *download) release(peer int) {
	d.queue, d.parts[peer] = append(d.queue, d.parts[peer].segments...), part{}
}

// assign gives an idle peer about size bytes to fetch, if there is anything that it should. At its
// speed, a part of a given size would take timeFor.
func (d *download) assign(now time.Time, peer, size int, timeFor func(bytes int) time.Duration) (p *part, ok bool) {
	p = &d.parts[peer]
	if len(p.start) > 0 && d.needs(p.segments[0]) {
		p.promised = true
		return p, true
	}
	d.release(peer)
	var taken []checkpoint.Segment
	taken, d.queue = d.first(d.queue, size)
	for other := 0; other < len(d.parts) && taken == nil; other++ {
		if late := &d.parts[other]; len(late.segments) > 0 && now.Sub(late.since) >= hedgeAfter+2*timeFor(late.size()) {
			taken, _ = d.first(late.segments, late.size())
			late.since = now
		}
	}
	*p = part{segments: taken, since: now, promised: taken != nil}
	return p, taken != nil
}

// first splits a list after the needed segments that fit in size bytes, or else after one.
func (d *download) first(list []checkpoint.Segment, size int) (taken, rest []checkpoint.Segment) {
	for ; len(list) > 0 && len(taken) < maxSegments; list = list[1:] {
		if s := list[0]; d.needs(s) {
			if size -= int(s.Size); size < 0 && taken != nil {
				break
			}
			taken = append(taken, s)
		}
	}
	return taken, list
}

// receive keeps the answer to a peer's last query for segments, however late it is.
func (d *download) receive(peer int, reply Reply) {
	if p := &d.parts[peer]; p.query == reply.ID && p.query != 0 {
		p.query, p.body, p.answered = 0, reply.Body, true
	}
}

// store puts the segments that a peer's answer completes. It returns errUseless or [checkpoint.ErrMismatch]
// if that was not all that the peer owed. It may be a liar, or have a damaged segment.
func (d *download) store(peer, chunkSize int, into *checkpoint.Copy) error {
	p := &d.parts[peer]
	invariant.Assert(p.answered && into != nil, "segments are stored only from an answer, into a listed copy")
	data, owed := p.body, min(p.size(), chunkSize)
	p.body, p.answered = nil, false
	if len(data) > p.size() {
		return errUseless
	}
	short := len(data) < owed
	if len(p.start) > 0 {
		data, p.start = append(p.start, data...), nil
	}
	for len(p.segments) > 0 && uint64(len(data)) >= p.segments[0].Size {
		s := p.segments[0]
		if d.needs(s) {
			if err := into.Put(s, data[:s.Size]); err != nil {
				return err
			}
			delete(d.needed, s.ID)
		}
		p.segments, data = p.segments[1:], data[s.Size:]
	}
	if short {
		return errUseless
	}
	p.start = slices.Clone(data)
	return nil
}
