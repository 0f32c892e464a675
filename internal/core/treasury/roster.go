package treasury

import (
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
)

// roster is what a group knows of its treasuries without loading any.
type roster struct {
	count     uint32
	alone     uint64                 // how many requests there were when treasury 0 ceased to be the only one
	addresses uint64                 // deposit addresses, in all policies
	created   []charter.Created      `state:"shared"` // the latest
	rules     *paged.Box[rules.Book] // the whole group's pause and votes
	ranges    paged.Queue[ledger.Range]
	work      [workLists]paged.Queue[uint64]
	merges    []uint64 `state:"shared"` // their templates, some of which may be confirmed; see level.go
	timers    timers
	sums      sums
	ending    ending
	rekeying  rekeying
	annex
}

// The parts of spaceRoster.
const (
	partRoster uint16 = iota
	partRanges
	partWork // and one more for each further list

	partArrivals      = partWork + uint16(workLists)
	partBequests      = partArrivals + 1
	partAwaited       = partArrivals + 2
	partAnnex         = partArrivals + 3
	partPauses        = partArrivals + 4
	partBirths        = partArrivals + 5
	partRounds        = partArrivals + 6
	partPassed        = partArrivals + 7
	partCautious      = partArrivals + 8
	partClosing       = partArrivals + 9
	partVacated       = partArrivals + 20
	partWallets       = partArrivals + 21
	partHolders       = partArrivals + 22
	partScreeningSums = partArrivals + 25
	partRekeying      = partArrivals + 26
	partMoves         = partArrivals + 30
	partMovers        = partArrivals + 31

	partClosed  = partArrivals + 40
	partGivenUp = partArrivals + 41

	partSurvey     = partArrivals + 42
	partBarred     = partArrivals + 43
	partLate       = partArrivals + 44
	partUncredited = partArrivals + 45
	partSetAside   = partArrivals + 46
	partAddedRuns  = partArrivals + 47
)

var rosterKey = paged.Key{Space: spaceRoster, Part: partRoster}

// annex is the part of the roster that plan 6 added. It has a page of its own, which plan 5 doesn't write.
type annex struct {
	pauses   uint64 // of the whole group; see pause.go
	unmended uint32 // the treasuries below this number may have requests that plan 5 stranded
	unrated  uint64 // so many at the front of the list [later] have yet to see the present fee rate
	check    timeCheck
}

var annexKey = paged.Key{Space: spaceRoster, Part: partAnnex}

func (x *annex) save(s *paged.Store) {
	s.Set(annexKey, appendNumbers(nil, x.pauses, uint64(x.unmended), x.unrated, x.check.epoch, uint64(x.check.lead)))
}

func (x *annex) load(s *paged.Store) {
	s.ReadIfAny(annexKey, func(r *codec.Reader) {
		*x = annex{r.Uvarint(), uint32(r.Int(charter.MaxTreasuries)), r.Uvarint(), timeCheck{r.Uvarint(), int64(r.Uvarint())}}
	})
}

// leavePlan5 has the next epochs wake the treasuries in which that plan may have left something stuck.
func (r *roster) leavePlan5() {
	if r.unrated = r.work[later].Len(); r.sums.held > 0 && r.count > 1 && !r.closed() {
		r.unmended = r.count
	}
}

// busy reports whether some treasuries have yet to be woken, or the time is being checked.
func (x *annex) busy() bool { return x.unmended > 0 || x.unrated > 0 || x.check.epoch != 0 }

func newRoster(s *paged.Store, c *charter.Charter) roster {
	r := roster{count: 1, rules: paged.NewBox[rules.Book](s), timers: newTimers(s)}
	*r.rules.Get() = *rules.Create(s, spaceRules, c, charter.Group, &charter.Policy{})
	r.ranges = paged.NewInlineQueue(s, paged.Key{Space: spaceRoster, Part: partRanges}, &rangeFormat)
	for list := range workLists {
		r.work[list] = paged.NewInlineQueue(s, paged.Key{Space: spaceRoster, Part: partWork + uint16(list)}, &numberFormat)
	}
	return r
}

// enrolFirst begins the roster of a group that was just founded, or converted from an earlier release.
func (t *Treasury) enrolFirst() {
	a, r := t.first(), &t.group().roster
	r.sums.add(a, +1)
	r.list(a, soon)
	if addresses := a.rules.Policy().Addresses; addresses > 0 {
		t.watch(0, 0, addresses)
	}
}

