package sim

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"quorate/internal/base/objects/objectstest"
	"quorate/internal/base/store"
	"quorate/internal/core/group"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/identity/keys"
)

// In the million seeds from firstReplacing on, in any range, operators keep voting to change seats, to end the era and to call that off.
const firstReplacing = 83_000_000

func (w *world) changesSeats() bool {
	return w.Seed%1e9/1e6 == firstReplacing/1e6 || w.changesWallets()
}

// inMillion reports whether a run has the feature of the million seeds from first on. In the second half of the seeds that
// change seats, each run has each such feature by an even chance.
func (w *world) inMillion(first uint64) bool {
	mixes := w.changesSeats() && w.Seed%1e6 >= 500_000
	return w.Seed%1e9/1e6 == first/1e6 || mixes && (w.Seed*0x9e3779b97f4a7c15)>>(40+first/1e6%16)&1 == 1
}

// A departure says how a seat changes hands.
type departure string

const (
	rotation departure = "rotation"    // the operator stays, with its disk and another identity
	willing  departure = "willing"     // the newcomer gets the wallet key
	keyLost  departure = "key is lost" // it doesn't
)

// seating is what the operators have proposed, and every key that they have made for that.
type seating struct {
	keys    map[[32]byte]*keys.Signer // by identity
	pending *proposal                 // the last, unless it is known to have taken effect or failed
	rivals  []*proposal               // all of which that is not known
}

type proposal struct {
	*charter.Replacement
	version uint64 // of the group's rules
}

// tenant is the operator who has a node, which stands for one seat. A newcomer takes the node over, with an empty disk.
type tenant struct {
	keys    *keys.Signer
	known   *charter.Committee // the latest in its file of eras
	seated  *charter.Committee // one that has its keys
	retired bool               // it has seen its own departure, and stopped
}

func (w *world) firstTenant(member int) tenant {
	return tenant{keys: w.group.Keys[member], known: w.group.Committee, seated: w.group.Committee}
}

// voteOnSeats mostly changes a seat. While one change is pending, any other is a rival for the same seat.
func (w *world) voteOnSeats() {
	seat := w.rng.IntN(w.size)
	if liars := w.nodesWhere(func(n *node) bool { return n.liar != nil && !n.keptDown }); len(liars) > 0 && w.oneIn(3) {
		seat = pick(w, liars...).member
	}
	if p := w.seating.pending; p != nil && p.Newcomer != nil {
		seat = p.Seat()
	}
	if c := w.group.Committee; w.closesWallets() && c.Open() < c.Wallet().Number() && w.oneIn(2) {
		w.voteToClose()
		return
	}
	if w.changesWallets() && !w.oneIn(3) {
		w.voteOnWallets(seat)
		return
	}
	switch w.rng.IntN(8) {
	case 0:
		w.voteToEndEra()
	case 1:
		w.putToOperators(w.repeal())
	default:
		w.putToOperators(w.replacement(seat, pick(w, rotation, willing, willing, keyLost)))
	}
}

func (w *world) repeal() charter.Change {
	return charter.Change{Action: charter.Repeal, Treasury: charter.Group, Version: w.groupRules().Version}
}

// replacement makes a newcomer's keys, and the change that seats it. It is for the group to refuse that.
func (w *world) replacement(seat int, how departure) charter.Change {
	s := &w.seating
	name := fmt.Sprint("newcomer", len(s.keys))
	made := w.group.Heir(seat, name)
	switch how {
	case rotation:
		name = w.group.Committee.Card(seat).Name
	case keyLost:
		made = chartertest.Stranger(name)
	}
	if s.keys == nil {
		s.keys = map[[32]byte]*keys.Signer{}
	}
	s.keys[[32]byte(made.Identity.Public().(ed25519.PublicKey))] = made
	w.keepSecrets(made)
	w.logf("the operators vote to give seat %d to %s (%s)", seat, name, how)
	return w.propose(w.group.Replacement(seat, name, made))
}

func (w *world) propose(p *charter.Replacement) charter.Change {
	p.Exposed = p.Closes.Below == 0
	version := w.groupRules().Version
	w.seating.pending, w.seating.rivals = &proposal{p, version}, append(w.seating.rivals, &proposal{p, version})
	return charter.Change{Action: charter.Amend, Treasury: charter.Group, Version: version, Replaces: p}
}

