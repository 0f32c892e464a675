package catchup

import (
	"slices"
	"time"

	"quorate/internal/base/invariant"
	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/order"
)

// mendRest is how long a peer is left alone after it could not give a segment.
const mendRest = time.Second

// Mender fetches segments in place of the signer's damaged ones. It needs no certificate from the peer,
// since the signer's own manifest says what each must be. It asks a peer for an Offer, which makes that
// freeze its state, and then for Segments, one after another until the peer fails. While damage is left,
// another peer joins in after each hedgeAfter, so one that answers rightly but late holds nothing up.
type Mender struct {
	Config
	sources
	disk store.KV

	busy    order.Set // the peers that have a query open
	fetches []segmentFetch
	hedgeAt time.Time // when to ask one more peer
}

// segmentFetch is the segment that a peer is giving, or last failed to give. It is asked for the next one after that.
type segmentFetch struct {
	id     string
	buffer []byte
}

// NewMender returns a Mender whose query ids count up from seed.
func NewMender(cfg Config, disk store.KV, seed uint64) *Mender {
	return &Mender{Config: cfg, sources: newSources(cfg, seed), disk: disk, fetches: make([]segmentFetch, len(cfg.Group.Keys))}
}

// Busy reports whether a query is open.
func (m *Mender) Busy() bool { return m.busy != 0 }

// Advance works on the segments with the given ids, which ascend, and returns the ids of those that it has
// just mended or failed to. It asks only the given peers. While any is left, call it again every few tens of
// milliseconds. An error is the disk's.
func (m *Mender) Advance(now time.Time, damaged []string, peers order.Set) (tried []string, asks []Ask, err error) {
	for peer := range m.busy.All() {
		id, err := m.step(now, peer, damaged)
		if err != nil {
			return nil, m.takeAsks(), err
		} else if id != "" {
			tried = append(tried, id)
		}
	}
	if len(damaged) == 0 || len(tried) > 0 || m.Busy() && now.Before(m.hedgeAt) {
		return tried, m.takeAsks(), nil
	}
	for peer := range m.peers { // one that offers no state may still have the segment
		if m.Offer(peer, 0); peers.Has(peer) {
			m.Offer(peer, 1)
		}
	}
	if peer, ok := m.best(now, 0); ok {
		m.busy, m.hedgeAt = m.busy.With(peer), now.Add(hedgeAfter)
		m.ask(now, peer, Query{Subject: Offer}, 0)
	}
	return nil, m.takeAsks(), nil
}

// step takes a peer's reply if it has come, and asks the next question.
func (m *Mender) step(now time.Time, peer int, damaged []string) (tried string, err error) {
	p, f := &m.peers[peer], &m.fetches[peer]
	answered := p.reply != nil
	q, body, closed := p.collect(now)
	switch {
	case !closed:
		return "", nil
	case !answered:
		err = errUseless
	case q.Subject == Segments && slices.Contains(damaged, f.id):
		var whole bool
		if whole, err = m.take(f, body); err == nil && !whole {
			m.askSegment(now, peer)
			return "", nil
		} else if err == nil {
			p.served(len(body))
			tried = f.id
		}
	}
	if m.busy, f.buffer = m.busy.Without(peer), nil; isPeersFault(err) {
		p.failed(now, mendRest)
		m.hedgeAt = time.Time{}
		return f.id, nil
	}
	if next := m.next(damaged, f.id, tried); err == nil && next != "" {
		m.busy, f.id = m.busy.With(peer), next
		m.askSegment(now, peer)
	}
	return tried, err
}

// next returns the first damaged segment after last that no peer is giving, or else the first that one is.
func (m *Mender) next(damaged []string, last, mended string) (id string) {
	from, _ := slices.BinarySearch(damaged, last+"\x00")
	for i := range damaged {
		switch candidate := damaged[(from+i)%len(damaged)]; {
		case candidate == mended:
		case !m.fetching(candidate):
			return candidate
		case id == "":
			id = candidate
		}
	}
	return id
}

func (m *Mender) fetching(id string) bool {
	for peer := range m.busy.All() {
		if m.peers[peer].query.Subject == Segments && m.fetches[peer].id == id {
			return true
		}
	}
	return false
}

func (m *Mender) askSegment(now time.Time, peer int) {
	invariant.Assert(m.busy.Has(peer), "a peer with an open query counts as busy")
	f := &m.fetches[peer]
	m.ask(now, peer, Query{Subject: Segments, Offset: uint64(len(f.buffer)), Segments: []string{f.id}}, 0)
}

// take adds a chunk, and mends the segment if that was the last. The peer may be at another checkpoint,
// so the segment's size is known only roughly.
func (m *Mender) take(f *segmentFetch, body []byte) (whole bool, err error) {
	f.buffer = append(f.buffer, body...)
	if len(body) < m.ChunkSize {
		return true, checkpoint.Mend(m.disk, f.id, f.buffer)
	}
	own, err := checkpoint.Listed(m.disk, f.id)
	if err == nil && uint64(len(f.buffer)) > 2*own.Size+uint64(m.ChunkSize) {
		err = errUseless
	}
	return false, err
}
