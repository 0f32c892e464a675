package sim

import (
	"slices"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// In the million seeds from firstEnding on, in any range, operators keep voting to end the era.
const firstEnding = 80_000_000

func (w *world) endsEras() bool { return w.Seed%1e9/1e6 == firstEnding/1e6 || w.changesSeats() }

// era is one that the operators' vote began. The zero value is that in which the live plan first ran.
type era struct {
	parser *replica.Parser
	// offset tells its rounds from an earlier era's in the checker's records, since those above its base are used again.
	offset uint64
}

func (n *node) parser() *replica.Parser {
	if n.era.parser == nil {
		return n.w.parser
	}
	return n.era.parser
}

// isLatest reports whether no signer has begun a later era than n's.
func (n *node) isLatest() bool { return n.era == n.w.latestEra() }

func (w *world) latestEra() era {
	if len(w.eras) == 0 {
		return era{}
	}
	return w.eras[len(w.eras)-1]
}

// keepEndingEras lasts as long as the storm. In some runs one vote follows hard on another, so that absentees miss several eras.
func (w *world) keepEndingEras() {
	if !w.endsEras() {
		return
	}
	w.duringStorm(pick(w, 15, 40, 100), func() {
		switch {
		case w.holding(): // each era restarts a copy of the state, so a slow one never ends while they keep coming
		case w.changesSeats():
			w.voteOnSeats()
		default:
			w.voteToEndEra()
		}
	})
}

func (w *world) voteToEndEra() {
	w.putToOperators(charter.Change{Action: charter.Amend, Treasury: charter.Group, Version: w.groupRules().Version})
}

func (w *world) eraOf(disk *memstore.Disk) era {
	stored, err := group.DecodeEra(disk.Facts.Get(store.Era))
	must(err)
	found, _ := w.eraNumbered(stored.Number)
	return found
}

func (w *world) eraNumbered(number uint64) (_ era, begun bool) {
	if i := slices.IndexFunc(w.eras, func(e era) bool { return e.number() == number }); i >= 0 {
		return w.eras[i], true
	}
	return era{}, false
}

// readEra notes the era of the disk on which n starts.
func (n *node) readEra() {
	before := n.era
	n.era = n.w.eraOf(n.disk)
	if l := n.liar; l != nil && n.era != before { // no peer would take those blocks
		l.latest, l.hoard = nil, nil
		clear(l.versions)
	}
}

// leave does to the disk what the real signer does to its folder, and starts again.
func (p *process) leave() {
	w, n := p.w, p.node
	err := p.replica.Close()
	next := p.replica.NextCommittee()
	learns := next.Era() > n.known.Era()
	if learns {
		n.known = next
	}
	if err == nil && n.departs() {
		p.noteEra(group.FirstEra(next))
		n.kill()
		n.retired = true
		return
	}
	if err == nil {
		err = n.disk.Convert(store.EmptyLogs, p.begin)
	}
	if err != nil {
		if learns { // the host keeps the chain, which leads any disk into that era, even one that lacks this plan
			p.noteEra(group.FirstEra(next))
		}
		p.replica = nil // it is closed
		p.stopped(err)
		return
	}
	hook := n.disk.Hook
	n.kill()
	n.followConversion()
	n.disk.Hook, n.proven = hook, p.replica.Proven()
	n.start()
	n.proven = false
	w.vigil.follow(p)
}

func (n *node) followConversion() {
	n.hasState, n.w.lost[n.index].pending = n.keptState(), nil
	if !n.hasState {
		n.w.count("era: begun without its state")
		n.diverged = false
	}
}

// begin notes the era at once, since its certificate may outlive a conversion that fails.
func (p *process) begin(draft store.Disk) error {
	if err := p.replica.Begin(draft); err != nil {
		return err
	}
	w := p.w
	begun, err := group.DecodeEra(draft.Facts.Get(store.Era))
	must(err)
	w.logf("%v begins era %d after epoch %d", p.node, begun.Number, begun.Base)
	if begun.Number > p.replica.Era()+1 {
		w.count("era: several missed")
	}
	p.noteEra(begun)
	return nil
}

// noteEra checks that all signers go on to the same era.
func (p *process) noteEra(begun group.Era) {
	w := p.w
	parser := w.parser.In(begun)
	if known, ok := w.eraNumbered(begun.Number); !ok {
		w.count("era: ended")
		w.eras = append(w.eras, era{parser, uint64(len(w.eras)+1) << 40})
		w.check.top, w.check.atTop = begun.Base, 0
		p.peek(func() { w.checkFirstState(p.replica.Treasury()) })
		w.seat(parser.Committee, p.replica.Treasury())
	} else if known.parser.Group.ID != parser.Group.ID || known.parser.Group.Seating != parser.Group.Seating {
		w.fail("era: %v begins another era %d than its peers", p.node, begun.Number)
	}
}

// checkFirstState checks that an era begins with all that clients have heard. It takes the plan of the first signer to
// begin that era, which has gathered the certificate.
func (w *world) checkFirstState(t *treasury.Treasury) {
	if t == nil || t.Err() != nil || w.check.restored {
		return
	}
	for _, r := range w.clients.requests {
		record, err := t.Lookup(r.requester, r.id)
		switch {
		case err != nil: // the page is damaged or archived
		case r.status != request.Unknown && record.Status == request.Unknown:
			w.fail("promise 3: an era begins without %s, which was %v", r.id, r.status)
		case r.status == request.Confirmed && record.Status != request.Confirmed:
			w.fail("promise 4: an era begins with %s as %v, after it was confirmed", r.id, record.Status)
		}
	}
}

func (n *node) keptState() bool {
	status, _, err := checkpoint.ReadStatus(n.disk.Healed().State)
	must(err)
	return status == checkpoint.Whole
}

// follow keeps a vigil going across the end of an era, which is no fault.
func (v *vigil) follow(ended *process) {
	if v == nil {
		return
	}
	if i := slices.Index(v.quorum, ended); i >= 0 && ended.process != nil {
		v.quorum[i], v.asking = ended.process, v.asking.Without(ended.member)
	}
}

// across returns a message as a signer in another era reads it, or nil if that refuses it.
func (w *world) across(from, to *node, m replica.Message) replica.Message {
	_, block := m.(*order.Block)
	if block && !w.oneIn(10) { // checking signatures is dear
		return nil
	}
	read, err := to.parser().Parse(replica.Encode(m))
	if block && err == nil {
		w.fail("era: a block of %v passes at %v, which is in another era", from, to)
	}
	return read
}

// endorse returns what a liar sends a peer in place of its signature on the next era.
func (l *liar) endorse(to int, m group.Endorsement) []group.Message {
	if !l.favoured.Has(to) && l.tells(hoards) {
		l.w.count("era: endorsement withheld")
		return nil
	}
	own := l.restate(receipt.Statement(m))
	if l.tells(forgeries) {
		l.w.count("era: forged")
		forged := group.Era{Number: l.era.number() + 1, Certificate: receipt.Certificate{Statements: slices.Repeat([]receipt.Statement{own}, l.w.quorum)}}
		forged.Chain = l.parser().Era.Chain
		return []group.Message{forged, m}
	}
	return []group.Message{group.Endorsement(own)}
}

// start returns the round after which the era begins, with its offset.
func (e era) start() uint64 {
	if e.parser == nil {
		return 0
	}
	return e.offset + e.parser.Era.Base
}

func (e era) number() uint64 {
	if e.parser == nil {
		return 0
	}
	return e.parser.Era.Number
}
