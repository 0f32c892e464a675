package node

// An address's holder is the fingerprint of the charter whose group spends its coins. The node keeps the note so that
// set-up can refuse a second charter on the same keys. And since an address has one feed, the node watches the further
// addresses of one charter only.
//
//   - The first note that a member has signed stands. A note that nobody signed yields to it, and binds no member.
//   - Once a charter's addresses are watched, no other's ever are, and only that charter can be noted.
//   - Against a signed note, it takes a whole quorum to have addresses watched. So no member who signs a false
//     note can keep a group from its deposits, and no few signers of a second charter can shut the first out.
//   - No signer is shown the feed while another charter's addresses are watched.

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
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
	errOtherCharter   = refusal("this address belongs to a group with another charter, so a new group needs new keys")
)

// errNotWatched is no refusal, since the node may be running on an old copy of its data.
var errNotWatched = errors.New(string(errOtherCharter))

// unknownHolder is no charter's fingerprint. It stands for the holder where the note is damaged or wrong.
var unknownHolder = [32]byte(bytes.Repeat([]byte{0xff}, 32))

type holders struct {
	mu    sync.Mutex
	count int // of the stored notes, or 0 until they have been counted
}

// note says who holds an address.
type note struct {
	holder [32]byte // zero if nobody does
	// hearsay is a note that no member has signed. The foundings of releases up to 0.6.0 signed none, so their
	// notes don't count as hearsay unless they lacked even the witness script.
	hearsay bool
}

func holderKey(script []byte) []byte { return append([]byte{holderSpace}, script...) }

func (n *Node) readNote(script []byte) (o note, err error) {
	stored, err := n.kv.Get(holderKey(script))
	if stored == nil && !store.IsBadValue(err) {
		return o, err
	}
	in := codec.NewReader(stored)
	in.Fill(o.holder[:])
	if in.Len() > 0 { // release 0.5.0 stored only the holder, and 0.6.0 went on with claims to replace it
		o.hearsay = in.Bool()
	}
	if cmp.Or(err, in.Err()) != nil {
		return note{holder: unknownHolder}, nil
	}
	if watched, found := n.watchedChain(script); found {
		o.hearsay = false
		if watched != bitcoin.MarkerChainCode(o.holder) {
			o.holder = unknownHolder
		}
	}
	return o, nil
}

func (n *Node) writeNote(script []byte, o note) error {
	var batch store.Batch
	batch.Set(holderKey(script), appendTurn(codec.AppendBool(o.holder[:], o.hearsay)))
	return n.fatal(cmp.Or(n.kv.Write(&batch), n.kv.Sync()))
}

// appendTurn appends a number that release 0.6.0 expects after a stored note, and in the answer to a founding.
func appendTurn(dst []byte) []byte { return codec.AppendUvarint(dst, 0) }

func (n *Node) serveHolder(c *call) error {
	o, err := n.readNote(c.script)
	if err != nil {
		return err
	}
	if o.hearsay && c.URL.Query().Has(protocol.Signed) {
		o = note{}
	}
	return c.answer(o.holder[:])
}

func (n *Node) serveFounding(c *call) error {
	var f protocol.Founding
	if err := c.decode(f.Read); err != nil {
		return err
	}
	signed, err := f.Check(c.account.script, c.URL.Query().Get(protocol.Signed))
	if err != nil {
		return refusal(err.Error())
	} else if f.Charter == [32]byte{} || f.Charter == unknownHolder {
		return refusal("the founding names no charter")
	}
	if err := n.takeNote(c.account, note{holder: f.Charter, hearsay: !signed}); err != nil {
		return err
	}
	return c.answer(appendTurn(f.Charter[:]))
}

// takeNote fails unless a note's charter holds the address afterwards.
func (n *Node) takeNote(a *account, next note) error {
	n.holders.mu.Lock()
	defer n.holders.mu.Unlock()
	present, err := n.readNote(a.script)
	if err != nil {
		return err
	}
	watched, vouched := n.watchedChain(a.script)
	if vouched && watched != bitcoin.MarkerChainCode(next.holder) {
		return errOtherCharter
	}
	next.hearsay = next.hearsay && !vouched // the members have signed for that charter's addresses
	yields := present.hearsay || present.holder == unknownHolder
	switch {
	case present.holder == [32]byte{}:
		if err := n.countHolder(a); err != nil {
			return err
		}
	case yields && !next.hearsay:
	case present.holder == next.holder:
		return nil
	default:
		return errOtherCharter
	}
	return n.writeNote(a.script, next)
}

// watchedChain returns the chain code of the further addresses that the members have had the node watch, if they have.
// A seating settles it too.
func (n *Node) watchedChain(script []byte) (chainCode [32]byte, found bool) {
	if s := n.addresses.seatingOf(script); s != nil {
		return s.ChainCode, true
	}
	w, addresses := n.addresses.watcherOf(script)
	if w == nil || addresses == 0 && w.since == 0 {
		return chainCode, false
	}
	return w.chainCode, true
}

// vouchersNeeded returns how many members it takes to have a charter's further addresses watched, which shuts out
// every other charter. It fails if another's are.
func (n *Node) vouchersNeeded(script []byte, chainCode [32]byte, v *protocol.Voucher) (int, error) {
	watched, found := n.watchedChain(script)
	if found && watched != chainCode {
		return 0, errOtherCharter
	}
	o, err := n.readNote(script)
	if found || o.holder == [32]byte{} || o.hearsay || bitcoin.MarkerChainCode(o.holder) == chainCode {
		return v.Group().WeakQuorum(), err
	}
	return v.Group().Quorum(), err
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
