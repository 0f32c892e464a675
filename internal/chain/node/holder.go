package node

// An address's holder is the fingerprint of the charter whose group spends its coins. The node keeps the note so that
// set-up can tell a live treasury that has yet to spend from coins that wait to be imported. And since an address has one
// feed, the node watches only the holder's further addresses.
//
//   - Founding takes no keys, so anyone may write the first note.
//   - Only a quorum of members who claim it together can replace it. A signer claims only once its group has applied the
//     whole feed, so the address never passes to a group that would halt on a spend.
//   - It never passes while a coin lies at a further address, since no other charter could spend that.
//   - No signer is shown a deposit to another charter's addresses, or takes its feed for current while those are watched.

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"slices"
	"sync"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/chain/protocol"
)

const (
	// maxHolders bounds the notes on addresses that have no history here, and that the directory lacks.
	maxHolders = 100_000
	// claimLife is how long a claim counts. A signer that runs repeats it.
	claimLife = 10 * time.Second
	// sharedAtOnce is how many entries one call gets from [Node.sendShared].
	sharedAtOnce = 64
)

const (
	errTooManyHolders = refusal("this node has too many treasuries; list this one in its directory")
	errFurtherCoins   = refusal("the charter that holds this address has coins at further addresses, or a payment under way. " +
		"No other charter could spend those coins, so a new group needs new keys")
)

// errNotWatched is no refusal, since the members' claims may end it.
var errNotWatched = errors.New(string(errOtherChainCode))

// unknownHolder is no charter's fingerprint. It stands for the holder where the note is damaged or wrong.
var unknownHolder = [32]byte(bytes.Repeat([]byte{0xff}, 32))

type holders struct {
	mu    sync.Mutex // also held to give a group a watcher
	count int        // of the stored notes, or 0 until they have been counted
}

// note says who holds an address.
type note struct {
	holder [32]byte // zero if nobody does
	// hearsay came with no witness script: from a program of release 0.5.0, or from a stranger. Until the address has spent,
	// it keeps no members from having their addresses watched.
	hearsay bool
	turn    uint64 // how often claims have carried
	claims  []memberClaim
}

// memberClaim is the charter that one member has last claimed an address for.
type memberClaim struct {
	key     bitcoin.PublicKey
	charter [32]byte
	at      time.Time
}

// count puts a member's claim in place of its last, and returns how many have lately made the same.
func (o *note) count(claim memberClaim) (members int) {
	over := func(c memberClaim) bool { return c.key == claim.key || claim.at.Sub(c.at).Abs() > claimLife }
	o.claims = append(slices.DeleteFunc(o.claims, over), claim)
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
	if stored == nil && !store.IsBadValue(err) {
		return o, err
	}
	in := codec.NewReader(stored)
	in.Fill(o.holder[:])
	if in.Len() > 0 { // earlier releases stored only the holder
		o.hearsay, o.turn = in.Bool(), in.Uvarint()
	}
	for in.Len() > 0 && in.Err() == nil {
		var c memberClaim
		in.Fill(c.key[:])
		in.Fill(c.charter[:])
		c.at = time.Unix(int64(in.Uvarint()), 0)
		o.claims = append(o.claims, c)
	}
	if cmp.Or(err, in.Close()) != nil {
		return note{holder: unknownHolder}, nil
	}
	if watched, vouched := n.watchedChain(script); vouched { // under release 0.5.0 the two could differ
		if o.hearsay = false; watched != bitcoin.MarkerChainCode(o.holder) {
			o.holder = unknownHolder
		}
	}
	return o, nil
}

