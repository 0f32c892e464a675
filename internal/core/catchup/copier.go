package catchup

import (
	"errors"
	"math"
	"slices"
	"time"

	"quorate/internal/base/invariant"
	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/identity/charter"
)

const (
	// slowChunk is the time for a chunk's worth of bytes from which a Copier looks for a better source.
	slowChunk = 500 * time.Millisecond
	// briskByte is the time for a byte, at 20 MB a second, up to which a copy is worth all of a core.
	briskByte = 50 * time.Nanosecond
	// turnRest is how long a peer gets to store the checkpoint that another has stored already.
	turnRest = 60 * time.Millisecond
)

// errUseless is a reply that the copy can't go on from. It is the peer's fault, and not the disk's.
var errUseless = errors.New("the peer's reply is of no use")

func isPeersFault(err error) bool {
	return errors.Is(err, errUseless) || errors.Is(err, checkpoint.ErrMismatch)
}

// Copier fetches a certified state. One peer, the source, offers the state and gives its manifest. The
// segments come from every peer that holds the same state, so that none of them bears all the work. If the
// source fails, another of those takes over. When they may all be liars, it begins again with another state, and keeps the
// segments that it has. That is dear, since a busy group changes many of them in seconds, and busy peers are often late. So
// a state that an honest peer has held is given up only once it lags, or an honest peer has dropped it and none holds it. See journal/even-upkeep.md.
//
// Invariant: a segment is stored only while copy is set, and only if that copy has listed it as missing.
type Copier struct {
	Config
	sources
	download
	disk store.KV
	// Ceiling is the last epoch whose state may be taken.
	Ceiling uint64

	busy    bool
	chooser int           // the peer that offered the state
	source  int           // the same, or once that has failed another holder
	beganAt time.Time     // when the offer came
	tookAt  time.Time     // when the source took over, or the copy last flowed
	relays  int           // how often that has happened since the manifest last sufficed
	stint   time.Duration // how long a slow one is kept; it doubles, since all may be slow

	proof   *StateProof
	listing listing
	copy    *checkpoint.Copy // the listing's, unless that waits for a part of the manifest
	whole   bool
	holders order.Set // the peers that say they keep that state for this signer
	vouched bool      // they have included an honest one
	past    order.Set // those that no longer have it

	received uint64
	chunkAt  time.Time // when received last passed a multiple of the chunk size
}

// NewCopier returns a Copier whose query ids count up from seed.
func NewCopier(cfg Config, disk store.KV, seed uint64) *Copier {
	parts := make([]part, len(cfg.Group.Keys))
	return &Copier{Config: cfg, sources: newSources(cfg, seed), download: download{parts: parts}, disk: disk, stint: slowChunk, Ceiling: math.MaxUint64}
}

// Progress returns the epoch of the state being copied, and the bytes received for it so far.
func (c *Copier) Progress() (epoch, received uint64, ok bool) {
	if c.proof == nil {
		return 0, 0, false
	}
	return c.proof.Epoch, c.received, true
}

// BeganAt returns when the state being copied was offered.
func (c *Copier) BeganAt() time.Time { return c.beganAt }

// Busy reports whether a copy is under way.
func (c *Copier) Busy() bool { return c.busy }

// Flowing reports whether segments are being fetched from peers that include an honest one.
func (c *Copier) Flowing() bool { return c.copy != nil && c.honestlyHeld() }

// Source returns a peer that a copy relies on, if one is under way.
func (c *Copier) Source() (peer int, busy bool) { return c.source, c.busy }

// Brisk reports whether a certified state is coming so fast that a replay beside it would only slow it down.
func (c *Copier) Brisk(now time.Time) bool {
	return c.proof != nil && now.Sub(c.chunkAt) < time.Duration(c.ChunkSize)*briskByte
}

// Backlogged reports whether segments have come that the next [Copier.Advance] will store.
func (c *Copier) Backlogged() bool { return c.answered() >= 0 }

// answered returns a peer whose segments can be stored now, or -1.
func (c *Copier) answered() int {
	return slices.IndexFunc(c.parts, func(p part) bool { return p.answered && c.copy != nil })
}

// Receive takes a peer's reply.
func (c *Copier) Receive(now time.Time, peer int, reply Reply) {
	c.sources.Receive(now, peer, reply)
	c.receive(peer, reply)
}

// Advance works towards a state that includes epoch next, and begins a copy only if wanted. While it
// is busy or wanted, call it again every few tens of milliseconds, and at once if it is backlogged. If
// it reports that the copy is whole, the caller must refuse it, or drop its own state and call [Copier.Install] before
// it writes anything else. An error is the disk's.
func (c *Copier) Advance(now time.Time, next uint64, wanted bool) (whole bool, asks []Ask, err error) {
	if c.proof != nil && (c.proof.Epoch < next || c.whole) { // whole: the caller has failed to install it
		c.stop()
	}
	if err := c.step(now, next); err != nil {
		c.stop()
		return false, nil, err
	}
	if peer, ok := c.best(now, c.worthAsking(next)); ok && wanted && !c.busy {
		c.busy, c.chooser, c.source = true, peer, peer
		c.ask(now, peer, Query{Subject: Offer}, 0)
	}
	if !wanted && !c.busy {
		c.stint = slowChunk
		clear(c.parts)
	}
	return c.whole, c.takeAsks(), nil
}