// seat takes the committee of an era that the first signer has just seen certified, with that signer's plan.
func (w *world) seat(c *charter.Committee, plan *treasury.Treasury) {
	version := plan.GroupRules().Version
	w.seating.rivals = slices.DeleteFunc(w.seating.rivals, func(p *proposal) bool { return p.version < version })
	if p := w.seating.pending; p != nil && p.version < version {
		w.seating.pending = nil
	}
	t, _ := c.Began()
	if c.Seating() == w.group.Committee.Seating() {
		return
	}
	if c.Previous().Seating() != w.group.Committee.Seating() || len(c.Holders(c.Open())) < w.threshold {
		w.fail("seats: era %d has a committee that nobody could have voted for", t.Era)
	}
	w.count("seats: changed")
	next := *w.group
	next.Committee, next.Keys = c, slices.Clone(next.Keys)
	if t.Seat != charter.NoSeat {
		next.Keys[t.Seat] = w.seating.keys[[32]byte(t.Member.Identity)]
	}
	for member, k := range next.Keys {
		next.Keys[member] = w.keysIn(c, member, k)
	}
	w.group = &next
	if t.NewWallet {
		w.noteWallet(c, plan.Extent().Templates)
	}
	if t.Closes.Below > 0 {
		w.noteClosure(t.Closes, plan)
	}
	for _, n := range w.nodes {
		w.after(w.between(w.net.hop, time.Second), n.pollEras)
	}
}

// pollEras stands for the host's poll of its peers' chains. A newcomer learns of its seat in the same way.
func (n *node) pollEras() {
	n.known = n.w.group.Committee
	if n.departs() {
		n.handOver()
	} else if p := n.process; p != nil {
		p.handle(func(time.Time) { p.replica.Learn(n.known) })
	}
}

// departs reports whether the operator knows that another has its seat.
func (n *node) departs() bool { return n.known.Card(n.member).Name != n.seated.Card(n.member).Name }

// handOver gives the node to an honest newcomer.
func (n *node) handOver() {
	w := n.w
	if l := n.liar; l != nil {
		w.count("seats: liar replaced")
		l.lies, l.mute, l.latest, l.hoard = nil, true, nil, nil
	}
	if n.index >= w.size { // a liar's second copy
		n.kill()
		n.keptDown = true
		return
	}
	w.logf("%s takes seat %d", n.known.Card(n.member).Name, n.member)
	n.wipe()
	n.liar, n.backup, n.retired = nil, nil, false
	n.takeKeys()
	n.start()
}

// takeKeys moves on to the identity that the seat has in the known committee, and to that one's own backup.
func (n *node) takeKeys() {
	made := n.w.seating.keys[[32]byte(n.known.Card(n.member).Identity)]
	if n.seated = n.known; made == nil || made == n.keys {
		return
	}
	n.keys = made
	if v := n.vault; v != nil {
		fresh := objectstest.NewMemory()
		fresh.Err = v.Err
		*v = vault{Memory: fresh, bucket: v.bucket, stalls: v.stalls, failures: v.failures, saveStalls: v.saveStalls, stalled: v.stalled, harmed: v.harmed, newcomers: true}
	}
}

// join moves a disk on to the known committee's era, if the node's identity has no seat in the disk's. Some operators
// destroy their old identity before their signer has seen its end.
func (n *node) join() {
	w := n.w
	own := n.diskCommittee()
	if own.Era() > n.known.Era() { // as after a restore
		n.known = own
	}
	if !n.holdsSeatIn(n.known) && (!n.holdsSeatIn(own) || w.oneIn(2)) {
		n.takeKeys()
	}
	if n.holdsSeatIn(own) {
		return
	}
	w.count("seats: joined")
	n.peek(func() {
		must(n.disk.Convert(store.EmptyLogs, func(draft store.Disk) error { return group.Join(draft, n.known) }))
	})
	n.followConversion()
}

func (n *node) diskCommittee() *charter.Committee {
	c, err := group.CommitteeOf(n.disk.Facts.Get(store.Era), n.known)
	must(err)
	return c
}

func (n *node) holdsSeatIn(c *charter.Committee) bool {
	_, ok := n.keys.Place(c)
	return ok
}

// linked reports whether two nodes would shake hands: each must believe the other's identity.
func linked(a, b *node) bool {
	return a.era == b.era || a.holdsSeatIn(b.parser().Committee) && b.holdsSeatIn(a.parser().Committee)
}

// changesHands reports whether the seat is about to be that of a signer with an empty disk, or may be.
func (n *node) changesHands() bool {
	return slices.ContainsFunc(n.w.seating.rivals, func(p *proposal) bool { return p.Seat() == n.member }) || !n.holdsSeatIn(n.w.group.Committee)
}

// signsPayments reports whether the seat has a key of every wallet, and is sure to keep those.
func (n *node) signsPayments() bool { return n.keepsAllKeys() && !n.changesHands() }

// cutChain offers a peer the liar's era as if its last change of members had not been.
func (l *liar) cutChain(to int, e group.Era) {
	l.w.count("seats: chain cut short")
	e.Chain = group.FirstEra(l.parser().Committee.Previous()).Chain
	l.w.send(l.node, to, group.Encode(e))
}
