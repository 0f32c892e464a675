package node

import (
	"sync"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
)

// An address's holder is the fingerprint of the charter whose group spends its coins. The node only keeps the note,
// so that set-up can tell a live treasury that has yet to spend from coins that wait to be imported. Founding takes
// no keys, so anyone may write it, and nothing that moves money depends on it. But once the members have vouched for
// further addresses, only their charter can hold the address: no other could spend the coins that its feed shows.

// maxHolders bounds the notes on addresses that have no history here, and that the directory lacks.
const maxHolders = 100_000

const errTooManyHolders = refusal("this node has too many treasuries; list this one in its directory")

type holders struct {
	mu    sync.Mutex
	count int // of the stored notes, or 0 until they have been counted
}

func holderKey(script []byte) []byte { return append([]byte{holderSpace}, script...) }

// holder returns zero if the address has none.
func (n *Node) holder(script []byte) (holder [32]byte, err error) {
	stored, err := n.kv.Get(holderKey(script))
	copy(holder[:], stored)
	return holder, err
}

func (n *Node) serveHolder(c *call) error {
	holder, err := n.holder(c.script)
	if err != nil {
		return err
	}
	return c.answer(holder[:])
}

func (n *Node) serveSwapHolder(c *call) error {
	var from, to [32]byte
	if err := c.decode(func(r *codec.Reader) { r.Fill(from[:]); r.Fill(to[:]) }); err != nil {
		return err
	}
	holder, err := n.swapHolder(c.account, from, to)
	if err != nil {
		return err
	}
	return c.answer(holder[:])
}

// swapHolder durably replaces the holder if that is from, and returns the holder either way.
func (n *Node) swapHolder(a *account, from, to [32]byte) ([32]byte, error) {
	n.holders.mu.Lock()
	defer n.holders.mu.Unlock()
	holder, err := n.holder(a.script)
	if w, addresses := n.addresses.watcherOf(a.script); addresses > 0 && bitcoin.MarkerChainCode(to) != w.chainCode {
		return holder, errOtherChainCode
	} else if addresses > 0 {
		from = holder
	}
	if err != nil || holder != from || from == to {
		return holder, err
	}
	if holder == [32]byte{} {
		if err := n.countHolder(a); err != nil {
			return holder, err
		}
	}
	var batch store.Batch
	batch.Set(holderKey(a.script), to[:])
	if err := n.kv.Write(&batch); err != nil {
		return holder, n.fatal(err)
	}
	return to, n.fatal(n.kv.Sync())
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