// worthAsking returns the epoch that a source must offer: half way from next to where an honest peer is.
// Signers that return together would otherwise copy each other's old states.
func (c *Copier) worthAsking(next uint64) uint64 {
	offers := make([]uint64, len(c.peers), charter.MaxSize)
	for peer := range c.peers {
		offers[peer] = c.peers[peer].offers
	}
	return next + (max(charter.NthHighest(offers, c.Verifier.WeakQuorum), next)-next)/2
}

// stop gives up the state. Queries for segments stay open, since most are the same in the next one.
func (c *Copier) stop() {
	for peer := range c.peers {
		if p := &c.peers[peer]; p.query.Subject != Segments {
			p.query = Query{}
		}
	}
	c.need(nil)
	c.busy, c.proof, c.listing, c.copy, c.whole = false, nil, listing{}, nil, false
	c.holders, c.past, c.received, c.relays, c.vouched = 0, 0, 0, 0, false
}

// step takes the replies that have come, and asks the next questions. It stores one peer's segments at
// most, so that the peer reads its next while the others' are stored.
func (c *Copier) step(now time.Time, next uint64) error {
	for peer := range c.peers {
		if err := c.judge(now, peer, c.take(now, peer, next)); err != nil {
			return err
		}
	}
	if peer := c.answered(); peer >= 0 {
		if err := c.judge(now, peer, c.takeSegments(now, peer)); err != nil {
			return err
		}
	}
	// The signer's own state may have changed since the list was made, so only a fresh one can be final.
	if c.copy != nil && len(c.needed) == 0 {
		c.relays = 0
		missing, err := c.copy.Missing()
		c.need(missing)
		if c.copy = c.listing.ready(); err != nil || len(missing) == 0 && c.copy != nil {
			c.whole = err == nil
			return err
		}
	}
	if c.Flowing() {
		c.tookAt = now
	}
	if c.holders == 0 && c.past.Len() >= c.Verifier.WeakQuorum {
		c.stop()
	}
	if c.proof != nil && c.lags(now) && (c.holders == 0 || c.othersOffer(next)) {
		c.peers[c.source].failed(now, failureRest)
		if c.honestlyHeld() {
			c.replaceSource(now)
		} else {
			c.stop()
		}
		c.stint *= 2
	}
	for peer := 0; peer < len(c.peers) && c.proof != nil; peer++ {
		c.employ(now, peer)
	}
	return nil
}

// judge drops a peer whose reply was of no use, and returns any other error.
func (c *Copier) judge(now time.Time, peer int, err error) error {
	if !isPeersFault(err) {
		return err
	}
	c.peers[peer].failed(now, failureRest)
	c.holders = c.holders.Without(peer)
	if peer == c.source {
		c.replaceSource(now)
	}
	return nil
}

// replaceSource turns to the next holder. With none left, one that was only late may yet come back.
func (c *Copier) replaceSource(now time.Time) {
	if c.copy == nil {
		c.relays++ // the honest holders' frozen states may all be damaged
	}
	switch {
	case c.relays > len(c.peers), !c.vouched && (c.holders == 0 || c.copy == nil):
		c.stop()
	case c.holders != 0:
		c.takeOver(now, c.holders.After(c.source))
	}
}

func (c *Copier) takeOver(now time.Time, peer int) {
	if p := &c.peers[c.source]; p.query.Subject != Segments {
		p.query = Query{}
	}
	c.source, c.listing.start = peer, nil // it must not answer for another's bytes
	if c.honestlyHeld() {
		c.tookAt = now // not otherwise, or liars could take turns for ever
	}
}

func (c *Copier) honestlyHeld() bool { return c.holders.Len() >= c.Verifier.WeakQuorum }

// lags reports whether the copy has been slow for a while, and rests on peers that may all be liars. The
// first chunk of the manifest has time to cross a thin link. More would be for a liar to fill with junk.
func (c *Copier) lags(now time.Time) bool {
	listing := firstSpeed.timeFor(int(min(c.proof.State.ManifestSize, uint64(c.ChunkSize))))
	return !c.Flowing() && now.Sub(c.chunkAt) > slowChunk && now.Sub(c.tookAt) >= c.stint+listing
}

func (c *Copier) othersOffer(next uint64) bool {
	for peer := range c.peers {
		if peer != c.source && c.peers[peer].offers > next {
			return true
		}
	}
	return false
}

