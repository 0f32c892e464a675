package replica

import (
	"time"

	"quorate/internal/core/order"
	"quorate/internal/identity/charter"
)

// Integrity says for whom a signer counts as an intact peer: one whose disk was not emptied, or has been sound
// since. The values are stored.
type Integrity uint8

// The degrees of integrity.
const (
	NotIntact   Integrity = iota // its disk was emptied, and it is not level yet; or it has [gaps]
	Intact                       // for anyone
	Provisional                  // its disk was emptied, and it is still settling: only for those whose disk wasn't
)

// stage is how far a signer has recovered since its start, or since it copied a state.
//
// A disk can't tell that it is old, so every start passes through all of them.
type stage uint8

const (
	// empty: it has no state.
	empty stage = iota
	// levelling: it makes no block until it holds what enough intact peers hold. With itself they make a
	// quorum, which shares an honest signer with every quorum that it has been part of. A liar that claims
	// more than it can deliver merely fails to count.
	levelling
	// settling: it makes blocks, but serves no client. It may have forgotten blocks that reached none
	// of those peers, and be signing their twins. Those lie at most two rounds above the top that it
	// matched. Until a quorum has decided that far it is still one of the group's faults: if disks lost
	// in turn did not count together, their twins could outnumber the liars in one round.
	settling
	// sound: it is no fault any more.
	sound
)

// settlingRounds is how far above the matched top a forgotten block can lie.
const settlingRounds = 2

// recovery compares the signer with its peers.
type recovery struct {
	charter   *charter.Charter
	stage     stage
	integrity Integrity
	gaps      *gaps // nil unless the signer has yet to make up for some

	peerStatuses []PeerStatus // by peer: the latest
	vetted       order.Set    // the peers that have found the ledger to fit their history, in their present runs
	latest       []order.Ref  // by peer: the latest block of its present run
	questions    questions
	settledBy    uint64 // the epoch that a quorum must attest

	probedAt time.Time
	outrun   bool // a block arrived that was too far ahead to keep

	backfill backfill
}

func newRecovery(c *charter.Charter, self int, storedIntegrity []byte, incarnation uint64) recovery {
	w, g := readIntegrity(storedIntegrity)
	return recovery{
		charter: c, integrity: w, gaps: g, peerStatuses: make([]PeerStatus, c.Size()), latest: make([]order.Ref, c.Size()),
		questions: questions{first: incarnation}, backfill: backfill{peer: self},
	}
}

// hear takes a peer's question, or its answer to one of this run's.
func (rc *recovery) hear(from int, s PeerStatus) {
	if rc.peerStatuses[from].Incarnation != s.Incarnation {
		rc.vetted, rc.latest[from] = rc.vetted.Without(from), order.Ref{}
	}
	rc.peerStatuses[from], rc.backfill.unused = s, rc.backfill.unused.With(from)
	counts := s.Integrity == Intact || s.Integrity == Provisional && rc.integrity != NotIntact
	if counts && !s.Ask && rc.stage <= levelling {
		rc.questions.answer(from, s)
	}
}

// hearBlock reports whether a block is the present word of a peer that has vetted the ledger.
func (rc *recovery) hearBlock(b *order.Block) bool {
	c := content(b)
	if uint32(c.Incarnation) != uint32(rc.peerStatuses[b.Author].Incarnation) {
		return false
	}
	if b.Round >= rc.latest[b.Author].Round {
		rc.latest[b.Author] = b.Ref
	}
	if !c.Unsure {
		rc.vetted = rc.vetted.With(b.Author)
	}
	return !c.Unsure
}

// elsewhere returns the peers whose present runs are at work on another history than the signer's.
func (rc *recovery) elsewhere(o *order.Orderer) (peers order.Set) {
	for peer, ref := range rc.latest {
		if o.Foreign(ref) {
			peers = peers.With(peer)
		}
	}
	return peers
}

// abandoned reports whether the group has passed the signer on another history, which fits the ledger. The signer would
// never meet that as dissent, since it orders none of their blocks. The [inquiry] is for greater distances.
func (rc *recovery) abandoned(o *order.Orderer) bool {
	passed := 0
	for peer := range (rc.elsewhere(o) & rc.vetted).All() {
		if rc.latest[peer].Round >= o.Next() {
			passed++
		}
	}
	return passed >= rc.overruling()
}

// overruling returns how many peers it takes for the signer to give way, as with dissent.
func (rc *recovery) overruling() int { return max(rc.charter.Quorum()-1, rc.charter.WeakQuorum()) }

// ahead returns an epoch that enough peers have reached to include an honest one.
func (rc *recovery) ahead() uint64 {
	return rc.vouched(func(s *PeerStatus) uint64 { return s.Frontier.Next })
}

// offered likewise returns an epoch such that an honest peer can prove all before it.
func (rc *recovery) offered() uint64 {
	return rc.vouched(func(s *PeerStatus) uint64 { return s.Offers })
}

// enough returns how many peers include an honest one. Where all of them may lie, it is all of them.
func (rc *recovery) enough() int { return min(rc.charter.WeakQuorum(), rc.charter.Size()-1) }

func (rc *recovery) vouched(claim func(*PeerStatus) uint64) uint64 {
	claims := make([]uint64, len(rc.peerStatuses), charter.MaxSize)
	for peer := range rc.peerStatuses {
		claims[peer] = claim(&rc.peerStatuses[peer])
	}
	return charter.NthHighest(claims, rc.enough())
}

// level reports whether the signer holds what enough intact peers hold.
func (rc *recovery) level(o *order.Orderer) bool {
	assert(rc.stage == levelling, "only a levelling signer matches intact peers")
	return rc.questions.match(o) >= rc.charter.Quorum()-1 && rc.gaps == nil
}

// settle begins the settling. The signer stays out of the rounds below the one that it has reached,
// where another signer may have had its turn at making twins.
func (rc *recovery) settle(o *order.Orderer) {
	reach := o.Frontier().Reach()
	abstains := o.Abstain(reach - 1)
	assert(abstains, "the group needs no block below the top")
	rc.stage, rc.settledBy = settling, reach+settlingRounds
	rc.questions.open = nil
}
