package treasury

import (
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// group is the state that belongs to the signers' order, however many treasuries it serves. Requests, templates
// and events are numbered across it. It points to no [account].
type group struct {
	agreement
	feed    feed
	doubts  doubts
	records records
	flights flights
	events  eventLog
	books   books
	roster  roster

	cautious cautious
	closing  Closing
	wallets  wallets
	writeOff writeOff
	windows  windows
	rollCall rollCall

	checkTimer checkTimer

	alarms    *paged.Box[alarms]
	deadlines *paged.Box[deadlines]
	moves     *paged.Box[moves]
}

// agreement is how far the signers have come together: the plan, the epoch, the time, and the outcomes that they have voted for.
type agreement struct {
	charter    *charter.Charter   `state:"shared"`
	committee  *charter.Committee `state:"shared"`
	gate       gate
	epoch      uint64
	market     market
	steady     steady
	chain      chain
	transcript []byte // what the present epoch adds to the chain
}

func newGroup(s *paged.Store, committee *charter.Committee) group {
	c := committee.Charter
	return group{
		agreement: agreement{
			charter: c, committee: committee, gate: newGate(c), market: newMarket(c.Size()),
			chain: chain{marks: []Mark{{Vote: Vote{Hash: c.Fingerprint()}}}, votes: make([]uint64, c.Size())},
		},
		feed:    newFeed(s, c),
		doubts:  newDoubts(s, c),
		records: newRecords(s),
		flights: flights{store: s, tagKey: c.TagKey(), nodes: newNodes(c)},
		events:  eventLog{store: s},
		books:   newBooks(s, c.Predecessor.Requests, 0),
		roster:  newRoster(s, c),

		alarms:    paged.NewBox[alarms](s),
		deadlines: paged.NewBox[deadlines](s),
		moves:     newMoves(s),
	}
}

// begin starts an epoch, and returns the templates that its votes commit.
func (g *group) begin(epoch uint64, in []Input) Span {
	before, wasPlan5 := g.market.now, !g.since(6)
	g.epoch, g.events.outcomes = epoch, g.records.count
	g.beginRekeying()
	g.adoptPlan()
	g.gate.observe(in)
	if g.since(6) {
		g.observeUptimes(in)
	}
	advice, floor := g.market.advice(), g.market.floor
	g.observe(in)
	g.hearHolders(in)
	if g.since(6) && (g.market.advice() != advice || g.market.floor != floor) {
		g.roster.unrated = g.roster.work[later].Len()
	}
	if g.since(6) && (wasPlan5 || g.market.now < before-misdated) { // that plan could leave one in a false future
		g.alarms.Get().ringAll()
	}
	committed := g.countVotes(in)
	g.openBooks()
	return committed
}

// end closes an epoch.
func (g *group) end() {
	g.restMoves()
	g.wallets.holders.endEpoch(g.records.store)
	if !g.deadlines.Peek().indexed() {
		g.deadlines.Get().index()
	}
	g.extendChain()
	g.closeBooks()
	g.gate.agree(g.charter, &g.market, g.epoch)
}

// busy is the group's part of [Treasury.Busy].
func (g *group) busy() bool {
	return len(g.chain.marks) > 1 || g.feed.more || g.gate.version < g.gate.agreed ||
		len(g.ringing()) > 0 || g.anyOverdue() || g.spreadsEnding() || g.roster.busy() || g.windows.unseen > 0 || g.wallets.busy() ||
		g.mayEnd(g.closing) || g.movesBusy() || g.closuresBusy() || g.roster.rekeying.busy()
}

// save writes the pages that have changed, and appends the rest of the state to the head page.
func (g *group) save(head []byte) []byte {
	g.records.save()
	g.alarms.Get().save(g.records.store)
	g.deadlines.Get().save(g.records.store)
	g.steady.save(g.records.store)
	g.market.floor.save(g.records.store)
	if g.has(uptimeOnly) {
		g.windows.save(g.records.store)
	}
	g.wallets.save(g.records.store)
	g.moves.Get().save(g.records.store)
	g.saveClosures()
	g.books.save(g.records.store)
	head = appendNumbers(head, g.records.count, g.flights.next, g.flights.paid, g.epoch)
	head = g.gate.append(g.chain.append(g.market.append(head)))
	head = g.doubts.save(g.feed.save(head))
	return g.flights.save(g.events.save(head), g.charter.Size())
}

// load reads all but the flights, which come last: see [Treasury.loadFlights].
func (g *group) load(head *codec.Reader) {
	extent := readExtent(head)
	g.records.load(extent.Requests)
	g.flights.next, g.flights.paid, g.epoch = extent.Templates, extent.Confirmed, head.Uvarint()
	g.market.read(head)
	g.market.floor.load(g.records.store)
	g.chain.read(head)
	g.gate.read(head)
	g.feed.load(head, g.charter.Size())
	g.doubts.load(head)
	g.events.load(head)
	if fs := &g.flights; fs.onBitcoin() {
		fs.nodes.read(head)
		fs.mined = fs.nodes.minedAt(g.charter.WeakQuorum())
	}
	g.alarms.Get().load(g.records.store)
	g.deadlines.Get().load(g.records.store, g.charter.Size())
	g.steady.load(g.records.store, g.charter.Size())
	g.windows.load(g.records.store, g.charter.Size())
	g.rollCall.load(g.records.store)
	g.checkTimer.load(g.records.store, g.charter.Size())
	g.cautious.load(g.records.store)
	g.closing.load(g.records.store)
	g.wallets.load(g.records.store)
	g.moves.Get().load(g.records.store, g.charter.Size())
	g.loadClosures()
	g.loadBooks()
}