func (r *roster) save(dst []byte, members int) []byte {
	dst = codec.AppendInt(appendNumbers(dst, uint64(r.count), r.alone, r.addresses), len(r.created))
	for _, c := range r.created {
		dst = append(appendNumbers(dst, uint64(c.First), uint64(c.Count)), c.Digest[:]...)
	}
	dst = r.ranges.Save(r.rules.Get().Save(dst))
	for list := range workLists {
		dst = r.work[list].Save(dst)
	}
	for _, sum := range r.sums.counts() {
		dst = appendNumbers(dst, *sum)
	}
	dst = appendNumbers(codec.AppendInt(dst, len(r.merges)), r.merges...)
	if r.closed() {
		dst = r.ending.append(dst)
	}
	return r.timers.append(r.sums.totals.append(dst), members)
}

func (r *roster) load(s *paged.Store, c *charter.Charter, page *codec.Reader) {
	r.count, r.alone, r.addresses = uint32(page.Int(charter.MaxTreasuries)), page.Uvarint(), page.Uvarint()
	r.created = readList(page, keptCreations, 1, func(r *codec.Reader) charter.Created {
		c := charter.Created{First: uint32(r.Int(charter.MaxTreasuries)), Count: uint32(r.Int(charter.MaxCreated))}
		r.Fill(c.Digest[:])
		return c
	})
	*r.rules.Get() = *rules.Load(s, spaceRules, c, charter.Group, page, nil)
	r.ranges.Load(page)
	for list := range workLists {
		r.work[list].Load(page)
	}
	for _, sum := range r.sums.counts() {
		*sum = page.Uvarint()
	}
	r.merges = readList(page, maxMerges, 1, (*codec.Reader).Uvarint)
	if r.closed() {
		r.ending.read(page)
	}
	r.sums.totals.read(page)
	r.timers.read(page, c.Size())
	r.annex.load(s)
	r.sums.loadScreening(s)
	r.rekeying.load(s)
}

// sums adds up all accounts. An epoch takes an account out when it wakes it, and puts it back at its end.
type sums struct {
	totals                   Totals
	waiting, gathering, held uint64 // requests
	paused, due, busy        uint64 // treasuries
	screened, frozen         uint64 // deposits; they have a page of their own, once there is one
}

func (s *sums) counts() [6]*uint64 {
	return [...]*uint64{&s.waiting, &s.gathering, &s.held, &s.paused, &s.due, &s.busy}
}

// add runs twice for each account that an epoch wakes, so it spells out the fields.
func (s *sums) add(a *account, sign int) {
	times := uint64(sign)
	once := func(counts bool) uint64 {
		if counts {
			return times
		}
		return 0
	}
	s.waiting += times * a.backlog.waiting
	s.gathering += times * a.gathering()
	s.held += times * a.backlog.unowed()
	s.paused += once(a.rules.Paused())
	s.due += once(a.rules.DueSince() != 0)
	s.busy += once(a.busy())
	if a.hasScreened {
		s.screened += times * a.screening.count
		s.frozen += times * a.screening.apart.Coins
	}
	s.totals.add(&a.totals, sign)
}

// Overview sums up a group's treasuries.
type Overview struct {
	Treasuries, Paused uint32
	GroupPaused        bool
	GroupClosed        bool
	Totals             Totals
	Waiting, Held      uint64 // requests, as in [Summary]
	InFlight           uint64 // templates
	Screened, Frozen   uint64 // deposits, as in [Summary]

	// Wallets is nil until the group has several. The first one's is too low while Counting, for a few epochs after that.
	Wallets  []Holding
	Counting bool
	Closed   Closed
	// Stalled is how many of the first wallets have too few holders at work. Payments then do without their coins.
	Stalled int
	Moves   Moves
}

// Treasuries returns how many the group has ever had. They are numbered from 0.
func (t *Treasury) Treasuries() uint32 { return t.group().roster.count }

// Overview returns the group's sums. It takes the same time however many treasuries there are.
func (t *Treasury) Overview() Overview {
	r := &t.group().roster
	return Overview{
		Treasuries: r.count, Paused: uint32(r.sums.paused), GroupPaused: r.rules.Peek().Paused(), GroupClosed: r.closed(),
		Totals: r.sums.totals, Waiting: r.sums.waiting, Held: r.sums.held, InFlight: t.group().flights.count,
		Closed:  t.group().describeClosed(),
		Wallets: t.group().wallets.list(), Counting: t.group().wallets.uncounted > 0, Stalled: t.group().wallets.signable,
		Screened: r.sums.screened, Frozen: r.sums.frozen,
		Moves: t.group().describeMoves(),
	}
}
