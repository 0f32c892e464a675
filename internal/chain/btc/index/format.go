package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
)

// format is stored in the head. An index with another counts as damaged, and is derived again.
const format = 3

// A key is one of these, and then what its comment has before the colon. The value follows the colon.
const (
	spaceHead      byte = iota + 1 // nothing: Head
	spaceAccount                   // treasury: account. They follow the head, so that one iterator reads both.
	spaceBlock                     // height: hash
	spaceEntry                     // position: height, hash, Basis, lookalikes, events
	spaceCoinbase                  // the height at which it matures: transaction
	spaceCoin                      // outpoint: heldCoin
	spaceUnclaimed                 // scriptStart, outpoint: Coin with no Owner yet, scriptRest
	spaceSpend                     // position, place in the entry: ledger.Transaction
	spaceTxID                      // txid: position, place in the entry
	spaceUnwatched                 // scriptHash of an address that was spent from while it was not watched: nothing
	spaceScript                    // scriptStart: watched
	spaceStamp                     // the number of a step: nothing
	spaceWallet                    // its number, from 1: wallet
	spaceDraft                     // nothing: draft
	spaceDrafted                   // treasury: a draft, and the index below which that has its addresses
	spaceEarly                     // scriptStart, outpoint of an output that was unclaimed at a drafted address: nothing
)

// scriptHash is what a P2WSH output pays. A payer needs no script for it, so only the whole of it names an address.
//
// Keys have only its start, which is all that format 2 compared. That finds the lookalikes: outputs that share the start
// with a watched address. They are no coins. But groups have ordered positions and hashes that count them, so they
// keep their place in those.
type scriptHash struct {
	start scriptStart
	rest  scriptRest
}

type (
	scriptStart [20]byte
	scriptRest  [12]byte
)

func hashIn(p2wsh []byte) scriptHash {
	return scriptHash{scriptStart(p2wsh[2:]), scriptRest(p2wsh[2+len(scriptStart{}):])}
}

// after returns a reader of a value that ends with the rest.
func (rest *scriptRest) after(read func(*codec.Reader)) func(*codec.Reader) {
	return func(r *codec.Reader) {
		read(r)
		r.Fill(rest[:])
	}
}

var (
	be       = binary.BigEndian
	headKey  = []byte{spaceHead}
	draftKey = []byte{spaceDraft}
)

func blockKey(height int64) []byte          { return be.AppendUint64([]byte{spaceBlock}, uint64(height)) }
func coinbaseKey(height int64) []byte       { return be.AppendUint64([]byte{spaceCoinbase}, uint64(height)) }
func entryKey(position uint64) []byte       { return be.AppendUint64([]byte{spaceEntry}, position) }
func accountKey(treasury uint32) []byte     { return be.AppendUint32([]byte{spaceAccount}, treasury) }
func draftedKey(treasury uint32) []byte     { return be.AppendUint32([]byte{spaceDrafted}, treasury) }
func walletKey(number int) []byte           { return []byte{spaceWallet, byte(number)} }
func scriptKey(id scriptStart) []byte       { return append([]byte{spaceScript}, id[:]...) }
func unclaimedPrefix(id scriptStart) []byte { return append([]byte{spaceUnclaimed}, id[:]...) }

func coinKey(at bitcoin.Outpoint) []byte { return appendOutpoint([]byte{spaceCoin}, at) }

func unwatchedKey(h scriptHash) []byte {
	return append(append([]byte{spaceUnwatched}, h.start[:]...), h.rest[:]...)
}

func unclaimedKey(id scriptStart, at bitcoin.Outpoint) []byte {
	return appendOutpoint(unclaimedPrefix(id), at)
}

func earlyKey(id scriptStart, at bitcoin.Outpoint) []byte {
	return appendOutpoint(append([]byte{spaceEarly}, id[:]...), at)
}

func spendKey(position uint64, place int) []byte {
	return be.AppendUint16(be.AppendUint64([]byte{spaceSpend}, position), uint16(place))
}

func txidKey(id bitcoin.TxID) []byte { return append([]byte{spaceTxID}, id[:]...) }

const outpointBytes = 36

func appendOutpoint(dst []byte, at bitcoin.Outpoint) []byte {
	return be.AppendUint32(append(dst, at.TxID[:]...), at.Index)
}

