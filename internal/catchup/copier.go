package catchup

import (
	"errors"
	"time"

	"quorate/internal/checkpoint"
	"quorate/internal/receipt"
	"quorate/internal/store"
)

// slowChunk is the time for a chunk from which a Copier looks for a better peer.
const slowChunk = 500 * time.Millisecond

// briskByte is the time for a byte, at 20 MB a second, up to which a copy is worth all of a core.
const briskByte = 50 * time.Nanosecond

// errUseless is a reply that the copy can't go on from. It is the peer's fault, and not the disk's.
var errUseless = errors.New("the peer's reply is of no use")

// Copier fetches one peer's certified state. It has one query open at a time, whose subject is its
// stage: Offer, then Manifest, then Segments. If the peer fails, it begins again with another, and
// keeps the segments that it has.
type Copier struct {
	Config
	sources
	disk store.KV

	busy     bool
	peer     int
	beganAt  time.Time     // with that peer
	stint    time.Duration // how long a slow one is kept; it doubles, since all may be slow
	proof    *StateProof
	copy     *checkpoint.Copy
	missing  []checkpoint.Segment
	buffer   []byte // the start of the manifest, or of missing[0]
	received uint64
}

// NewCopier returns a Copier whose query ids count up from seed.
func NewCopier(cfg Config, disk store.KV, seed uint64) *Copier {
	return &Copier{Config: cfg, sources: newSources(len(cfg.Group.Keys), seed), disk: disk, stint: slowChunk}
}

// Progress returns the epoch of the state being copied, and the bytes received for it so far.
func (c *Copier) Progress() (epoch, received uint64, ok bool) {
	if c.proof == nil {
		return 0, 0, false
	}
	return c.proof.Epoch, c.received, true
}

// Busy reports whether a copy is under way.
func (c *Copier) Busy() bool { return c.busy }

// Source returns the peer that a copy is coming from, if one is under way.
func (c *Copier) Source() (peer int, busy bool) { return c.peer, c.busy }

// Brisk reports whether a certified state is coming so fast that a replay beside it would only slow it down.
func (c *Copier) Brisk(now time.Time) bool {
	return c.proof != nil && now.Sub(c.peers[c.peer].askedAt) < time.Duration(c.ChunkSize)*briskByte
}

// Advance works towards a state that includes epoch next, and begins a copy only if wanted. While it
// is busy or wanted, call it again every few tens of milliseconds. If it reports that the copy is
// whole, the caller must drop its own state, and call [Copier.Install] before it writes anything else.
// An error is the disk's.
func (c *Copier) Advance(now time.Time, next uint64, wanted bool) (whole bool, asks []Ask, err error) {
	// With no query open, the caller has failed to install a whole copy. Its segments are kept.
	if c.proof != nil && (c.proof.Epoch < next || c.peers[c.peer].query.ID == 0) {
		c.stop()
	}
	if c.busy {
		whole, err = c.step(now, next)
	}
	if peer, ok := c.best(now, next); ok && wanted && !c.busy {
		c.busy, c.peer, c.beganAt = true, peer, now
		c.ask(now, peer, Query{Subject: Offer})
	}
	if !wanted && !c.busy {
		c.stint = slowChunk
	}
	return whole, c.takeAsks(), err
}

func (c *Copier) stop() {
	c.peers[c.peer].query = Query{}
	c.busy, c.proof, c.copy, c.missing, c.buffer, c.received = false, nil, nil, nil, nil, 0
}

// step takes the peer's reply if it has come, and asks the next question.
func (c *Copier) step(now time.Time, next uint64) (whole bool, err error) {
	p := &c.peers[c.peer]
	q, body, closed := p.collect(now)
	if !closed {
		return false, nil
	}
	slow := q.Subject != Offer && p.took > slowChunk
	if len(body) >= c.ChunkSize { // a smaller reply says little about the link
		p.served()
	}
	err = c.take(q.Subject, body, next)
	switch {
	case errors.Is(err, errUseless) || errors.Is(err, checkpoint.ErrMismatch):
		p.failed(now, failureRest)
		c.stop()
	case err != nil:
		c.stop()
		return false, err
	case c.copy != nil && len(c.missing) == 0:
		return true, nil
	case slow && now.Sub(c.beganAt) >= c.stint && c.othersOffer(next):
		p.failed(now, failureRest)
		c.stop()
		c.stint *= 2
	default:
		c.ask(now, c.peer, c.nextQuery())
	}
	return false, nil
}

