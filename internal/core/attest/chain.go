// Package attest counts which members have derived the same hash chain as this signer.
//
// Every block attests its author's heads of the two chains in package receipt. A [Chain] holds the
// signer's own recent links, and matches the members' statements against them as they arrive, three
// rounds before the order would. A statement covers all earlier links. From the same statements come
// clients' receipts and the certificates that let a peer catch up from one signer.
package attest

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"quorate/internal/core/receipt"
	"quorate/internal/identity/charter"
)

const (
	// Links are kept for receipts within all three of these limits.
	linkLife  = 30 * time.Second
	maxLinks  = 4096
	maxLeaves = 1 << 17
	// maxEarly bounds one member's statements about heights that the signer has yet to reach.
	maxEarly = 8
	// maxDissent bounds those that disagree. One is too few: members may never be at one height together.
	maxDissent = 8
)

// Link is one link of a chain, with what the caller keeps about it.
type Link[T any] struct {
	receipt.Head
	Data T
	// Source is set once enough members have attested a link that has facts.
	Source *receipt.Source

	tree            receipt.Tree
	context, digest receipt.Hash
	madeAt          time.Time
}

// Chain is the recent part of one chain, and what the members have said of it.
//
// Invariant: links is never empty, and its heights are consecutive. The first is the base, whose
// facts are not available.
type Chain[T any] struct {
	kind     receipt.Chain
	verifier *receipt.Verifier
	links    []*Link[T]
	leaves   int
	members  []member

	vouched, attested, unanimous uint64
}

type member struct {
	matched *receipt.Statement // its highest that agrees
	early   []heard            // by height
	differs []receipt.Head     // the latest of its present word that disagrees, since the last that agreed
}

type heard struct {
	*receipt.Statement
	present bool
}

// NewChain returns a chain that begins at base. It checks no signature.
func NewChain[T any](kind receipt.Chain, v *receipt.Verifier, base receipt.Head, data T) *Chain[T] {
	return &Chain[T]{kind: kind, verifier: v, links: []*Link[T]{{Head: base, Data: data}}, members: make([]member, len(v.Keys))}
}

// Links returns the links that are kept, from the base on. They are valid until the chain changes.
func (c *Chain[T]) Links() []*Link[T] { return c.links }

// Head returns the head after the last link.
func (c *Chain[T]) Head() receipt.Head { return c.links[len(c.links)-1].Head }

// At returns the link at a height, or nil if it is not kept.
func (c *Chain[T]) At(height uint64) *Link[T] {
	if i := height - c.links[0].Height; i < uint64(len(c.links)) {
		return c.links[i]
	}
	return nil
}

// Vouched returns the greatest height that enough members have attested to include an honest one.
func (c *Chain[T]) Vouched() uint64 { return c.vouched }

// Attested returns the greatest height that a quorum has attested.
func (c *Chain[T]) Attested() uint64 { return c.attested }

// Unanimous returns the greatest height that every member has attested.
func (c *Chain[T]) Unanimous() uint64 { return c.unanimous }

// HeightOf returns the greatest height that a member has attested.
func (c *Chain[T]) HeightOf(member int) uint64 {
	if matched := c.members[member].matched; matched != nil {
		return c.height(matched)
	}
	return 0
}

// Extend adds a link.
func (c *Chain[T]) Extend(now time.Time, tree receipt.Tree, context receipt.Hash, data T) {
	digest := receipt.Node(tree.Root(), context)
	c.links = append(c.links, &Link[T]{Head: c.Head().Next(digest), Data: data, tree: tree, context: context, digest: digest, madeAt: now})
	c.leaves += tree.Len()
	c.hearEarly()
}

// Rebase begins the chain anew at base. Any links above that are added again.
func (c *Chain[T]) Rebase(base receipt.Head, data T) {
	above := slices.DeleteFunc(c.links[1:], func(l *Link[T]) bool { return l.Height <= base.Height })
	if len(above) > 0 && above[0].Height != base.Height+1 {
		panic(fmt.Sprintf("attest: a chain from height %d can't begin at %d", above[0].Height, base.Height))
	}
	c.links, c.leaves, c.vouched, c.attested, c.unanimous = []*Link[T]{{Head: base, Data: data}}, 0, 0, 0, 0
	for i := range c.members {
		c.members[i].matched, c.members[i].differs = nil, nil
	}
	c.hearEarly()
	for _, l := range above {
		c.Extend(l.madeAt, l.tree, l.context, l.Data)
	}
}

func (c *Chain[T]) hearEarly() {
	for i := range c.members {
		early := c.members[i].early
		c.members[i].early = early[:0]
		for _, s := range early {
			c.Weigh(s.Statement, s.present)
		}
	}
}

// Hear takes a statement whose signature the caller has checked. It counts only if it agrees.
func (c *Chain[T]) Hear(s *receipt.Statement) { c.Weigh(s, false) }

