package btc

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc/index"
	"quorate/internal/core/ledger"
)

// The polls read each transaction of the mempool and of the shallow blocks anyway. Those that pay a watched address are
// kept here, until the index scans them. Nothing is stored, and nothing here can change the feed.

const (
	// maxArrivals bounds the outputs that are kept. Past it, dropped ones go first, and then the mempool's new ones wait for a block.
	maxArrivals = 200_000
	// droppedFor is how many blocks a dropped transaction is remembered for: about a day's.
	droppedFor = 144

	inMempool, dropped = 0, -1 // in place of confirmations
)

// arrivals is the transactions that pay the group, and are in no entry.
type arrivals struct {
	txs     map[bitcoin.TxID]*arriving
	outputs int  // in txs
	listed  bool // the mempool has been listed once
	primed  bool // and all of it has been read, and listed again
	changed bool // since list was made
	list    []ledger.Arrival
	omitted bitcoin.Amount

	// See incoming.go.
	listedAt, wholeAt time.Time             // when the last listing began, and the last one that has been read whole
	ranges            int                   // of the index, by which the transactions were judged
	unwatched         map[bitcoin.TxID]bool // those of the mempool that pay a script which the group may come to watch
	immature          []ledger.Arrival
	immatureAt        index.Head
	immatureTip       int64
}

type arriving struct {
	outputs []ledger.Arrival // until it is judged, all that could be the group's
	judged  bool
	omitted bitcoin.Amount // its largest output, if there was no room for them

	// The answer to a read may come after its transaction is buried. So one is shown only once a block or a later listing has had it.
	shown, listed bool
	early         bool // this signer has submitted it, and no listing has had it

	inherited     bool   // it spends the predecessor's coins
	spend         *spend // if it has ever been found to be the group's own
	confirmations int64
	heldAt        int64 // the tip when the node last had it
}

func paysScriptHash(out *wire.TxOut) bool { return out.Value > 0 && bitcoin.IsP2WSH(out.PkScript) }

func mayPay(tx *wire.MsgTx) bool { return slices.ContainsFunc(tx.TxOut, paysScriptHash) }

// sight takes a transaction that the node has, and reports whether it may pay the group.
func (u *unburied) sight(tx *wire.MsgTx) (id bitcoin.TxID, kept bool) {
	if !mayPay(tx) {
		return id, false
	}
	id = bitcoin.TxID(tx.TxHash())
	t := cmp.Or(u.arrivals.txs[id], &arriving{heldAt: u.tip.Height})
	if t.judged {
		u.arrivals.outputs, u.arrivals.changed = u.arrivals.outputs-len(t.outputs), true
	}
	t.outputs, t.judged, t.omitted, t.inherited = nil, false, 0, u.index.Inherits(tx) // more addresses may be watched by now
	t.outputs = outputsOf(id, tx)
	u.arrivals.txs[id] = t
	return id, true
}

// outputsOf returns those that could be the group's.
func outputsOf(id bitcoin.TxID, tx *wire.MsgTx) (outputs []ledger.Arrival) {
	for i, out := range tx.TxOut {
		if paysScriptHash(out) {
			at := bitcoin.Outpoint{TxID: id, Index: uint32(i)}
			outputs = append(outputs, ledger.Arrival{Outpoint: at, Amount: bitcoin.Amount(out.Value), Script: out.PkScript, Hops: ledger.HopsOf(tx.TxIn[0].Sequence)})
		}
	}
	return outputs
}

// sightBlock returns the transactions of a shallow block that may pay the group.
func (u *unburied) sightBlock(block *wire.MsgBlock) (paying []bitcoin.TxID) {
	for _, tx := range block.Transactions {
		if id, kept := u.sight(tx); kept {
			paying, u.arrivals.txs[id].shown = append(paying, id), true
		}
	}
	return paying
}

// relist takes a listing of the mempool, which is about to replace the last.
//
// A transaction of the group's passes for a deposit until its parents are read. So one is shown only once a listing that
// had it is accounted for: the last one, or else this one in [unburied.follow].
func (a *arrivals) relist(last *mempool, has map[bitcoin.TxID]standing, began time.Time) {
	if a.listed && last.accounted() && len(last.cleared) == 0 {
		a.primed, a.wholeAt = true, a.listedAt
	}
	a.listed, a.listedAt = true, began
	maps.DeleteFunc(a.unwatched, func(id bitcoin.TxID, _ bool) bool { return has[id] == 0 })
	for id, t := range a.txs {
		t.listed = has[id] != 0
		switch {
		case t.shown:
		case !t.listed:
			a.forget(id)
		case last.accounted() && !t.early:
			t.shown, a.changed = true, true
		}
		t.early = false
	}
}

// bury forgets the transactions of a block that the index scans. They may never have been seen in a shallow one.
func (a *arrivals) bury(block *wire.MsgBlock) {
	for _, tx := range block.Transactions {
		if len(a.txs) > 0 && mayPay(tx) {
			a.forget(bitcoin.TxID(tx.TxHash()))
		}
	}
}

func (a *arrivals) forget(id bitcoin.TxID) {
	if t := a.txs[id]; t != nil && t.judged {
		a.outputs, a.changed = a.outputs-len(t.outputs), true
	}
	delete(a.txs, id)
}