// outpointIn returns the outpoint that a key ends with.
func outpointIn(key []byte) bitcoin.Outpoint {
	end := key[len(key)-outpointBytes:]
	return bitcoin.Outpoint{TxID: bitcoin.TxID(end), Index: be.Uint32(end[32:])}
}

func numbers(all ...uint64) (dst []byte) {
	for _, n := range all {
		dst = codec.AppendUvarint(dst, n)
	}
	return dst
}

func within(from, to []byte) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: from, UpperBound: to}
}

func get(from pebble.Reader, key []byte, read func(*codec.Reader)) (found bool, err error) {
	value, held, err := from.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer func() { _ = held.Close() }() // it only lets the value go
	return true, decode(value, read)
}

func decode(value []byte, read func(*codec.Reader)) error {
	r := codec.NewReader(value)
	read(r)
	return r.Close()
}

func (h *Head) encode() []byte {
	dst := codec.AppendBool(numbers(format, h.Position, uint64(h.Height+1), uint64(h.ranges)), h.unwatched)
	dst = h.basis.append(append(append(dst, h.Hash[:]...), h.Block[:]...))
	if h.begun > 0 { // release 0.6.0 then takes the index for damaged
		dst = codec.AppendInt(dst, h.begun)
	}
	if h.Open > 0 {
		dst = codec.AppendInt(dst, h.Open)
	}
	return dst
}

func (h *Head) read(r *codec.Reader) {
	if found := r.Uvarint(); found != format {
		r.Fail("the format is %d", found)
	}
	h.Position, h.Height, h.ranges, h.unwatched = r.Uvarint(), int64(r.Uvarint())-1, r.Int(math.MaxInt32), r.Bool()
	r.Fill(h.Hash[:])
	r.Fill(h.Block[:])
	h.basis.read(r)
	if r.Len() > 0 {
		h.begun = r.Int(bitcoin.MaxWallets - 1)
	}
	if r.Len() > 0 {
		h.Open = r.Int(h.begun)
	}
}

func (b *Basis) append(dst []byte) []byte {
	return append(append(codec.AppendBool(dst, b.Widens), numbers(b.Horizon, uint64(b.Ranges))...), b.Digest[:]...)
}

func (b *Basis) read(r *codec.Reader) {
	b.Widens, b.Horizon, b.Ranges = r.Bool(), r.Uvarint(), r.Int(math.MaxInt32)
	r.Fill(b.Digest[:])
}

// account is one treasury's figures.
type account struct {
	ledger.Totals
	watched uint64 // the addresses below this index
}

func (a *account) encode() []byte {
	return numbers(a.watched, a.Coins, a.Spends, uint64(a.Received), uint64(a.Unspent), uint64(a.Paid), uint64(a.Fees))
}

func (a *account) read(r *codec.Reader) {
	a.watched, a.Coins, a.Spends = r.Uvarint(), r.Uvarint(), r.Uvarint()
	a.Received, a.Unspent, a.Paid, a.Fees = bitcoin.ReadSum(r), bitcoin.ReadSum(r), bitcoin.ReadSum(r), bitcoin.ReadSum(r)
}

// Owner names a watched address.
type Owner struct{ Treasury, Address uint32 }

func (o *Owner) append(dst []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(dst, uint64(o.Treasury)), uint64(o.Address))
}

func (o *Owner) read(r *codec.Reader) {
	o.Treasury, o.Address = uint32(r.Uvarint()), uint32(r.Uvarint())
}

func (o Owner) place() bitcoin.Place { return bitcoin.Place{Treasury: o.Treasury, Index: o.Address} }

func (w *watched) encode() []byte {
	dst := append(w.owner.append(nil), w.script.rest[:]...)
	if w.draft != 0 {
		dst = codec.AppendUvarint(dst, w.draft)
	}
	return dst
}

// read leaves the start of the script, which is in the key.
func (w *watched) read(r *codec.Reader) {
	w.owner.read(r)
	r.Fill(w.script.rest[:])
	if r.Len() > 0 {
		w.draft = r.Uvarint()
	}
}

func (w wallet) append(dst []byte) []byte {
	return codec.AppendUvarint(codec.AppendBytes(dst, w.witness), w.draft)
}

