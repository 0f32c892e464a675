package group

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/core/backup"
	"quorate/internal/core/order"
)

// factTrace is a [trace] in a backup's entry. Release 0.6.0 wrote none.
const factTrace store.Fact = "group/trace"

// trace is what a later disk must have, to pass for one that has not gone back: see [State.lacks].
type trace struct {
	durable order.Ref // the member's last block that a power loss could not take from its disk
	next    uint64    // the epoch after its last
	// attested is the [Tracer]'s, of the last epoch that a quorum has attested. A member that has derived a
	// wrong state could never keep the trace of a later one.
	attested []byte
}

func (t trace) encode() []byte {
	return append(binary.AppendUvarint(t.durable.Append(nil), t.next), t.attested...)
}

func (s *State) readTrace(last *backup.Last) trace {
	if last.Facts[factTrace] == nil {
		return trace{}
	}
	r := codec.NewReader(last.Facts[factTrace])
	return trace{s.parser.Group.ReadRef(r), r.Uvarint(), r.Take(r.Len())}
}

// tracing keeps the [Tracer]'s trace for the backup's next entry.
type tracing struct {
	latest  []byte
	of      uint64    // its epoch
	newFrom time.Time // since when no entry has had it; zero if one has
}

// noteTrace reads the state, so a repair must be able to follow it. The last epochs before a lull are attested after the
// member's last block, so their trace gets an entry of its own.
func (m *Member) noteTrace(now time.Time) {
	b, tr, s := m.backing, &m.backing.tracing, m.state
	if b.stream == nil || s == nil {
		return
	}
	t, traces := s.machine.(Tracer)
	link := cmp.Or(s.outcomes.At(s.outcomes.Attested()), s.outcomes.Links()[0])
	if traces && (tr.latest == nil || link.Height > tr.of) {
		latest, err := t.Trace(link)
		if !m.OK(err) {
			return
		}
		if tr.latest != nil && tr.newFrom.IsZero() && !bytes.Equal(latest, tr.latest) {
			tr.newFrom = now
		}
		tr.latest, tr.of = latest, link.Height
	}
	if !tr.newFrom.IsZero() && b.Reached(now, tr.newFrom.Add(restAfter)) {
		tr.newFrom = time.Time{}
		b.ask()
	}
}

// describeTrace adds the trace to the facts of an entry.
func (s backupSource) describeTrace(facts store.Changes) {
	if tr := &s.b.tracing; tr.latest != nil {
		facts[factTrace], tr.newFrom = trace{s.durable, s.order.Next(), tr.latest}.encode(), time.Time{}
	}
}
