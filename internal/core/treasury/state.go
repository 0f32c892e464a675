package treasury

import (
	"errors"
	"fmt"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
)

// formatVersion covers every page. Package convert makes it from the earlier ones. What an epoch derives has
// its own [Version].
const formatVersion = 4

// The first byte of each key. Pages that change often sort first, and the records, which only
// grow, last: the store then seldom has to rewrite them.
const (
	spaceHead byte = 0x10 + iota // the head page, with the group's small state; then the sightings
	spaceRules
	spaceFeed
	spaceBacklog
	spaceFlights
	spaceEvents
	spacePool
	spaceIDs
	spaceRecords
	spaceAccounts // a page of small state for each
	spaceRoster
	spaceStatements
	spaceBooks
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
	t := withoutAccounts(kv, c.Founding())
	t.accounts.add(0, paged.NewBox[account](t.store))
	t.first().begin(t.store, t.group(), 0, rules.New(t.store, spaceRules, c))
	return t
}

func withoutAccounts(kv store.KV, c *charter.Committee) *Treasury {
	s := paged.New(kv)
	t := &Treasury{charter: c.Charter, store: s, groupBox: paged.NewBox[group](s), accounts: newAccounts()}
	*t.group() = newGroup(s, c)
	t.flights = &t.group().flights
	return t
}

// Open resumes the treasury that kv holds. It reads the templates in flight and their treasuries, and nothing that
// grows with the number of other treasuries, of coins or of past requests. The committee is that of the state's era.
func Open(kv store.KV, committee *charter.Committee) (_ *Treasury, err error) {
	defer paged.Catch(&err)
	t, c := withoutAccounts(kv, committee), committee.Charter
	head := t.store.Find(headKey)
	if head == nil {
		return nil, ErrNotFounded
	}
	r := codec.NewReader(head)
	switch fingerprint, err := readPreamble(r); {
	case fingerprint != c.Fingerprint() && !errors.Is(err, ErrUpgrade):
		return nil, fmt.Errorf("the store holds the treasury of charter %x, not %x", fingerprint, c.Fingerprint())
	case err != nil:
		return nil, err
	}
	t.group().load(r)
	t.boxOf(0)
	if page := t.store.Find(rosterKey); page != nil {
		paged.Decode(rosterKey, page, func(r *codec.Reader) { t.group().roster.load(t.store, c, r) })
	} else {
		t.enrolFirst()
	}
	t.loadFlights(r)
	if err := r.Close(); err != nil {
		paged.Corrupt("the head page: %v", err)
	}
	return t, nil
}

// readPreamble reads the start of the head page, which all formats share. It fails for any but the present one.
func readPreamble(head *codec.Reader) (fingerprint [32]byte, err error) {
	format := head.Uvarint()
	switch head.Fill(fingerprint[:]); {
	case format > formatVersion:
		err = fmt.Errorf("the treasury is stored in format %d, and this program knows only format %d: %w", format, formatVersion, ErrUpgrade)
	case format < formatVersion:
		err = ErrUnconverted
	}
	return fingerprint, err
}

// Flush adds what has changed to extra, which may be nil, and writes that in one batch. The
// treasury writes to a disk at no other time.
//
// After a flush, the keys from 0x10 up depend only on the epochs applied. They are the same at
// every signer, and [Open] needs no others.
func (t *Treasury) Flush(extra *store.Batch) error {
	if t.failed != nil {
		return t.failed
	}
	if t.dirty {
		t.saveGroup()
		t.saveAccounts()
		t.dirty = false
	}
	if extra == nil {
		extra = new(store.Batch)
	}
	t.failed = t.store.Flush(extra)
	t.trimAccounts()
	return t.failed
}

// Presave does a part of the next flush's work, if the store holds writes back: see [paged.Store.Spill]. It leaves out
// the created treasuries that are in use, which would only be saved again.
func (t *Treasury) Presave() error {
	if t.dirty && t.failed == nil {
		func() {
			defer paged.Catch(&t.failed)
			t.saveGroup()
			t.saveAccount(t.first())
			t.store.Spill()
			t.trimAccounts()
		}()
	}
	return t.failed
}

func (t *Treasury) saveGroup() {
	fingerprint := t.charter.Fingerprint()
	head := append(appendNumbers(make([]byte, 0, 1024), formatVersion), fingerprint[:]...)
	t.store.Set(headKey, t.group().save(head))
	t.store.Set(rosterKey, t.group().roster.save(nil, t.charter.Size()))
	if t.group().since(6) {
		t.group().roster.annex.save(t.store)
	}
	t.group().roster.sums.saveScreening(t.store)
	if t.group().flights.count == 0 && t.group().roster.sums.waiting == 0 {
		t.shrink()
	}
}

// shrink frees what only a busy treasury needs, since a process may hold hundreds of quiet ones.
func (t *Treasury) shrink() {
	t.group().records.keepNewest()
	t.pass, t.awake = pass{}, nil
	t.byID, t.group().transcript, t.foreseen = txidIndex{}, nil, foreseen{}
}
