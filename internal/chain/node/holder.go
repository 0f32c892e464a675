package node

// An address's holder is the fingerprint of the charter whose group spends its coins. The node keeps the note so that
// set-up can tell a live treasury that has yet to spend from coins that wait to be imported.
//
// Founding takes no keys, so anyone may write the first note. Only the address's members can change it: each running signer
// signs a claim, and the node follows more of them than can be faulty. That makes the note firm. A firm note, or that of a group
// with watched addresses, yields only to claims that name it, so signers of a replaced charter can't take the address back.

import (
	"cmp"
	"slices"
	"sync"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/chain/protocol"
)

// maxHolders bounds the notes on addresses that have no history here, and that the directory lacks.
const maxHolders = 100_000

const (
	errTooManyHolders = refusal("this node has too many treasuries; list this one in its directory")
	errFurtherCoins   = refusal("the charter that holds this address has coins at further addresses, or a payment under way. " +
		"No other charter could spend those coins, so a new group needs new keys")
)

type holders struct {
	mu    sync.Mutex // also held to give a group a watcher
	count int        // of the stored notes, or 0 until they have been counted
}

// note says who holds an address.
type note struct {
	holder [32]byte // zero if nobody does
	firm   bool
	claims []memberClaim // that too few have made so far
}

// memberClaim is the charter that one member has last claimed an address for.
type memberClaim struct {
	key     bitcoin.PublicKey
	charter [32]byte
}

// count adds a claim, and returns how many members make it.
func (o *note) count(claim memberClaim) (members int) {
	o.claims = append(slices.DeleteFunc(o.claims, func(c memberClaim) bool { return c.key == claim.key }), claim)
	for _, c := range o.claims {
		if c.charter == claim.charter {
			members++
		}
	}
	return members
}

func holderKey(script []byte) []byte { return append([]byte{holderSpace}, script...) }

func (n *Node) readNote(script []byte) (o note, err error) {
	stored, err := n.kv.Get(holderKey(script))
	in := codec.NewReader(stored[copy(o.holder[:], stored):])
	o.firm = in.Len() > 0 && in.Bool() // earlier releases stored only the holder
	for in.Len() > 0 && in.Err() == nil {
		var c memberClaim
		in.Fill(c.key[:])
		in.Fill(c.charter[:])
		o.claims = append(o.claims, c)
	}
	return o, cmp.Or(err, in.Close())
}

// writeNote durably stores a note, along with a batch.
func (n *Node) writeNote(script []byte, o note, batch *store.Batch) error {
	stored := codec.AppendBool(o.holder[:], o.firm)
	for _, c := range o.claims {
		stored = append(append(stored, c.key[:]...), c.charter[:]...)
	}
	batch.Set(holderKey(script), stored)
	return n.fatal(cmp.Or(n.kv.Write(batch), n.kv.Sync()))
}

func (n *Node) serveHolder(c *call) error {
	o, err := n.readNote(c.script)
	if err != nil {
		return err
	}
	return c.answer(o.holder[:])
}

// changeNote lets change work on a call's note, and answers with the holder afterwards.
func (n *Node) changeNote(c *call, change func(*note) error) error {
	n.holders.mu.Lock()
	o, err := n.readNote(c.account.script)
	if err == nil {
		err = change(&o)
	}
	if n.holders.mu.Unlock(); err != nil {
		return err
	}
	return c.answer(o.holder[:])
}

func (n *Node) serveSwapHolder(c *call) error {
	var swap protocol.Swap
	if err := c.decode(swap.Read); err != nil {
		return err
	}
	return n.changeNote(c, func(o *note) error { return n.noteUnsigned(c.account, o, swap.To) })
}

// noteUnsigned makes a charter the holder if there is none, or if the members have vouched for that charter's further
// addresses. It fails if not even their claims could make it the holder.
func (n *Node) noteUnsigned(a *account, o *note, to [32]byte) error {
	w, addresses := n.addresses.watcherOf(a.script)
	switch {
	case addresses > 0 && w.chainCode != bitcoin.MarkerChainCode(to):
		return a.checkNoFurtherCoins()
	case o.holder == to, addresses == 0 && o.holder != [32]byte{}:
		return nil
	case o.holder == [32]byte{}:
		if err := n.countHolder(a); err != nil {
			return err
		}
	}
	o.holder = to
	return n.writeNote(a.script, *o, new(store.Batch))
}

func (n *Node) serveClaimHolder(c *call) error {
	var (
		swap protocol.Swap
		v    protocol.Voucher
	)
	if err := c.decode(func(r *codec.Reader) { swap.Read(r); v.Read(r) }); err != nil {
		return err
	}
	enough, err := v.Check(c.account.script, swap.Note())
	if err != nil {
		return refusal(err.Error())
	} else if swap.To == [32]byte{} {
		return refusal("the claim names no charter")
	}
	return n.changeNote(c, func(o *note) error { return n.noteClaim(c.account, o, swap, &v, enough) })
}

// noteClaim counts a member's claim, and follows it once enough have made it.
func (n *Node) noteClaim(a *account, o *note, swap protocol.Swap, v *protocol.Voucher, enough int) error {
	claim, chainCode := memberClaim{v.Key, swap.To}, bitcoin.MarkerChainCode(swap.To)
	if o.firm && o.holder == swap.To || n.isAnothers(a.script, o, chainCode) && swap.From != o.holder {
		return nil
	}
	if o.holder == [32]byte{} {
		if err := n.noteUnsigned(a, o, swap.To); err != nil {
			return err
		}
	}
	var batch store.Batch
	if o.count(claim) >= enough {
		if err := n.replaceWatcher(a, chainCode, &batch); err != nil {
			return err
		}
		*o = note{holder: swap.To, firm: true}
	}
	return n.writeNote(a.script, *o, &batch)
}

// isAnothers reports whether the members have given an address to a charter with another chain code.
func (n *Node) isAnothers(script []byte, o *note, chainCode [32]byte) bool {
	w, addresses := n.addresses.watcherOf(script)
	return addresses > 0 && w.chainCode != chainCode || o.firm && bitcoin.MarkerChainCode(o.holder) != chainCode
}

// checkNoFurtherCoins fails if a coin lies at another address than the charter's, or may be about to.
func (a *account) checkNoFurtherCoins() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	further := func(l protocol.Label) bool { return l.Place != protocol.Place{} }
	if len(a.mempool) > 0 || slices.ContainsFunc(a.deposits, func(d *deposit) bool { return slices.ContainsFunc(d.labels, further) }) {
		return errFurtherCoins
	}
	for _, p := range a.coins.pages {
		if p.places == nil {
			continue
		}
		for _, i := range p.unspent {
			if p.places[i] != (protocol.Place{}) {
				return errFurtherCoins
			}
		}
	}
	return nil
}

// countHolder makes room for one more note, or refuses it.
func (n *Node) countHolder(a *account) error {
	h := &n.holders
	if h.count == 0 {
		if err := n.kv.Scan([]byte{holderSpace}, []byte{holderSpace + 1}, func(_, _ []byte) bool { h.count++; return true }); err != nil {
			return err
		}
	}
	if h.count >= maxHolders && a.state().Head == 0 && !n.routes.Load().lists(string(a.script)) {
		return errTooManyHolders
	}
	h.count++
	return nil
}