// take closes a peer's query, if it is answered or overdue.
func (c *Copier) take(now time.Time, peer int, next uint64) error {
	p := &c.peers[peer]
	q, body, closed := p.collect(now)
	if len(body) >= c.ChunkSize/2 { // a smaller reply says little about the peer
		p.served(len(body))
	}
	switch {
	case !closed, q.Subject == Segments && (c.parts[peer].answered || !c.parts[peer].promised):
		return nil
	case len(body) == 0:
		return errUseless
	case q.Subject == Outline, q.Subject == Branches:
		invariant.Assert(peer == c.source, "only the source is asked for the manifest")
		return c.takeManifest(now, body)
	}
	proof, err := DecodeStateProof(body)
	switch {
	case err != nil:
		return errUseless
	case c.proof == nil:
		return c.takeOffer(now, proof, next)
	case proof.State == c.proof.State:
		if c.holders == 0 {
			c.takeOver(now, peer)
		}
		c.holders = c.holders.With(peer)
		c.vouched = c.vouched || c.honestlyHeld()
	case proof.Epoch < c.proof.Epoch:
		p.failed(now, turnRest)
	default:
		c.past = c.past.With(peer)
	}
	return nil
}

func (c *Copier) takeOffer(now time.Time, proof *StateProof, next uint64) error {
	if proof.Epoch < next || proof.Epoch > c.Ceiling || proof.State.ManifestSize == 0 {
		return errUseless
	}
	if head := proof.Head(c.Group.ID); c.First != nil && head == c.First.Head(c.Group.ID) {
		proof = c.First // the peer's certificate is left unchecked, so it must not be kept
	} else if c.Verifier.CheckCertificate(receipt.Outcomes, head, &proof.Certificate) != nil {
		return errUseless
	}
	c.listing.summary = proof.State
	c.proof, c.holders = proof, c.holders.With(c.source)
	c.beganAt, c.tookAt, c.chunkAt = now, now, now
	return nil
}

func (c *Copier) takeManifest(now time.Time, body []byte) error {
	invariant.Assert(c.proof != nil, "a manifest is fetched only for a certified state")
	err := c.listing.take(c.disk, body, c.ChunkSize)
	if err == nil {
		c.count(now, len(body))
		c.copy = c.listing.ready()
	}
	return err
}

func (c *Copier) takeSegments(now time.Time, peer int) error {
	size, promised := len(c.parts[peer].body), c.parts[peer].promised
	if len(c.needed) == 0 { // the first list is still to be made
		return nil
	}
	err := c.store(peer, c.ChunkSize, c.copy)
	if err == nil {
		c.count(now, size)
		return nil
	}
	if c.release(peer); isPeersFault(err) && !promised {
		return nil
	}
	return err
}

func (c *Copier) count(now time.Time, bytes int) {
	chunks := c.received / uint64(c.ChunkSize)
	if c.received += uint64(bytes); c.received/uint64(c.ChunkSize) > chunks {
		c.chunkAt = now
	}
}

// employ asks an idle peer for whatever it can do for the copy.
func (c *Copier) employ(now time.Time, peer int) {
	switch p := &c.peers[peer]; {
	case p.query.ID != 0 || c.copy != nil && c.parts[peer].answered:
	case !c.holders.Has(peer):
		if p.offers > c.proof.Epoch && !c.past.Has(peer) && !now.Before(p.restEnds) {
			c.ask(now, peer, Query{Subject: Offer, Epoch: c.proof.Epoch}, 0)
		}
	case c.copy != nil:
		if part, ok := c.assign(now, peer, p.speed.askSize(c.ChunkSize), p.speed.timeFor); ok {
			q := Query{Subject: Segments, Epoch: c.proof.Epoch, Offset: uint64(len(part.start)), Segments: part.ids()}
			part.query = c.ask(now, peer, q, min(part.size(), c.ChunkSize))
		}
	case peer == c.source:
		q, size := c.listing.query(c.ChunkSize)
		q.Epoch = c.proof.Epoch
		c.ask(now, peer, q, int(min(size-q.Offset, uint64(c.ChunkSize))))
	}
}

// Peek is [checkpoint.Copy.Peek], for a copy that is whole.
func (c *Copier) Peek() store.KV { return c.copy.Peek() }

// Refuse drops the whole copy instead of installing it, and returns the peer that offered it.
func (c *Copier) Refuse(now time.Time) int {
	invariant.Assert(c.whole, "only a whole copy is refused")
	c.peers[c.chooser].failed(now, lieRest)
	c.stop()
	return c.chooser
}

// Install makes the whole copy the disk's state. If that is not recent enough, the next copy has
// another source, or a liar could lead the signer through every old state that it has kept.
func (c *Copier) Install(now time.Time) error {
	invariant.Assert(c.whole && len(c.needed) == 0, "only a whole copy is installed")
	err := c.copy.Install(c.proof.Append(nil))
	c.peers[c.chooser].failed(now, failureRest)
	c.stop()
	return err
}
