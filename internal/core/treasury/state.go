package treasury

import (
	"errors"
	"fmt"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/core/treasury/ids"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/pool"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
)

// formatVersion covers every page. Package convert makes it from the earlier ones. What an epoch derives has
// its own [Version].
const formatVersion = 4

// The first byte of each key. Pages that change often sort first, and the records, which only
// grow, last: the store then seldom has to rewrite them.
const (
	spaceHead byte = 0x10 + iota // the head page, with all small state; then the sightings
	spaceRules
	spaceFeed
	spaceBacklog
	spaceFlights
	spaceEvents
	spacePool
	spaceIDs
	spaceRecords
	spaceEnd
)

var headKey = paged.Key{Space: spaceHead}

// Errors of [Open] and [Found].
var (
	ErrNotFounded  = errors.New("the store holds no treasury")
	ErrFounded     = errors.New("the store holds a treasury already")
	ErrUnconverted = errors.New("the store holds the treasury of an earlier release, which has yet to be converted")
)

// newTreasury returns the state before any coin or epoch.
func newTreasury(kv store.KV, c *charter.Charter) *Treasury {
	s := paged.New(kv)
	t := &Treasury{
		charter: c,
		store:   s,
		sizes:   sizesOf(c.Wallet()),
		gate:    newGate(c),
		doubts:  doubts{authors: make([]author, c.Size())},
		market:  newMarket(c.Size()),
		rules:   rules.New(s, spaceRules, c),
		chain:   chain{marks: []Mark{{Vote: Vote{Hash: c.Fingerprint()}}}, votes: make([]uint64, c.Size())},
		feed:    feed{position: c.Opening.Position, tallies: map[uint64]*tally{}, changed: map[uint64]bool{}},
		records: records{store: s, changed: map[uint64]*recordPage{}},
		ids:     ids.Open(s, spaceIDs, 0),
		flights: flights{store: s, own: c.Wallet().Script()},
		events:  eventLog{store: s},
		held:    newHeld(s),

		unassigned: newUnassigned(s),
	}
	for l := range lines {
		t.backlog.lines[l] = paged.NewQueue(s, paged.Key{Space: spaceBacklog, Part: uint16(l)}, &numberFormat)
	}
	t.pool = pool.New(s, spacePool, &t.flights)
	t.useRate(t.wantedRate())
	return t
}

// Open resumes the treasury that kv holds. It reads the templates in flight, and nothing that grows
// with the number of coins or of past requests.
func Open(kv store.KV, c *charter.Charter) (_ *Treasury, err error) {
	defer paged.Catch(&err)
	t := newTreasury(kv, c)
	head := t.store.Find(headKey)
	if head == nil {
		return nil, ErrNotFounded
	}
	r := codec.NewReader(head)
	format := r.Uvarint()
	if format > formatVersion {
		return nil, fmt.Errorf("the treasury is stored in format %d, and this program knows only format %d: %w", format, formatVersion, ErrUpgrade)
	}
	var fingerprint [32]byte
	if r.Fill(fingerprint[:]); fingerprint != c.Fingerprint() {
		return nil, fmt.Errorf("the store holds the treasury of charter %x, not %x", fingerprint, c.Fingerprint())
	}
	if format < formatVersion {
		return nil, ErrUnconverted
	}
	t.load(r)
	if err := r.Close(); err != nil {
		paged.Corrupt("the head page: %v", err)
	}
	return t, nil
}

// Flush adds what has changed to extra, which may be nil, and writes that in one batch. The
// treasury writes at no other time.
//
// After a flush, the keys from 0x10 up depend only on the epochs applied. They are the same at
// every signer, and [Open] needs no others.
func (t *Treasury) Flush(extra *store.Batch) error {
	if t.failed != nil {
		return t.failed
	}
	if t.dirty {
		t.save()
	}
	if extra == nil {
		extra = new(store.Batch)
	}
	t.failed = t.store.Flush(extra)
	return t.failed
}

func (t *Treasury) save() {
	fingerprint := t.charter.Fingerprint()
	head := append(appendNumbers(make([]byte, 0, 4096), formatVersion), fingerprint[:]...)
	head = appendNumbers(head, t.epoch, t.records.count)
	counts, amounts := t.totals.fields()
	for _, count := range counts {
		head = appendNumbers(head, *count)
	}
	for _, amount := range amounts {
		head = appendNumbers(head, uint64(*amount))
	}
	head = t.market.append(head)
	head = t.chain.append(head)
	head = t.rules.Save(head)
	head = t.feed.save(t.store, head)
	head = t.backlog.save(head)
	head = t.events.save(head)
	head = t.pool.Save(head)
	head = t.saveFlights(head)
	head = t.gate.append(head)
	head = append(append(head, t.feed.hash[:]...), t.feed.confirmations[:]...)
	head = t.doubts.save(t.store, head)
	head = t.backlog.timer.append(head, t.charter.Size())
	head = codec.AppendBool(appendNumbers(head, uint64(t.backlog.overtaken)), t.backlog.outlimited)
	t.held.save(t.store)
	t.guard.save(t.store)
	t.records.save()
	t.ids.Save()
	t.store.Set(headKey, head)
	if t.dirty = false; t.flights.count == 0 && t.backlog.waiting == 0 {
		t.shrink()
	}
}

// shrink frees what only a busy treasury needs, since a process may hold hundreds of quiet ones.
func (t *Treasury) shrink() {
	t.records.keepNewest()
	t.store.Shrink()
	t.scratch.taken, t.scratch.open = nil, nil
	t.flights.byID, t.transcript, t.foreseen = txidIndex{}, nil, foreseen{}
}

func (t *Treasury) loadFigures(head *codec.Reader) {
	t.epoch, t.records.count = head.Uvarint(), head.Uvarint()
	counts, amounts := t.totals.fields()
	for _, count := range counts {
		*count = head.Uvarint()
	}
	for _, amount := range amounts {
		*amount = bitcoin.Amount(head.Uvarint())
	}
}

func (t *Treasury) load(head *codec.Reader) {
	t.loadFigures(head)
	t.market.read(head)
	t.chain.read(head)
	t.rules.Load(head)
	t.feed.load(t.store, head, t.charter.Size())
	t.backlog.load(head)
	t.held.load(t.store)
	t.guard.load(t.store)
	t.unassigned.load()
	t.events.load(head)
	t.pool.Load(head)
	t.useRate(t.market.rate)
	t.loadFlights(head)
	t.ids = ids.Open(t.store, spaceIDs, t.records.count)
	t.gate.read(head)
	head.Fill(t.feed.hash[:])
	head.Fill(t.feed.confirmations[:])
	t.doubts.load(t.store, head)
	t.backlog.timer.read(head, t.charter.Size())
	t.backlog.overtaken = bitcoin.ReadAmount(head)
	t.backlog.outlimited = head.Bool()
}
