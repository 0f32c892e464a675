package plan

import (
	"cmp"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/core/request"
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

type mark struct {
	Mark
	requests uint64 // recorded up to that epoch
}

// chain is the hash chain, from the commit point on.
type chain struct {
	marks []mark   // the first is the commit point
	votes []uint64 // the epoch of each author's highest matching vote
}

// Vote returns the last epoch that extended the hash chain, and the chain's hash. The chain covers
// every request with its outcome, conflict, template and change of rules. It starts at epoch 0.
func (t *Treasury) Vote() Vote { return t.chain.marks[len(t.chain.marks)-1].Vote }

// Committed returns the commit point: the last mark that a quorum of ordered votes covers.
func (t *Treasury) Committed() Mark { return t.chain.marks[0].Mark }

// countVotes moves the commit point, and makes known what it passes.
func (t *Treasury) countVotes(in []Input) {
	c := &t.chain
	for _, block := range in {
		vote := block.Payload.Vote
		if i, ok := c.find(vote.Epoch); ok && c.marks[i].Vote == vote {
			c.votes[block.Author] = max(c.votes[block.Author], vote.Epoch)
		}
	}
	i, ok := c.find(charter.NthHighest(c.votes, t.charter.Quorum()))
	if !ok || i == 0 {
		return
	}
	from, to := c.marks[0], c.marks[i]
	c.marks = slices.Delete(c.marks, 0, i)
	if t.gate.version < 2 {
		t.logOutcomes(from.requests, to.requests)
	}
	for n := from.Templates; n < to.Templates; n++ {
		t.advance(t.flights.get(n), request.Received, request.Committed)
	}
	t.checkSubmitted(Span{from.Templates, to.Templates})
}

// advance counts and logs the next status of a template's requests.
func (t *Treasury) advance(f *flight, from, to request.Status) {
	*t.totals.of(from) -= uint64(len(f.payees))
	*t.totals.of(to) += uint64(len(f.payees))
	for _, p := range f.payees {
		t.events.add(eventKind(to.Stored()), p.request, 1)
	}
}

func (c *chain) find(epoch uint64) (int, bool) {
	return slices.BinarySearchFunc(c.marks, epoch, func(m mark, epoch uint64) int { return cmp.Compare(m.Epoch, epoch) })
}

func (c *chain) add(m mark) {
	if len(c.marks) == maxMarks {
		c.marks = slices.Delete(c.marks, 1, 2)
	}
	c.marks = append(c.marks, m)
}

func (c *chain) append(dst []byte) []byte {
	dst = codec.AppendInt(appendNumbers(dst, c.votes...), len(c.marks))
	for _, m := range c.marks {
		dst = appendNumbers(m.append(dst), m.Templates, m.requests)
	}
	return dst
}

func (c *chain) read(r *codec.Reader) {
	for i := range c.votes {
		c.votes[i] = r.Uvarint()
	}
	c.marks = readList(r, maxMarks, 1, func(r *codec.Reader) mark {
		return mark{Mark{readVote(r), r.Uvarint()}, r.Uvarint()}
	})
	if len(c.marks) == 0 {
		r.Fail("no commit point")
	}
}
