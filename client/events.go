package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

const (
	maxRun     = 4096 // events between two cursors
	tendEvery  = 50 * time.Millisecond
	narrowTime = 10 * time.Second // without trouble, before a spare stream is closed
)

// Events calls each with every event after a cursor, once and in order, until ctx ends or each returns
// an error. [Balance.Cursor] is the present one, and 0 is the start. A cursor beyond the present one
// is an error. It changes signers as needed.
//
// Events with Cursor set say where to resume, and also come ten times a second while nothing happens.
// Enough signers vouch for every event and every cursor to include an honest one.
func (c *Client) Events(ctx context.Context, after uint64, f Filter, each func(Event) error) error {
	return c.NumberedEvents(ctx, after, f, func(e NumberedEvent) error { return each(e.Event) })
}

// NumberedEvent is an [Event] with its Sequence: the cursor just after it, which no other event of the group has.
type NumberedEvent = wire.NumberedEvent

// NumberedEvents is [Client.Events] for a caller that resumes, or discards repeats, event by event.
func (c *Client) NumberedEvents(ctx context.Context, after uint64, f Filter, each func(NumberedEvent) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m := &matcher{
		c: c, ctx: ctx, filter: f, each: each, weakQuorum: c.charter.WeakQuorum(), wanted: c.charter.WeakQuorum(),
		cursor: after, told: after, toldAt: time.Now(), news: make(chan struct{}, 1),
	}
	ticker := time.NewTicker(tendEvery)
	defer ticker.Stop()
	for {
		m.connect()
		if err := m.match(); err != nil {
			return err
		}
		select {
		case <-m.news:
		case <-ticker.C:
			m.tend()
		case <-ctx.Done():
			return m.interrupted()
		case <-c.ctx.Done():
			return errClosed
		}
	}
}

// matcher merges several signers' streams. Every event has a number, which is the same at every
// signer. So each stream says one thing at a time: there is nothing up to this number, and then this
// event. The cursor moves as far as a weak quorum says the same.
type matcher struct {
	c          *Client
	ctx        context.Context
	filter     Filter
	each       func(NumberedEvent) error
	weakQuorum int

	cursor uint64 // every event up to here has been passed on
	told   uint64 // the last cursor that was
	toldAt time.Time
	run    int // events since then

	sources []*source
	news    chan struct{} // a source has more to say
	wanted  int           // how many sources
	resized time.Time
	tried   signerSet // and given up on, while others can be had
	noes    objections
}

func (m *matcher) interrupted() error { return interrupted(m.ctx.Err(), m.c.lastProblem()) }

// connect opens as many streams as are wanted, if it can.
func (m *matcher) connect() {
	for len(m.sources) < m.wanted {
		skip := m.tried
		for _, s := range m.sources {
			skip = skip.with(s.signer)
		}
		signer, ok := m.c.router.pick(&m.c.router.reads, skip, lastHeard)
		if !ok {
			return
		}
		m.sources = append(m.sources, m.open(signer))
	}
}

func (m *matcher) drop(s *source) {
	s.cancel()
	m.tried = m.tried.with(s.signer)
	m.sources = slices.DeleteFunc(slices.Clone(m.sources), func(other *source) bool { return other == s })
	wake(m.news)
}

// match passes on all that the sources agree on so far.
func (m *matcher) match() error {
	for moved := true; moved; {
		if m.ctx.Err() != nil {
			return m.interrupted()
		}
		if err := m.read(); err != nil {
			return err
		}
		next := m.agreedEvent()
		if next == nil {
			moved = m.skip()
		} else if err := m.pass(*next); err != nil {
			return err
		}
	}
	idle := m.count(func(s *source) bool { return s.idle(m.cursor) })
	if m.cursor == m.told && idle < m.weakQuorum {
		return nil
	}
	return m.tell()
}

// read brings each source up to the cursor. It returns an error that enough of them ended with.
func (m *matcher) read() error {
	for _, s := range m.sources {
		if s.era.ended() {
			m.drop(s)
			m.tried, m.noes = 0, objections{}
			continue
		}
		if s.advance(m.cursor) {
			continue
		}
		m.drop(s)
		no := objection(s.err)
		if no != nil && no.Code == CodeBadCredential && !s.last.arrived.IsZero() {
			continue // the stream outlived its credential, and the next gets a new one
		}
		if no != nil {
			no = m.noes.add(s.signer, no, m.weakQuorum)
		}
		if no != nil {
			return no
		}
	}
	return nil
}

func (m *matcher) count(holds func(*source) bool) (n int) {
	for _, s := range m.sources {
		if holds(s) {
			n++
		}
	}
	return n
}

func (m *matcher) agreedEvent() *item {
	for _, s := range m.sources {
		if s.last.pending(m.cursor) && m.count(func(other *source) bool { return other.last.same(s.last) }) >= m.weakQuorum {
			return &s.last
		}
	}
	return nil
}

// skip moves the cursor over what enough sources say is empty, and reports whether there was any.
func (m *matcher) skip() bool {
	if len(m.sources) < m.weakQuorum {
		return false
	}
	empty := make([]uint64, len(m.sources))
	for i, s := range m.sources {
		empty[i] = s.clear(m.cursor)
	}
	before := m.cursor
	m.cursor = max(before, charter.NthHighest(empty, m.weakQuorum))
	return m.cursor > before
}

// pass passes on an event, and drops the sources that left it out or told it differently.
func (m *matcher) pass(next item) error {
	for _, s := range m.sources {
		if s.last.at >= next.at && !s.last.same(next) {
			m.c.router.shun(s.signer)
			m.drop(s)
			m.wanted = max(m.weakQuorum, m.wanted-1)
		}
	}
	m.cursor = next.at
	m.run++
	err := m.each(NumberedEvent{Event: next.what.event(), Sequence: next.at})
	if err == nil && m.run == maxRun {
		err = m.tell()
	}
	return err
}

func (m *matcher) tell() error {
	m.told, m.toldAt, m.run, m.noes = m.cursor, time.Now(), 0, objections{}
	for _, s := range m.sources {
		s.spoke = false
	}
	return m.each(NumberedEvent{Event: Event{Cursor: new(m.cursor)}})
}

// tend opens one more stream if a source has long said more than the others bear out, or held them up. It can't know
// who is wrong, but among 2*weakQuorum-1 there are enough honest ones. In calm times it closes spares.
func (m *matcher) tend() {
	if len(m.sources) < m.wanted {
		m.tried = 0
		return
	}
	limit := quietLimit + m.c.router.patience()
	stuck := slices.ContainsFunc(m.sources, func(s *source) bool {
		return s.claim.at > m.cursor && time.Since(s.claim.arrived) > limit || s.last.behind && time.Since(m.toldAt) > limit
	})
	switch since := time.Since(m.resized); {
	case stuck && m.wanted < min(2*m.weakQuorum-1, m.c.charter.Size()) && since > limit/2:
		m.wanted, m.resized = m.wanted+1, time.Now()
	case m.wanted > m.weakQuorum && since > narrowTime:
		m.wanted, m.resized = m.wanted-1, time.Now()
		m.drop(slices.MinFunc(m.sources, func(a, b *source) int { return cmp.Compare(a.last.at, b.last.at) }))
	}
}
