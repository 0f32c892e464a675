package order

import "slices"

// A signer that needs a liar's block for its quorum builds on it, even if a hoard of old blocks lies behind that. Peers
// that have a quorum without this signer take the hoard in by allowances, or never. All its later blocks would wait for
// that, since each references the last. So once the order has gone on without them, it begins a new chain, as it does
// after a restart. It still signs one block in a round, and no decision rests on an author's blocks being a chain.

// leftBehind reports whether the epochs have long passed the own block that linked v, and have ordered neither.
func (p *proposer) leftBehind(v *vertex) bool {
	return v.linked && v.linkedIn+usualLag < p.next && !p.stranded(v)
}

// hoarders returns the peers with more than an allowance that was left behind. Only a strained choice links that much.
func (p *proposer) hoarders() (s Set) {
	var hoards []int
	p.steps += len(p.loose)
	for _, v := range p.loose {
		if !v.disowned && (v.free || !p.leftBehind(v)) {
			continue
		}
		if hoards == nil {
			hoards = make([]int, p.group.size())
		}
		if hoards[v.Author] += p.burden(v); hoards[v.Author] > allowance {
			s = s.With(v.Author)
		}
	}
	return s.Without(p.self)
}

// disown lets go of the signer's own blocks, from the first that was left behind with a hoarder's up to round last.
func (p *proposer) disown(last uint64) {
	hoarders, from := p.hoarders(), last
	if hoarders == 0 {
		return
	}
	hoarded := func(v *vertex) bool { return hoarders.Has(v.Author) && p.leftBehind(v) }
	if !slices.ContainsFunc(p.loose, hoarded) {
		return
	}
	for _, v := range p.loose {
		if hoarded(v) {
			from = min(from, v.linkedIn)
		}
	}
	for _, v := range p.loose {
		if v.linked && v.linkedIn >= from {
			v.linked, v.free, v.disowned = false, false, hoarders.With(p.self).Has(v.Author)
		}
	}
	p.disownedFrom, p.disownedTo = from, last
}

func (p *proposer) disowns(round uint64) bool {
	return p.disownedFrom <= round && round <= p.disownedTo
}

// Lost reports whether the signer should repeat the contents of an own block that no epoch has held. Its place
// is settled, or later blocks no longer build on it. Ask after each epoch.
func (o *Orderer) Lost(own Ref) bool { return o.Settled(own) || o.proposer.disowns(own.Round) }
