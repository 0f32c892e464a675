package plan

import (
	"errors"
	"fmt"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/core/treasury/ids"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/pool"
	"quorate/internal/identity/charter"
	"quorate/internal/past/plan/rules"
)

// formatVersion covers every page. Format 2 is format 1 with more at the end of some pages, so
// only the head needs rewriting. Format 3 adds more, and is written once rules 4 are in force. Until then
// older programs must store the same bytes. What an epoch derives has its own [Version].
const formatVersion = 3

func (t *Treasury) format() uint64 {
	if t.gate.version < 4 {
		return 2
	}
	return formatVersion
}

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
	ErrNotFounded = errors.New("the store holds no treasury")
	ErrFounded    = errors.New("the store holds a treasury already")
)

// newTreasury returns the state before any coin or epoch.
func newTreasury(kv store.KV, c *charter.Charter) *Treasury {
	s := paged.New(kv)
	t := &Treasury{
		charter: c,
		store:   s,
		sizes:   sizesOf(c.Wallet()),
		gate:    newGate(c.Size()),
		doubts:  doubts{authors: make([]author, c.Size())},
		market:  market{clocks: make([]int64, c.Size()), rates: make([]bitcoin.Amount, c.Size())},
		rules:   rules.New(s, spaceRules, c),
		chain:   chain{marks: []mark{{Mark: Mark{Vote: Vote{Hash: c.Fingerprint()}}}}, votes: make([]uint64, c.Size())},
		feed:    feed{position: c.Opening.Position, tallies: map[uint64]*tally{}, changed: map[uint64]bool{}},
		records: records{store: s, changed: map[uint64]*recordPage{}},
		ids:     ids.Open(s, spaceIDs, 0),
		flights: flights{store: s, own: c.Wallet().Script()},
		events:  eventLog{store: s},
		held:    newHeld(s),
	}
	for l := range lines {
		t.backlog.lines[l] = paged.NewQueue(s, paged.Key{Space: spaceBacklog, Part: uint16(l)}, &numberFormat)
	}
	t.pool = pool.New(s, spacePool, 0, &t.flights)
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
	t.load(r, format)
	t.dirty = format < t.format()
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
	head := append(appendNumbers(make([]byte, 0, 4096), t.format()), fingerprint[:]...)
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
	if t.format() >= 3 {
		head = appendNumbers(head, uint64(t.backlog.overtaken))
	}
	if t.backlog.outlimited { // so earlier rules store what they always did
		head = codec.AppendBool(head, true)
	}
	t.held.save(t.store)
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
	t.scratch.taken, t.scratch.open = nil, nil
	t.transcript = nil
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

func (t *Treasury) load(head *codec.Reader, format uint64) {
	t.loadFigures(head)
	t.market.read(head)
	t.chain.read(head)
	t.rules.Load(head)
	t.feed.load(t.store, head, t.charter.Size())
	t.backlog.load(head)
	t.held.load(t.store)
	t.events.load(head)
	t.pool.Load(head)
	t.useRate(t.market.rate)
	t.loadFlights(head)
	t.ids = ids.Open(t.store, spaceIDs, t.records.count)
	if format == 1 {
		return
	}
	t.gate.read(head)
	head.Fill(t.feed.hash[:])
	head.Fill(t.feed.confirmations[:])
	t.doubts.load(t.store, head)
	t.backlog.timer.read(head, t.charter.Size())
	if format >= 3 {
		t.backlog.overtaken = bitcoin.ReadAmount(head)
		t.backlog.outlimited = head.Len() > 0 && head.Bool()
	}
}