func (w *wallet) read(r *codec.Reader) { w.witness, w.draft = string(r.Bytes(r.Len())), r.Uvarint() }

func (d draft) encode() []byte {
	return codec.AppendBool(codec.AppendUvarint(d.append(nil), uint64(d.next)), d.complete)
}

func (d *draft) read(r *codec.Reader) {
	d.wallet.read(r)
	d.next, d.complete = uint32(r.Uvarint()), r.Bool()
}

// Coin is an output to a watched address.
type Coin struct {
	bitcoin.Outpoint
	Owner
	Amount bitcoin.Amount
	payer  payer
	hops   ledger.Hops

	lookalike bool // it only resembles its Owner's: see [scriptHash]
}

// Plain returns the coin as the plan has it.
func (c *Coin) Plain() bitcoin.Coin { return bitcoin.Coin{Outpoint: c.Outpoint, Amount: c.Amount} }

func (c *Coin) appendValue(dst []byte) []byte {
	return append(codec.AppendUvarint(codec.AppendUvarint(c.append(dst), uint64(c.Amount)), uint64(c.payer)), byte(c.hops))
}

func (c *Coin) readValue(r *codec.Reader) {
	c.read(r)
	c.Amount, c.payer, c.hops = bitcoin.ReadAmount(r), payer(r.Uvarint()), ledger.Hops(r.Int(int(ledger.MaxHops)))
}

// heldCoin is an unspent coin, and the position that made it.
type heldCoin struct {
	Coin
	position uint64
}

func (c *heldCoin) read(r *codec.Reader) {
	c.position = r.Uvarint()
	c.readValue(r)
}

// abandonedSpend is a bit in the byte that says whether a spend is unwatched. Its inputs then follow.
const abandonedSpend = 2

func encodeSpend(t ledger.Transaction) []byte {
	dst := codec.AppendBool(codec.AppendBool(numbers(t.Position, uint64(t.Fee), uint64(t.Treasury)), t.Mixed), t.Unwatched)
	if t.Abandoned != nil {
		dst[len(dst)-1] |= abandonedSpend
		dst = ledger.AppendInputs(dst, t.Abandoned)
	}
	return append(dst, t.Raw...)
}

func readSpend(r *codec.Reader) ledger.Transaction {
	t := ledger.Transaction{Position: r.Uvarint(), Fee: bitcoin.ReadAmount(r), Treasury: uint32(r.Uvarint()), Mixed: r.Bool()}
	bits := r.Int(abandonedSpend | 1)
	t.Unwatched = bits&1 != 0
	if bits&abandonedSpend != 0 {
		t.Abandoned = ledger.ReadInputs(r)
	}
	t.Raw = bytes.Clone(r.Take(r.Len()))
	return t
}

func appendEvents(dst []byte, spends []bitcoin.TxID, deposits []Coin) []byte {
	dst = codec.AppendInt(dst, len(spends))
	for _, id := range spends {
		dst = append(dst, id[:]...)
	}
	return appendCoins(dst, deposits)
}

func appendCoins(dst []byte, coins []Coin) []byte {
	for _, c := range coins {
		dst = c.appendValue(appendOutpoint(dst, c.Outpoint))
	}
	return dst
}

func readDeposit(r *codec.Reader) ledger.Deposit {
	var at [outpointBytes]byte
	r.Fill(at[:])
	c := Coin{Outpoint: outpointIn(at[:])}
	c.readValue(r)
	return ledger.Deposit{Treasury: c.Treasury, Index: c.Address, From: c.origin(), Hops: c.hops, Coins: []bitcoin.Coin{c.Plain()}}
}

func readEntry(r *codec.Reader, position uint64) (e ledger.Entry, basis Basis) {
	e.Position, e.Height = position, r.Uvarint()
	r.Fill(e.Hash[:])
	basis.read(r)
	for range r.Count(ledger.MaxEntryEvents, outpointBytes) {
		e.Lookalikes = append(e.Lookalikes, readDeposit(r))
	}
	e.Spends = make([]bitcoin.TxID, r.Count(ledger.MaxEntryEvents, len(bitcoin.TxID{})))
	for i := range e.Spends {
		r.Fill(e.Spends[i][:])
	}
	for r.Len() > 0 && r.Err() == nil {
		e.Deposits = append(e.Deposits, readDeposit(r))
	}
	return e, basis
}
