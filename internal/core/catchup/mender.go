package catchup

import (
	"slices"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/order"
)

// mendRest is how long a peer is left alone after it could not give a segment.
const mendRest = time.Second

// Mender fetches segments in place of the signer's damaged ones. It needs no certificate from the peer,
// since the signer's own manifest says what each must be. It has one query open at a time: an Offer, which
// makes the peer freeze its state, and then Segments, for one after another until the peer fails.
type Mender struct {
	Config
	sources
	disk store.KV

	busy    bool
	peer    int
	refused []string // by peer: the segment that it last failed to give; it is asked for the next one first
	id      string
	buffer  []byte
}

// NewMender returns a Mender whose query ids count up from seed.
func NewMender(cfg Config, disk store.KV, seed uint64) *Mender {
	size := len(cfg.Group.Keys)
	return &Mender{Config: cfg, sources: newSources(cfg, seed), disk: disk, refused: make([]string, size)}
}

// Busy reports whether a query is open.
func (m *Mender) Busy() bool { return m.busy }

// Advance works on the segments with the given ids, which ascend, and returns the id of one that it has
// just mended or failed to, if any. It asks only the given peers. While any is left, call it again every few tens of
// milliseconds. An error is the disk's.
func (m *Mender) Advance(now time.Time, damaged []string, peers order.Set) (tried string, asks []Ask, err error) {
	if m.busy {
		tried, err = m.step(now, damaged)
	}
	if m.busy || len(damaged) == 0 || tried != "" {
		return tried, m.takeAsks(), err
	}
	for peer := range m.peers { // one that offers no state may still have the segment
		if m.Offer(peer, 0); peers.Has(peer) {
			m.Offer(peer, 1)
		}
	}
	if peer, ok := m.best(now, 0); ok {
		m.busy, m.peer, m.id = true, peer, m.refused[peer]
		m.ask(now, peer, Query{Subject: Offer}, 0)
	}
	return "", m.takeAsks(), err
}

// step takes the peer's reply if it has come, and asks the next question.
func (m *Mender) step(now time.Time, damaged []string) (tried string, err error) {
	p := &m.peers[m.peer]
	answered := p.reply != nil
	q, body, closed := p.collect(now)
	switch {
	case !closed:
		return "", nil
	case !answered:
		err = errUseless
	case q.Subject == Segments && slices.Contains(damaged, m.id):
		var whole bool
		if whole, err = m.take(body); err == nil && !whole {
			m.askSegment(now)
			return "", nil
		} else if err == nil {
			p.served(len(body))
			tried = m.id
		}
	}
	if isPeersFault(err) {
		p.failed(now, mendRest)
		m.refused[m.peer], m.busy, m.buffer = m.id, false, nil
		return m.id, nil
	}
	next, _ := slices.BinarySearch(damaged, m.id+"\x00")
	m.buffer, m.busy = nil, err == nil && len(damaged) > 0 && damaged[next%len(damaged)] != tried
	if m.busy {
		m.id = damaged[next%len(damaged)]
		m.askSegment(now)
	}
	return tried, err
}

func (m *Mender) askSegment(now time.Time) {
	m.ask(now, m.peer, Query{Subject: Segments, Offset: uint64(len(m.buffer)), Segments: []string{m.id}}, 0)
}

// take adds a chunk, and mends the segment if that was the last. The peer may be at another checkpoint,
// so the segment's size is known only roughly.
func (m *Mender) take(body []byte) (whole bool, err error) {
	m.buffer = append(m.buffer, body...)
	if len(body) < m.ChunkSize {
		return true, checkpoint.Mend(m.disk, m.id, m.buffer)
	}
	own, err := checkpoint.Listed(m.disk, m.id)
	if err == nil && uint64(len(m.buffer)) > 2*own.Size+uint64(m.ChunkSize) {
		err = errUseless
	}
	return false, err
}
