package node

// An address's holder is the fingerprint of the charter whose group spends its coins. The node keeps the note so that
// set-up can tell a live treasury that has yet to spend from coins that wait to be imported.
//
// Founding takes no keys, so anyone may write the first note. Only the address's members can change it: each running signer
// signs a claim, and the node follows more of them than can be faulty. That makes the note firm. Signers of any other charter
// then get no feed, since the node doesn't watch their addresses.
//
// A note yields to as many claims that name it, or to a quorum's. So a few stray signers can't take the address back, and
// operators who give up a new founding can. No charter shuts out another if its own group would halt on a spend that has been
// made: see [Node.checkAccountsForSpends].

import (
	"cmp"
	"encoding/hex"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/chain/protocol"
	"quorate/internal/identity/charter"
)

// maxHolders bounds the notes on addresses that have no history here, and that the directory lacks.
const maxHolders = 100_000

const (
	errTooManyHolders = refusal("this node has too many treasuries; list this one in its directory")
	errSpentSince     = refusal("another charter holds this address, and has spent from it; this group would halt on that, so it needs new keys")
	errFurtherCoins   = refusal("the charter that holds this address has coins at further addresses, or a payment under way. " +
		"No other charter could spend those coins, so a new group needs new keys")
)

type holders struct {
	mu      sync.Mutex    // also held to give a group a watcher
	changes atomic.Uint64 // of a firm holder
	count   int           // of the stored notes, or 0 until they have been counted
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
	direct  bool // it needs no quorum
}

// withdraw drops a member's claim, and reports whether it had one.
func (o *note) withdraw(key bitcoin.PublicKey) bool {
	before := len(o.claims)
	o.claims = slices.DeleteFunc(o.claims, func(c memberClaim) bool { return c.key == key })
	return len(o.claims) < before
}

// carries reports whether enough of a group's members claim the address for a charter.
func (o *note) carries(fingerprint [32]byte, group *charter.Charter) bool {
	all, direct := 0, 0
	for _, c := range o.claims {
		if c.charter != fingerprint {
			continue
		}
		if all++; c.direct {
			direct++
		}
	}
	return direct >= group.WeakQuorum() || all >= group.Quorum()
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
		c.direct = in.Bool()
		o.claims = append(o.claims, c)
	}
	return o, cmp.Or(err, in.Close())
}

// writeNote durably stores a note, along with a batch.
func (n *Node) writeNote(script []byte, o note, batch *store.Batch) error {
	stored := codec.AppendBool(o.holder[:], o.firm)
	for _, c := range o.claims {
		stored = codec.AppendBool(slices.Concat(stored, c.key[:], c.charter[:]), c.direct)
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
		claim protocol.Holding
		v     protocol.Voucher
	)
	if err := c.decode(func(r *codec.Reader) { claim.Read(r); v.Read(r) }); err != nil {
		return err
	}
	if _, err := v.Check(c.account.script, claim.Note()); err != nil {
		return refusal(err.Error())
	} else if claim.To == [32]byte{} {
		return refusal("the claim names no charter")
	}
	return n.changeNote(c, func(o *note) error { return n.noteClaim(c.account, o, claim, &v) })
}

// noteClaim puts a member's claim in place of its last, and follows it once enough have made it.
func (n *Node) noteClaim(a *account, o *note, claim protocol.Holding, v *protocol.Voucher) error {
	if o.holder == [32]byte{} {
		if err := n.noteUnsigned(a, o, claim.To); err != nil {
			return err
		}
	}
	var batch store.Batch
	chainCode, withdrawn := bitcoin.MarkerChainCode(claim.To), o.withdraw(v.Key)
	holds := o.holder == claim.To && !n.isAnothers(a.script, o, chainCode)
	if err := n.checkAccountsForSpends(a, claim.Known); holds && (o.firm || errors.Is(err, errSpentSince)) {
		if !withdrawn { // the note stays as firm as it was
			return nil
		}
		return n.writeNote(a.script, *o, &batch)
	} else if err != nil {
		return err
	}
	direct := o.holder == claim.From || o.holder == claim.To
	if o.claims = append(o.claims, memberClaim{v.Key, claim.To, direct}); o.carries(claim.To, v.Group()) {
		if err := n.replaceWatcher(a, chainCode, &batch); err != nil {
			return err
		}
		*o = note{holder: claim.To, firm: true}
		defer n.holders.changes.Add(1)
	}
	return n.writeNote(a.script, *o, &batch)
}

// checkAccountsForSpends fails if an address has spent after the position up to which a group knows its feed. A charter must
// pass it before either step that shuts others out: a firm note, and watched addresses under another's note.
func (n *Node) checkAccountsForSpends(a *account, position uint64) error {
	totals := a.state()
	spent := totals.Mempool > 0
	from, to := positionKey(bodySpace, a.number, min(position, totals.Head)+1), positionKey(bodySpace, a.number+1, 0)
	if err := n.kv.Scan(from, to, func(_, _ []byte) bool { spent = true; return false }); err != nil || !spent {
		return n.unreadable(err)
	}
	return errSpentSince
}

// charterCheck returns a check that fails while a call's chain code is not that of the address's charter. Such a caller would
// take another's deposits for its own, and miss its own. A call that names none always passes.
func (n *Node) charterCheck(c *call) func() error {
	chainCode, _ := hex.DecodeString(c.URL.Query().Get(protocol.ChainCode))
	var passed uint64 // one more than the changes at that time
	return func() error {
		if now := n.holders.changes.Load() + 1; len(chainCode) == 32 && passed != now {
			if o, _ := n.readNote(c.account.script); n.isAnothers(c.account.script, &o, [32]byte(chainCode)) {
				return errors.New(errOtherChainCode.Error()) // no refusal, since the members' claims may end it
			}
			passed = now
		}
		return nil
	}
}

// mayWatch reports whether a charter's further addresses may be watched, which shuts out every other charter.
func (n *Node) mayWatch(script []byte, chainCode [32]byte) bool {
	o, _ := n.readNote(script) // a damaged note stops no deposits
	w, _ := n.addresses.watcherOf(script)
	switch {
	case n.isAnothers(script, &o, chainCode):
		return false
	case o.holder == [32]byte{}, bitcoin.MarkerChainCode(o.holder) == chainCode, w != nil && w.chainCode == chainCode:
		return true
	}
	a, err := n.hold(script)
	defer n.letGo(a)
	return err == nil && n.checkAccountsForSpends(a, 0) == nil // otherwise its members' claims must come first
}

// isAnothers reports whether the members have given an address to a charter with another chain code.
func (n *Node) isAnothers(script []byte, o *note, chainCode [32]byte) bool {
	w, addresses := n.addresses.watcherOf(script)
	vouched := addresses > 0 || w != nil && w.since > 0 // a watcher is replaced a moment before the note
	return vouched && w.chainCode != chainCode || o.firm && bitcoin.MarkerChainCode(o.holder) != chainCode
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
