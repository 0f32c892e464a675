package group

import (
	"cmp"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
)

type unchained struct{ Machine }

func (unchained) Unchained() bool { return true }

// plot is five honest members with unchained epochs, and two liars that are played by hand.
type plot struct {
	adders
	made         map[uint64][]order.Ref // the honest blocks, by round
	dropEvidence bool
}

// step has each member take a turn, and then delivers what they sent.
func (p *plot) step() {
	p.now = p.now.Add(time.Millisecond)
	sent := make([][]Outgoing, len(p.members))
	for from, m := range p.members {
		m.Decide(p.now) // as if its next block came due a turn later
		m.state.storage.awaitWrite()
		m.state.tidy(p.now)
		sent[from] = p.turn(from, m).Send
	}
	for from, m := range p.members {
		for _, out := range sent[from] {
			message, err := m.parser.Decode(out.Data)
			must(p.t, err)
			if b, ok := message.(*order.Block); ok && b.Author == from && !slices.Contains(p.made[b.Round], b.Ref) {
				p.made[b.Round] = append(p.made[b.Round], b.Ref)
			}
			if _, evidence := message.(Evidence); out.Peer < len(p.members) && (!evidence || !p.dropEvidence) {
				p.members[out.Peer].Receive(p.now, from, message)
			}
		}
	}
}

// lie shows some members a liar's block, once they have all made theirs of the round before.
func (p *plot) lie(author int, round uint64, n addend, to []*Member, more ...order.Ref) order.Ref {
	for round > 1 && len(p.made[round-1]) < len(p.members) && p.now.Sub(start) < time.Minute {
		p.step()
	}
	b := p.seal(author, round, n, more...)
	p.show(b, to)
	return b.Ref
}

func (p *plot) seal(author int, round uint64, n addend, more ...order.Ref) *order.Block {
	parents := slices.Concat(p.made[round-1], more)
	slices.SortFunc(parents, func(a, b order.Ref) int { return cmp.Or(cmp.Compare(b.Round, a.Round), a.Author-b.Author) })
	b := &order.Block{
		Ref: order.Ref{Round: round, Author: author}, Parents: parents, Attested: receipt.Heads{}.Append(nil),
		Payload: binary.AppendUvarint(nil, uint64(n)),
	}
	p.members[0].parser.Group.Seal(b, seven.Keys[author].Identity)
	return b
}

func (p *plot) show(b *order.Block, to []*Member) {
	for _, m := range to {
		message, err := m.parser.Parse(b.Bytes)
		must(p.t, err)
		m.Receive(p.now, b.Author, message)
	}
}

func newPlot(t *testing.T) *plot {
	p := &plot{adders: adders{t: t, now: start, unsent: make([]addend, 5)}, made: map[uint64][]order.Ref{}}
	for member := range 5 {
		disk := memstore.New().Disk
		must(t, found(disk))
		m := openMember(t, p.now, member, disk)
		m.state.machine = unchained{m.state.machine}
		p.members = append(p.members, m)
	}
	return p
}

// leavePeersBehind has twins let member 0 alone decide epoch 1. It then builds on a block whose made-up parent that
// epoch excuses. Its peers can neither replay the epoch nor copy a state that only one member has.
func (p *plot) leavePeersBehind(meanwhile func()) {
	var last []order.Ref
	for i, shown := range []int{4, 4, 1} { // so many see the liar's block, then its support, then its certifier
		p.lie(6, uint64(1+i), 2, p.members[shown:])
		if shown == 1 {
			meanwhile()
		}
		last = []order.Ref{p.lie(6, uint64(1+i), 1, p.members[:shown], last...)}
	}
	p.lie(5, 3, 1, p.members[:1], order.Ref{Round: 1, Hash: [32]byte{1}})
	for range 1500 {
		p.step()
	}
}

// pad has each liar sign twins of no use in round 2, and the other name them to member 0 as its evidence.
func (p *plot) pad(twins int) {
	for _, author := range []int{5, 6} {
		for n := range addend(twins) {
			b := p.seal(author, 2, 10+n)
			p.members[0].Receive(p.now, 5+6-author, Evidence{b.Ref})
			p.show(b, p.members[:1])
			p.members[0].Receive(p.now, 5+6-author, Evidence{b.Ref})
		}
	}
}

func (p *plot) wantFollowed(want bool) {
	for i, m := range p.members[1:] {
		if epoch := m.state.order.Next() - 1; (epoch > 0) != want {
			p.t.Errorf("with the evidence dropped: %v, member %d is at epoch %d", p.dropEvidence, 1+i, epoch)
		}
	}
}

func TestEvidenceLetsPeersFollowAMemberThatAloneDecidedAnUnchainedEpoch(t *testing.T) {
	for _, dropped := range []bool{false, true} {
		p := newPlot(t)
		p.dropEvidence = dropped
		p.leavePeersBehind(func() {})
		p.wantFollowed(!dropped)
	}
}

func TestUselessTwinsCannotCrowdOutTheEvidence(t *testing.T) {
	for _, dropped := range []bool{false, true} {
		p := newPlot(t)
		p.dropEvidence = dropped
		p.leavePeersBehind(func() {
			p.pad(100)
			if named := len(p.members[0].state.order.Evidence(1)); named > 2*seven.Charter.Size() {
				t.Errorf("the evidence of one round names %d blocks", named)
			}
		})
		p.wantFollowed(!dropped)
	}
}
