package group

import (
	"time"

	"quorate/internal/base/invariant"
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

// Stage is how far a signer has recovered since its start, or since it copied a state.
//
// A disk can't always tell that it is old, so every start passes through all of them.
// A Stage only rises while a state is loaded.
type Stage uint8

// The stages.
const (
	// Empty: it has no state.
	Empty Stage = iota
	// Levelling: it makes no block until it holds what enough intact peers hold. With itself they make a
	// quorum, which shares an honest signer with every quorum that it has been part of. A liar that claims
	// more than it can deliver merely fails to count.
	Levelling
	// Settling: it makes blocks, but serves no client. It may have forgotten blocks that reached none
	// of those peers, and be signing their twins. Those lie at most two rounds above the top that it
	// matched. Until a quorum has decided that far it is still one of the group's faults: if disks lost
	// in turn did not count together, their twins could outnumber the liars in one round.
	Settling
	// Sound: it is no fault any more.
	Sound
)

// settlingRounds is how far above the matched top a forgotten block can lie.
const settlingRounds = 2

// recovery compares the signer with its peers.
type recovery struct {
	charter   *charter.Charter
	stage     Stage
	integrity Integrity
	gaps      *gaps // nil unless the signer has yet to make up for some
	copying

	peerStatuses []PeerStatus // by peer: the latest
	vetted       order.Set    // the peers that are sure of their history, in their present runs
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
	original := !s.Copied || rc.excused
	if counts && original && !s.Ask && rc.stage <= Levelling {
		rc.questions.answer(from, s)
	}
}

// hearBlock reports whether a block is the present word of a peer that is sure of its history.
func (rc *recovery) hearBlock(b *order.Block) bool {
	c := word(b)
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
	invariant.Assert(rc.stage == Levelling, "only a levelling signer matches intact peers")
	return rc.questions.match(o) >= rc.witnesses() && rc.gaps == nil
}

// matchesPeers reports whether the signer has been found to hold what enough intact peers hold.
func (rc *recovery) matchesPeers() bool {
	return rc.stage >= Settling || rc.questions.matched() >= rc.witnesses()
}

// settle begins the settling. The signer stays out of the rounds below the one that it has reached,
// where another signer may have had its turn at making twins.
func (rc *recovery) settle(o *order.Orderer) {
	reach := o.Frontier().Reach()
	abstains := o.Abstain(reach - 1)
	invariant.Assert(abstains, "the group needs no block below the top")
	rc.stage, rc.settledBy = Settling, reach+settlingRounds
	rc.questions.open = nil
}

func (rc *recovery) nearGap() uint64 { return NearGap(rc.charter) }
