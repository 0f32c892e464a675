package plan

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/receipt"
	"quorate/internal/core/treasury"
)

const (
	// keyTrailFrom holds the first epoch that the stored trail covers. A page's key is prefixTrail and its number.
	keyTrailFrom, prefixTrail = checkpoint.FirstKey + "trail-from", checkpoint.FirstKey + "trail/"

	pageEpochs = 256
	// maxEarlyPages bounds the part in memory. That keeps the first epochs after a start, since that is where histories part.
	maxEarlyPages = 1 << 12
)

// A footmark is an epoch's place in its page, and the first bytes of the root of its tree. Another history's tree
// passes for this one's by a chance of one in four billion.
type footmark [5]byte

func footmarkOf(epoch uint64, root receipt.Hash) footmark {
	return footmark{byte(epoch % pageEpochs), root[0], root[1], root[2], root[3]}
}

// trail has a footmark for each epoch with a tree, so that a signer can tell whether a [receipt.Milestone] is of its own
// history. It is part of the replicated state, and so outlasts a restart, a copy and the end of an era. That costs at most
// five bytes a request.
//
// Plans before [treasury.TrailVersion] store none. The signer then remembers only what it has applied since its start.
type trail struct {
	state store.KV
	from  uint64 // zero until one is stored

	early              map[uint64][]byte // by page
	earlyFrom, earlyTo uint64            // the epochs that those cover, or zero
}

func openTrail(state store.KV) (*trail, error) {
	stored, err := state.Get([]byte(keyTrailFrom))
	from, _ := binary.Uvarint(stored)
	return &trail{state: state, from: from, early: map[uint64][]byte{}}, err
}

func trailKey(epoch uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(prefixTrail), epoch/pageEpochs)
}

// pass takes the next epoch, with the plan that it ran under and its tree, which may be nil.
func (t *trail) pass(epoch uint64, version int, facts receipt.Tree) error {
	if version < treasury.TrailVersion {
		t.remember(epoch, facts)
		return nil
	}
	return t.store(epoch, facts)
}

func (t *trail) remember(epoch uint64, facts receipt.Tree) {
	if len(t.early) >= maxEarlyPages {
		return
	}
	if t.earlyFrom == 0 {
		t.earlyFrom = epoch
	}
	t.earlyTo = epoch
	if facts != nil {
		mark := footmarkOf(epoch, facts.Root())
		t.early[epoch/pageEpochs] = append(t.early[epoch/pageEpochs], mark[:]...)
	}
}

func (t *trail) store(epoch uint64, facts receipt.Tree) error {
	var batch store.Batch
	if t.from == 0 {
		t.from = epoch
		batch.Set([]byte(keyTrailFrom), binary.AppendUvarint(nil, epoch))
	}
	if facts != nil {
		page, err := t.state.Get(trailKey(epoch))
		if err != nil {
			return err
		}
		mark := footmarkOf(epoch, facts.Root())
		batch.Set(trailKey(epoch), slices.Concat(page, mark[:]))
	}
	if batch.Len() == 0 {
		return nil
	}
	return t.state.Write(&batch)
}

// lacks reports whether the trail covers an epoch that has been applied, and has no such tree there.
func (t *trail) lacks(epoch uint64, root receipt.Hash) (_ bool, err error) {
	var page []byte
	switch {
	case t.from > 0 && epoch >= t.from:
		page, err = t.state.Get(trailKey(epoch))
	case t.earlyFrom <= epoch && epoch <= t.earlyTo:
		page = t.early[epoch/pageEpochs]
	default:
		return false, nil
	}
	wanted := footmarkOf(epoch, root)
	for mark := range slices.Chunk(page, len(wanted)) {
		if bytes.Equal(mark, wanted[:]) {
			return false, nil
		}
	}
	return err == nil, err
}

// Lacks tells done whether the plan's history is known to have no epoch of that number with that tree. The epoch must have
// been applied. It runs as a [Runner.Read] does, but also once the runner is closed: a peer that has missed an era may
// need the answer before it can help to begin the next.
func (r *Runner) Lacks(now time.Time, epoch uint64, root receipt.Hash, done func(lacks bool, err error)) {
	if r.closed != nil && !r.Lent() {
		done(r.trail.lacks(epoch, root))
		return
	}
	var lacks bool
	look := func(*View) (err error) {
		lacks, err = r.trail.lacks(epoch, root)
		return err
	}
	r.Read(now, look, func(_ time.Time, err error) { done(lacks, err) })
}