func (c *Copier) othersOffer(next uint64) bool {
	for peer := range c.peers {
		if peer != c.peer && c.peers[peer].offers > next {
			return true
		}
	}
	return false
}

func (c *Copier) take(subject Subject, body []byte, next uint64) error {
	if len(body) == 0 {
		return errUseless
	}
	if subject == Offer {
		return c.takeOffer(body, next)
	}
	_, size := c.wanted()
	short := uint64(len(body)) < min(size-uint64(len(c.buffer)), uint64(c.ChunkSize))
	c.buffer, c.received = append(c.buffer, body...), c.received+uint64(len(body))
	if uint64(len(c.buffer)) > size {
		return errUseless
	}
	var err error
	if subject == Manifest {
		err = c.takeManifest()
	} else {
		err = c.takeSegments()
	}
	if err == nil && short { // a liar trickles, or the next segment is damaged there; those before it are kept
		return errUseless
	}
	return err
}

func (c *Copier) takeOffer(body []byte, next uint64) error {
	proof, err := DecodeStateProof(body)
	if err != nil || proof.Epoch < next || proof.State.ManifestSize == 0 ||
		c.Verifier.CheckCertificate(receipt.Outcomes, proof.Head(c.Group.ID), &proof.Certificate) != nil {
		return errUseless
	}
	c.proof = proof
	return nil
}

func (c *Copier) takeManifest() error {
	if uint64(len(c.buffer)) < c.proof.State.ManifestSize {
		return nil
	}
	manifest, err := checkpoint.DecodeManifest(c.buffer, c.proof.State)
	if err != nil {
		return err
	}
	c.buffer = nil
	c.copy, err = checkpoint.NewCopy(c.disk, manifest)
	if err != nil {
		return err
	}
	return c.takeSegments()
}

// takeSegments stores those that have come whole. The signer's own state may have changed since the
// missing ones were listed, so the copy is whole only if a fresh list is empty.
func (c *Copier) takeSegments() (err error) {
	rest := c.buffer
	for len(c.missing) > 0 && uint64(len(rest)) >= c.missing[0].Size {
		s := c.missing[0]
		if err := c.copy.Put(s, rest[:s.Size]); err != nil {
			return err
		}
		c.missing, rest = c.missing[1:], rest[s.Size:]
	}
	c.buffer = append(c.buffer[:0], rest...)
	if len(c.missing) == 0 {
		c.missing, err = c.copy.Missing()
	}
	return err
}

// wanted returns the segments of the next query, or none for the manifest, and the size of it all.
func (c *Copier) wanted() (ids []string, size uint64) {
	if c.copy == nil {
		return nil, c.proof.State.ManifestSize
	}
	for _, s := range c.missing {
		if size >= uint64(len(c.buffer)+c.ChunkSize) || len(ids) == maxSegments {
			break
		}
		ids, size = append(ids, s.ID), size+s.Size
	}
	return ids, size
}

func (c *Copier) nextQuery() Query {
	q := Query{Subject: Manifest, Epoch: c.proof.Epoch, Offset: uint64(len(c.buffer))}
	if c.copy != nil {
		q.Subject = Segments
		q.Segments, _ = c.wanted()
	}
	return q
}

// Install makes the whole copy the disk's state. If that is not recent enough, the next copy is
// another peer's, or a liar could lead the signer through every old state that it has kept.
func (c *Copier) Install(now time.Time) error {
	err := c.copy.Install(c.proof.Append(nil))
	c.peers[c.peer].failed(now, failureRest)
	c.stop()
	return err
}
