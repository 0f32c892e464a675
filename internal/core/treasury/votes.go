package treasury

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/identity/charter"
)

// maxMarks bounds the uncommitted marks, should epochs go on without a quorum of votes. Past it
// the oldest is forgotten. A vote for a later one covers it.
const maxMarks = 1 << 14

// Mark is the hash chain after an epoch that extended it.
type Mark struct {
	Vote
	Templates uint64 // planned up to that epoch
}

// chain is the hash chain, from the commit point on.
type chain struct {
	marks []Mark   // the first is the commit point
	votes []uint64 // the epoch of each author's highest matching vote
}

// Vote returns the last epoch that extended the hash chain, and the chain's hash. The chain covers
// every request with its outcome, conflict, template and change of rules. It starts at epoch 0.
func (t *Treasury) Vote() Vote { return t.group().vote() }

func (g *agreement) vote() Vote { return g.chain.marks[len(g.chain.marks)-1].Vote }

// Mark returns the mark of an epoch that extended the chain, from the commit point on.
func (t *Treasury) Mark(epoch uint64) (Mark, bool) {
	i, ok := t.group().chain.find(epoch)
	if !ok {
		return Mark{}, false
	}
	return t.group().chain.marks[i], true
}

// Committed returns the commit point: the last mark that a quorum of ordered votes covers.
func (t *Treasury) Committed() Mark { return t.group().committed() }

func (g *agreement) committed() Mark { return g.chain.marks[0] }

// NearlyCommitted returns the last epoch that lacks no more votes than there can be liars. A signer
// whose state has diverged counts later votes that the others don't, so it may have committed that far.
func (t *Treasury) NearlyCommitted() uint64 {
	return charter.NthHighest(t.group().chain.votes, t.charter.Quorum()-t.charter.Liars())
}

// countVotes moves the commit point, and returns the templates that it passes.
func (g *agreement) countVotes(in []Input) Span {
	c := &g.chain
	for _, block := range in {
		vote := block.Payload.Vote
		if i, ok := c.find(vote.Epoch); ok && c.marks[i].Vote == vote {
			c.votes[block.Author] = max(c.votes[block.Author], vote.Epoch)
		}
	}
	i, ok := c.find(charter.NthHighest(c.votes, g.charter.Quorum()))
	if !ok || i == 0 {
		return Span{}
	}
	from, to := c.marks[0], c.marks[i]
	c.marks = slices.Delete(c.marks, 0, i)
	return Span{from.Templates, to.Templates}
}

// The kinds of entry in a transcript.
const (
	noteRequest byte = iota
	noteConflict
	noteTemplate
	noteChange
	notePlan
	noteDoubt
	noteShared
	noteClaim
	noteMoved
	noteOutflow
	noteDue
	noteVoided
	noteApproved
	noteRejected
	noteReleased
	noteWrittenOff
	noteAsked
)

// extendChain hashes the epoch's transcript, unless it is empty: such an epoch needs no vote.
func (g *group) extendChain() {
	if len(g.transcript) == 0 {
		return
	}
	vote := Vote{g.epoch, sha256.Sum256(Vote{g.epoch, g.vote().Hash}.append(g.transcript))}
	g.chain.add(Mark{vote, g.flights.next})
	g.transcript = g.transcript[:0]
}

// note adds an entry to the epoch's transcript.
func (g *agreement) note(kind byte, numbers ...uint64) {
	g.transcript = appendNumbers(append(g.transcript, kind), numbers...)
}

func (g *agreement) noteBytes(kind byte, content []byte) {
	g.transcript = append(append(g.transcript, kind), content...)
}

func (c *chain) find(epoch uint64) (int, bool) {
	return slices.BinarySearchFunc(c.marks, epoch, func(m Mark, epoch uint64) int { return cmp.Compare(m.Epoch, epoch) })
}

func (c *chain) add(m Mark) {
	if len(c.marks) == maxMarks {
		c.marks = slices.Delete(c.marks, 1, 2)
	}
	c.marks = append(c.marks, m)
}

func (c *chain) append(dst []byte) []byte {
	dst = codec.AppendInt(appendNumbers(dst, c.votes...), len(c.marks))
	for _, m := range c.marks {
		dst = appendNumbers(m.append(dst), m.Templates)
	}
	return dst
}

func (c *chain) read(r *codec.Reader) {
	for i := range c.votes {
		c.votes[i] = r.Uvarint()
	}
	c.marks = readList(r, maxMarks, 1, func(r *codec.Reader) Mark {
		return Mark{readVote(r), r.Uvarint()}
	})
	if len(c.marks) == 0 {
		r.Fail("no commit point")
	}
}