// preview follows [unburied.pending]. It returns nil until the whole mempool has been read.
func (u *unburied) preview(held map[bitcoin.TxID]*spend) (*ledger.Unburied, error) {
	a, depths := &u.arrivals, map[bitcoin.TxID]int64{}
	all := &ledger.Unburied{Position: u.index.Head().Position, AsOf: a.wholeAt}
	for hash, depth := u.tip.Hash, int64(1); depth <= int64(len(u.blocks)); hash, depth = u.blocks[hash].parent, depth+1 {
		for _, id := range u.blocks[hash].paying {
			depths[id] = depth
		}
		for _, id := range u.blocks[hash].candidates {
			if s := held[id]; s != nil {
				all.Spends = append(all.Spends, ledger.MinedSpend{TxID: id, Treasury: s.Treasury, Confirmations: depth})
			}
		}
	}
	slices.Reverse(all.Spends)
	for id, t := range a.txs {
		if err := u.follow(id, t, depths[id], held[id]); err != nil {
			return nil, err
		}
	}
	if err := u.followCoinbases(); err != nil || !a.primed {
		return nil, err
	}
	if a.changed {
		a.makeList(u.open)
	}
	all.Arrivals, all.Omitted = a.list, a.omitted
	return all, nil
}

// follow brings one transaction up to date. Its depth is 0 unless it is in a block.
func (u *unburied) follow(id bitcoin.TxID, t *arriving, depth int64, own *spend) error {
	a := &u.arrivals
	if !t.judged {
		if err := u.keepWatched(id, t, depth > 0); err != nil {
			return err
		}
	}
	if !t.shown && t.listed && (u.mempool.accounted() || u.candidates[id] == nil || own != nil) {
		t.shown, a.changed = true, true
	}
	if depth == inMempool && t.shown && !t.listed {
		depth = dropped
	} else {
		t.heldAt = u.tip.Height
	}
	a.changed = a.changed || depth != t.confirmations || own != nil && t.spend == nil
	t.confirmations, t.spend = depth, cmp.Or(own, t.spend)
	stale := u.tip.Height-t.heldAt > droppedFor || a.outputs >= maxArrivals || t.omitted > 0
	if depth == dropped && stale || len(t.outputs) == 0 && t.omitted == 0 {
		a.forget(id)
	}
	return nil
}

// watchedAmong returns those of some outputs that pay watched addresses, each with its place.
func (u *unburied) watchedAmong(outputs []ledger.Arrival) (watched []ledger.Arrival, _ error) {
	for _, out := range outputs {
		owner, found, err := u.index.OwnerOf(out.Script)
		if err != nil {
			return nil, err
		}
		if found {
			out.Place, out.Script = bitcoin.Place{Treasury: owner.Treasury, Index: owner.Address}, bytes.Clone(out.Script) // not its whole transaction's memory
			watched = append(watched, out)
		}
	}
	return watched, nil
}

// keepWatched leaves a transaction only its outputs to watched addresses.
func (u *unburied) keepWatched(id bitcoin.TxID, t *arriving, mined bool) error {
	watched, err := u.watchedAmong(t.outputs)
	if err != nil {
		return err
	}
	if len(watched) < len(t.outputs) {
		u.arrivals.unwatched[id] = true
	}
	if room := max(maxArrivals-u.arrivals.outputs, 0); !mined && len(watched) > room {
		for _, out := range watched[room:] {
			t.omitted = max(t.omitted, out.Amount)
		}
		watched = slices.Clone(watched[:room])
	}
	t.outputs, t.judged = watched, true
	u.arrivals.outputs, u.arrivals.changed = u.arrivals.outputs+len(watched), true
	return nil
}

func (a *arrivals) makeList(open int) {
	a.list, a.omitted, a.changed = make([]ledger.Arrival, 0, a.outputs), 0, false
	for _, t := range a.txs {
		a.omitted = max(a.omitted, t.omitted)
		if !t.shown {
			continue
		}
		for _, out := range t.outputs {
			out.Confirmations, out.Dropped = max(t.confirmations, 0), t.confirmations == dropped
			if t.spend != nil && t.spend.Treasury == out.Place.Treasury {
				out.From = ledger.Itself
			} else if t.inherited {
				out.From = ledger.Predecessor
			}
			if change := out.From == ledger.Itself && out.Place.IsHome(); !change && out.Place.Wallet() >= open {
				a.list = append(a.list, out)
			}
		}
	}
	for _, out := range a.immature {
		if out.Place.Wallet() >= open {
			a.list = append(a.list, out)
		}
	}
	slices.SortFunc(a.list, func(x, y ledger.Arrival) int {
		return cmp.Or(cmp.Compare(worth(y), worth(x)), bytes.Compare(x.TxID[:], y.TxID[:]), cmp.Compare(x.Index, y.Index))
	})
}

// worth ranks arrivals, so that neither dust nor endless replacements push a real deposit out of a full list.
func worth(a ledger.Arrival) bitcoin.Amount {
	if a.Dropped {
		return a.Amount - bitcoin.MaxAmount
	}
	return a.Amount
}

var errUnread = fmt.Errorf("%w: the signer has yet to read its latest blocks and its whole mempool", ledger.ErrBehind)

// Unburied implements [ledger.Previewing].
func (n *Node) Unburied() (*ledger.Unburied, error) {
	v := n.latest()
	if v.err == nil && v.preview == nil {
		return nil, errUnread
	}
	return v.preview, v.err
}