// writeNote durably stores a note, along with a batch.
func (n *Node) writeNote(script []byte, o note, batch *store.Batch) error {
	stored := codec.AppendUvarint(codec.AppendBool(o.holder[:], o.hearsay), o.turn)
	for _, c := range o.claims {
		stored = codec.AppendUvarint(slices.Concat(stored, c.key[:], c.charter[:]), uint64(c.at.Unix()))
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
func (n *Node) changeNote(c *call, withTurn bool, change func(*note) error) error {
	n.holders.mu.Lock()
	o, err := n.readNote(c.account.script)
	if err == nil {
		err = change(&o)
	}
	if n.holders.mu.Unlock(); err != nil {
		return err
	} else if withTurn {
		return c.answer(codec.AppendUvarint(o.holder[:], o.turn))
	}
	return c.answer(o.holder[:])
}

func (n *Node) serveSwapHolder(c *call) error {
	var swap protocol.Swap
	if err := c.decode(swap.Read); err != nil {
		return err
	}
	return n.changeNote(c, false, func(o *note) error { return n.noteFirst(c.account, o, note{holder: swap.To, hearsay: true}) })
}

func (n *Node) serveFounding(c *call) error {
	var f protocol.Founding
	if err := c.decode(f.Read); err != nil {
		return err
	}
	if !bytes.Equal(bitcoin.P2WSH(f.Witness), c.account.script) {
		return refusal("the witness script is another address's")
	}
	return n.changeNote(c, true, func(o *note) error { return n.noteFirst(c.account, o, note{holder: f.Charter}) })
}

// noteFirst takes a note that nobody has signed, if it is better than the present one. It fails if not even the members'
// claims could give that charter the address.
func (n *Node) noteFirst(a *account, o *note, first note) error {
	switch watched, vouched := n.watchedChain(a.script); {
	case vouched && watched != bitcoin.MarkerChainCode(first.holder):
		return a.checkNoFurtherCoins()
	case o.holder == first.holder && (first.hearsay || !o.hearsay):
		return nil
	case o.holder == [32]byte{}:
		if err := n.countHolder(a); err != nil {
			return err
		}
	case vouched:
		first.hearsay = false
	case o.holder != first.holder:
		return nil
	}
	first.turn = o.turn
	*o = first
	return n.writeNote(a.script, *o, new(store.Batch))
}

func (n *Node) serveClaimHolder(c *call) error {
	var (
		claim protocol.Holding
		v     protocol.Voucher
	)
	if err := c.decode(func(r *codec.Reader) { r.Fill(claim[:]); v.Read(r) }); err != nil {
		return err
	}
	if _, err := v.Check(c.account.script, claim.Note()); err != nil {
		return refusal(err.Error())
	} else if claim == [32]byte{} {
		return refusal("the claim names no charter")
	}
	return n.changeNote(c, false, func(o *note) error {
		return n.noteClaim(c.account, o, memberClaim{v.Key, claim, n.claimTime()}, v.Group().Quorum())
	})
}

// noteClaim stores a member's claim, and follows it once a quorum has made it.
func (n *Node) noteClaim(a *account, o *note, claim memberClaim, quorum int) error {
	switch o.holder {
	case claim.charter: // which withdraws the member's claim for another
		i := slices.IndexFunc(o.claims, func(c memberClaim) bool { return c.key == claim.key })
		if i < 0 {
			return nil
		}
		o.claims = slices.Delete(o.claims, i, i+1)
		return n.writeNote(a.script, *o, new(store.Batch))
	case [32]byte{}:
		if err := n.countHolder(a); err != nil {
			return err
		}
		o.holder, o.hearsay = unknownHolder, true
	}
	var batch store.Batch
	if o.count(claim) >= quorum {
		if err := n.replaceWatcher(a, bitcoin.MarkerChainCode(claim.charter), &batch); err != nil {
			return err
		}
		*o = note{holder: claim.charter, turn: o.turn + 1}
	}
	return n.writeNote(a.script, *o, &batch)
}

// watchedChain returns the chain code of the further addresses that the members have had the node watch, if they have.
func (n *Node) watchedChain(script []byte) (chainCode [32]byte, found bool) {
	w, addresses := n.addresses.watcherOf(script)
	if w == nil || addresses == 0 && w.since == 0 {
		return chainCode, false
	}
	return w.chainCode, true
}

// checkMayWatch fails unless a charter's further addresses may be watched, which shuts out every other charter.
func (n *Node) checkMayWatch(script []byte, chainCode [32]byte) error {
	held, found := n.watchedChain(script)
	if !found {
		a, err := n.hold(script)
		defer n.letGo(a)
		o, unread := n.readNote(script)
		if err = cmp.Or(err, unread); err != nil || o.holder == [32]byte{} || o.hearsay && a.state().Spends == 0 {
			return err
		}
		held = bitcoin.MarkerChainCode(o.holder)
	}
	if held != chainCode {
		return errOtherChainCode
	}
	return nil
}

// charterCheck returns a check that fails while the node watches the addresses of another chain code than a call's. Such a
// caller would take another's deposits for its own, and miss its own. A call that names none always passes.
func (n *Node) charterCheck(c *call) func() error {
	own, _ := hex.DecodeString(c.URL.Query().Get(protocol.ChainCode))
	return func() error {
		if watched, found := n.watchedChain(c.account.script); found && len(own) > 0 && !bytes.Equal(own, watched[:]) {
			return errNotWatched
		}
		return nil
	}
}

// sendShared sends some entries to a follower that fails [Node.charterCheck], up to the first that has a deposit to a
// further address. From those its group learns whether the spends are its own. It always fails.
func (n *Node) sendShared(a *account, after uint64, send func(frames []byte) error) error {
	for position := after + 1; position <= min(a.state().Head, after+sharedAtOnce); position++ {
		entry, err := loadEntry(n.kv, a.number, position)
		if err != nil {
			return n.unreadable(err)
		} else if slices.ContainsFunc(entry.Labels, isFurther) {
			break
		}
		if err := send(n.appendUpdates(nil, false, nil, protocol.AppendEntry(nil, &entry))); err != nil {
			return err
		}
	}
	return errNotWatched
}

func isFurther(l protocol.Label) bool { return l.Place != protocol.Place{} }

// checkNoFurtherCoins fails if a coin lies at another address than the charter's, or may be about to.
func (a *account) checkNoFurtherCoins() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.mempool) > 0 || slices.ContainsFunc(a.deposits, func(d *deposit) bool { return slices.ContainsFunc(d.labels, isFurther) }) {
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
