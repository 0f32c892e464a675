package btc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc/rpc"
	"quorate/internal/core/ledger"
)

// terms allows a spend the blocks that its fee aims at, and then the depth. Health waits four times as long, which is
// at least two hours, since blocks are now and then an hour apart.
func (n *Node) terms() ledger.Terms {
	const blockTime = 10 * time.Minute
	return ledger.Terms{Delay: blockTime * time.Duration(feeTarget+n.cfg.Charter.Chain.Confirmations), MayLag: true}
}

// stream is what one follower has been told.
type stream struct {
	*Node
	each     func(ledger.Update) error
	at       ledger.Point
	listed   map[bitcoin.TxID]bool
	fees     rpc.Fees
	blocks   ledger.Blocks
	dispute  string
	prepared string
	current  bool
}

// Follow implements [ledger.Ledger].
func (n *Node) Follow(ctx context.Context, after ledger.Point, each func(ledger.Update) error) error {
	s := stream{Node: n, each: each, at: after, listed: map[bitcoin.TxID]bool{}}
	n.note(func(w *wishes) { w.streams++ })
	defer n.note(func(w *wishes) { w.streams-- })
	v, err := n.fresh(ctx, func(v *view) bool { return n.cfg.Paced || v.level })
	if err == nil {
		err = s.checkStart(v)
	} else if v.err != nil && v.scanned && n.cfg.Paced {
		// Without the mempool a signer must not sign, but it still reports deposits and confirmations.
		err = cmp.Or(s.sendOnlyEntries(v), err)
	}
	for era := v.era; err == nil; {
		if err = s.send(v); err == nil {
			err = n.outlast(ctx, v)
		}
		if err != nil {
			break
		}
		if v = n.latest(); v.era != era {
			return fmt.Errorf("%w: the chain is being scanned again", ledger.ErrBehind)
		}
		err = v.err
	}
	if f, forked := errors.AsType[*fork](err); forked {
		err = s.judgeFork(v, f)
	}
	return n.mend(v, err)
}

// entryAt returns the entry at the follower's position, or a zero one if the index has none to show.
func (s *stream) entryAt(v *view) (ledger.Entry, error) {
	entries, err := s.index.Entries(v.order, max(s.at.Position, 1)-1, min(s.at.Position, v.head.Position))
	return append(entries, ledger.Entry{})[0], err
}

func (s *stream) checkStart(v *view) error {
	found, err := s.entryAt(v)
	if err != nil {
		return err
	}
	if found.Position < s.at.Position {
		return fmt.Errorf("%w: it is at height %d, and scanned up to %d, which is short of the group's position %d",
			ledger.ErrBehind, v.tip, v.head.Height, s.at.Position)
	}
	return s.at.CheckAgainst(found, s.terms())
}

// judgeFork says who is wrong when the node and the index differ. If the follower's own history has a block that the node
// has replaced, that is [ledger.ErrForked]. Otherwise only the index went astray, under a node that was wrong then.
func (s *stream) judgeFork(v *view, f *fork) error {
	found, err := s.entryAt(v)
	if err != nil {
		return err
	}
	if found.Point() == s.at && int64(found.Height) >= f.height {
		return fmt.Errorf("%w: %w", ledger.ErrForked, f)
	}
	return s.rebuild(v, f)
}

func (s *stream) sendOnlyEntries(v *view) error {
	if err := s.checkStart(v); err != nil {
		return err
	}
	if err := s.sendEntries(v); err != nil || v.unscanned <= 0 && s.at.Position >= v.head.Position {
		return err
	}
	return s.sendBlocks(v, ledger.Blocks{Tip: uint64(v.tip)}) // which raises the plan's horizon
}

// sendEntries stops short of the view's head if the index is past the plan's horizon.
func (s *stream) sendEntries(v *view) error {
	for s.at.Position < v.head.Position {
		entries, err := s.index.Entries(v.order, s.at.Position, v.head.Position)
		if err != nil || len(entries) == 0 {
			return err
		}
		for _, e := range entries {
			for _, id := range e.Spends {
				delete(s.listed, id)
			}
			s.at = e.Point()
		}
		if err := s.tell(v, ledger.Update{Entries: entries}); err != nil {
			return err
		}
	}
	return nil
}

// send tells the follower what is new in a view.
func (s *stream) send(v *view) error {
	if err := s.sendEntries(v); err != nil {
		return err
	}
	if s.at.Position < v.head.Position { // only reports of the tip can raise the plan's horizon
		return s.sendBlocks(v, ledger.Blocks{Tip: uint64(v.tip)})
	}
	if s.at.Position > v.head.Position { // the view is older than the start, and may list what is confirmed
		return nil
	}
	if err := s.sendPending(v); err != nil {
		return err
	}
	if err := s.sendBlocks(v, ledger.Blocks{Tip: uint64(v.tip), Searched: v.searched(), Mined: v.mined}); err != nil {
		return err
	}
	// The group may have spent any buried deposit, and a spend shows only once the index has its coin.
	// And a new group that took requests before it had heard of fees would pay too little.
	becomesCurrent := !s.current && v.unscanned <= 0 && v.accounted && v.fees.Floor > 0
	if s.current = s.current || becomesCurrent; becomesCurrent || s.fees != v.fees || s.dispute != v.dispute || s.prepared != v.prepared {
		return s.tell(v, ledger.Update{Current: becomesCurrent})
	}
	return nil
}

func (s *stream) sendBlocks(v *view, blocks ledger.Blocks) error {
	if blocks.Tip == s.blocks.Tip && blocks.Searched == s.blocks.Searched && slices.Equal(blocks.Mined, s.blocks.Mined) {
		return nil
	}
	s.blocks = blocks
	return s.tell(v, ledger.Update{Blocks: &blocks})
}

func (s *stream) sendPending(v *view) error {
	var added, evicted []bitcoin.TxID
	for id := range v.pending {
		if !s.listed[id] {
			added, s.listed[id] = append(added, id), true
		}
	}
	if len(s.listed) > len(v.pending) {
		for id := range s.listed {
			if v.pending[id] == nil {
				evicted = append(evicted, id)
				delete(s.listed, id)
			}
		}
	}
	for len(added)+len(evicted) > 0 {
		a, e := min(len(added), ledger.MaxEntryEvents), min(len(evicted), ledger.MaxEntryEvents)
		if err := s.tell(v, ledger.Update{Mempool: added[:a:a], Evicted: evicted[:e:e]}); err != nil {
			return err
		}
		added, evicted = added[a:], evicted[e:]
	}
	return nil
}

func (s *stream) tell(v *view, u ledger.Update) error {
	u.FeeRate, u.FeeFloor, u.Terms, s.fees = v.fees.Estimate, v.fees.Floor, s.terms(), v.fees
	u.DustRises = v.fees.DustRises
	u.Dispute, s.dispute = v.dispute, v.dispute
	u.Prepared, s.prepared = v.prepared, v.prepared
	return s.each(u)
}