// Weigh is like Hear, but if the statement is the member's present word, it also counts as dissent. A signature
// doesn't show that: it may be from a history that its member has since abandoned.
func (c *Chain[T]) Weigh(s *receipt.Statement, present bool) {
	m, head := &c.members[s.Member], s.Heads[c.kind]
	own := c.At(head.Height)
	switch {
	case head.Height > c.Head().Height:
		c.keepEarly(m, heard{s, present})
	case own == nil:
	case own.Head != head:
		if present && !slices.Contains(m.differs, head) {
			m.differs = append(m.differs[max(len(m.differs)+1-maxDissent, 0):], head)
		}
	case m.matched == nil || head.Height > c.height(m.matched):
		m.matched, m.differs = s, nil
		c.count()
	}
}

// keepEarly keeps the lowest statements, which are the next to be reached, and the highest, which cover most.
func (c *Chain[T]) keepEarly(m *member, s heard) {
	i, found := slices.BinarySearchFunc(m.early, s, func(a, b heard) int { return c.compare(a.Statement, b.Statement) })
	if found {
		m.early[i] = s
		return
	}
	m.early = slices.Insert(m.early, i, s)
	if len(m.early) > maxEarly {
		m.early = slices.Delete(m.early, maxEarly/2, maxEarly/2+1)
	}
}

func (c *Chain[T]) compare(a, b *receipt.Statement) int { return cmp.Compare(c.height(a), c.height(b)) }

func (c *Chain[T]) height(s *receipt.Statement) uint64 { return s.Heads[c.kind].Height }

// count moves on the heights that enough members have reached, and seals the links up to there.
func (c *Chain[T]) count() {
	heights := make([]uint64, len(c.members), charter.MaxSize)
	for member := range heights {
		heights[member] = c.HeightOf(member)
	}
	sealed := c.sealed()
	c.unanimous = slices.Min(heights)
	c.vouched, c.attested = charter.NthHighest(heights, c.verifier.WeakQuorum), charter.NthHighest(heights, c.verifier.Quorum)
	for height := max(sealed, c.links[0].Height) + 1; height <= c.sealed(); height++ {
		if l := c.At(height); l.tree != nil {
			certificate, _ := c.Certify(height)
			l.Source = &receipt.Source{Tree: l.tree, Seal: receipt.Seal{
				Chain: c.kind, Height: height, Previous: c.At(height - 1).Hash, Context: l.context, Certificate: certificate,
			}}
		}
	}
}

// sealed returns the greatest height that has a certificate.
func (c *Chain[T]) sealed() uint64 {
	if c.verifier.Needs(c.kind) == c.verifier.WeakQuorum {
		return c.vouched
	}
	return c.attested
}

// Certify returns the shortest certificate of the head at a height that is kept, if there is one.
func (c *Chain[T]) Certify(height uint64) (receipt.Certificate, bool) {
	covering := make([]*receipt.Statement, 0, charter.MaxSize)
	for _, m := range c.members {
		if m.matched != nil && c.height(m.matched) >= height {
			covering = append(covering, m.matched)
		}
	}
	needs := c.verifier.Needs(c.kind)
	if len(covering) < needs || c.At(height) == nil {
		return receipt.Certificate{}, false
	}
	slices.SortStableFunc(covering, c.compare)
	certificate := receipt.Certificate{Statements: make([]receipt.Statement, needs)}
	for i, s := range covering[:needs] {
		certificate.Statements[i] = *s
	}
	for h := height + 1; h <= c.height(covering[needs-1]); h++ {
		certificate.Links = append(certificate.Links, c.At(h).digest)
	}
	return certificate, true
}

// Contradicted reports whether so many members agree on another head that this signer must be wrong.
// With it they would be a quorum, so of two camps at most one gives way. Dissent on a height that a
// quorum has attested doesn't count, or members that went wrong one after another would add up.
func (c *Chain[T]) Contradicted() bool {
	for _, m := range c.members {
		for _, head := range m.differs {
			if head.Height > c.attested && c.dissenters(head) >= max(c.verifier.Quorum-1, c.verifier.WeakQuorum) {
				return true
			}
		}
	}
	return false
}

func (c *Chain[T]) dissenters(head receipt.Head) (n int) {
	for _, m := range c.members {
		if slices.Contains(m.differs, head) {
			n++
		}
	}
	return n
}

// Trim drops old links, but none from the given height on.
func (c *Chain[T]) Trim(now time.Time, keep uint64) {
	for len(c.links) > 1 && c.links[0].Height < keep &&
		(len(c.links) > maxLinks || c.leaves > maxLeaves || now.Sub(c.links[1].madeAt) > linkLife) {
		c.links[0], c.links = nil, c.links[1:]
		base := c.links[0]
		c.leaves, base.tree, base.Source = c.leaves-base.tree.Len(), nil, nil
	}
}
