// Package protocol is what a simulated ledger's node and its client agree on: HTTP paths, and the
// binary bodies that travel over them. README.md lists the calls.
//
// A streamed body is a series of frames, each a four-byte length and that many bytes.
package protocol

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/room"
	"quorate/internal/core/ledger"
)

// Prefix starts every path, and carries the protocol's version. The address's script follows in
// hexadecimal, and then the call.
const Prefix = "/v1/"

// The calls.
const (
	Submit       = "/submit"
	Feed         = "/feed"
	Coins        = "/coins"
	Totals       = "/totals"
	Transactions = "/transactions"
	Deposit      = "/deposit"
	Delivered    = "/delivered"
	Holder       = "/holder"
	Found        = "/found"
	Books        = "/books"
	Watch        = "/watch"
	SeatedWatch  = "/seats/watch"
	Seats        = "/seats"
	Prepare      = "/wallets/next"
	Groups       = "/groups"
	Unclaimed    = "/unclaimed"
	Strays       = "/strays"
	StrayCoins   = "/strays/coins"
	Claim        = "/claim"
	Bookmarks    = "/bookmark"
)

// Settled, as a parameter of [Totals], has the node first wait for the payments that are on their way to the address.
const Settled = "settled"

// Wallets, as a parameter of [Feed], counts the follower's after the charter's. It gets no feed until the node knows their homes.
const Wallets = "wallets"

// Labelled, as a parameter of [Feed], asks for the deposits' labels.
const Labelled = "labels"

// ChainCode, as a parameter of [Feed], has the follower's in hex. It gets no feed whose labels mean another charter's addresses.
const ChainCode = "chain"

const (
	// MaxBody bounds a request's body, and a frame.
	MaxBody = 16 << 20
	// MaxSubmit is the most transactions in one request.
	MaxSubmit = 4096
	// MaxList bounds any other list in a frame.
	MaxList = 1 << 16

	// Heartbeat is the longest that a node leaves a feed silent.
	Heartbeat = time.Second
	// Silence is how long a follower waits before it gives the connection up.
	Silence = 3 * Heartbeat

	maxReason = 1024
)

// Source says where a deposit comes from.
type Source uint8

const (
	// Faucet coins confirm after the node's delay.
	Faucet Source = iota
	// Opening coins come from the faucet too, but confirm at once, in entries of their own.
	Opening
	// Transfer coins are outputs of another treasury's transaction, which has waited already.
	Transfer
)

// AppendDeposit appends the body of a deposit call.
func AppendDeposit(dst []byte, source Source, coins []bitcoin.Coin, labels Labels) []byte {
	return appendLabels(bitcoin.AppendCoins(append(dst, byte(source)), coins), labels)
}

// ReadDeposit reads what AppendDeposit wrote.
func ReadDeposit(r *codec.Reader) (source Source, coins []bitcoin.Coin, labels Labels) {
	source, coins = Source(r.Int(int(Transfer))), bitcoin.ReadCoins(r, ledger.MaxDeposit)
	if r.Len() > 0 {
		labels = readLabels(r, len(coins))
	}
	return source, coins, labels
}

// AppendTxs appends the body of a submit call.
func AppendTxs(dst []byte, txs [][]byte) []byte {
	dst = codec.AppendInt(dst, len(txs))
	for _, tx := range txs {
		dst = codec.AppendBytes(dst, tx)
	}
	return dst
}

// ReadTxs reads what AppendTxs wrote.
func ReadTxs(r *codec.Reader) [][]byte {
	txs := make([][]byte, r.Count(MaxSubmit, 1))
	for i := range txs {
		txs[i] = r.Bytes(MaxBody)
	}
	return txs
}

// AppendResults appends the answer to a submit call.
func AppendResults(dst []byte, results []ledger.Result) []byte {
	for _, result := range results {
		dst = codec.AppendBytes(append(dst, byte(result.Verdict)), result.Reason[:min(len(result.Reason), maxReason)])
	}
	return dst
}

// ReadResults fills results with what AppendResults wrote.
func ReadResults(r *codec.Reader, results []ledger.Result) {
	for i := range results {
		results[i] = ledger.Result{Verdict: ledger.Verdict(r.Int(int(ledger.Rejected))), Reason: string(r.Bytes(maxReason))}
	}
}

// AppendEntry appends an entry without its hash. The node stores this form too, and so serves it without decoding.
func AppendEntry(dst []byte, e *Entry) []byte {
	dst = binary.AppendUvarint(dst, e.Position)
	if len(e.Spends)+len(e.Deposits) == 0 {
		return append(dst, emptyEntry...)
	}
	if e.Labels != nil {
		dst = append(dst, labelledEntry...)
	}
	return appendLabels(bitcoin.AppendCoins(appendIDs(dst, e.Spends), e.Deposits), e.Labels)
}

// Each of these follows the position in the longer form of a record. It can't in the shorter one, since
// no entry has two empty lists, and no spend a fee of zero.
const labelledEntry, labelledSpend = "\x00\x00", "\x00"

// emptyEntry follows the position of an entry that has only abandoned spends. No longer form has two empty lists either.
const emptyEntry = labelledEntry + "\x00\x00"

// The bits of a byte in the longer form of a spend.
const mixedSpend, abandonedSpend = 1, 2

// skip reads past a prefix, and reports whether it was there.
func skip(r *codec.Reader, prefix string) bool {
	return bytes.HasPrefix(r.Peek(), []byte(prefix)) && r.Take(len(prefix)) != nil
}

// ReadEntry reads what AppendEntry wrote.
func ReadEntry(r *codec.Reader) Entry {
	e := Entry{Position: r.Uvarint()}
	if skip(r, emptyEntry) {
		return e
	}
	labelled := skip(r, labelledEntry)
	e.Spends = readIDs(r, ledger.MaxEntryEvents)
	if e.Deposits = bitcoin.ReadCoins(r, ledger.MaxEntryEvents-len(e.Spends)); labelled {
		e.Labels = readLabels(r, len(e.Deposits))
	}
	if len(e.Spends)+len(e.Deposits) == 0 {
		r.Fail("entry %d is empty", e.Position)
	}
	return e
}

// AppendUpdate appends a whole frame of the feed. entries, a series of AppendEntry's results, stands for u's own.
func AppendUpdate(dst []byte, u Update, entries []byte) []byte {
	return AppendFrame(dst, func(b []byte) []byte {
		b = codec.AppendBool(b, u.Current)
		b[len(b)-1] |= byte(u.Room) << 1
		return append(appendIDs(binary.AppendUvarint(b, uint64(u.FeeRate)), u.Mempool), entries...)
	})
}

// ReadUpdate reads the content of a frame that AppendUpdate wrote.
func ReadUpdate(r *codec.Reader) Update {
	bits := r.Int(int(room.Full)<<1 | 1)
	u := Update{Current: bits&1 == 1, Room: room.Level(bits >> 1), FeeRate: bitcoin.ReadAmount(r), Mempool: readIDs(r, MaxList)}
	for r.Len() > 0 && len(u.Entries) < MaxList {
		u.Entries = append(u.Entries, ReadEntry(r))
	}
	return u
}

// AppendTransaction appends a transaction of the audit stream. The node stores this form too.
func AppendTransaction(dst []byte, tx ledger.Transaction) []byte {
	dst = binary.AppendUvarint(dst, tx.Position)
	if tx.Treasury > 0 || tx.Mixed || tx.Fee == 0 || tx.Abandoned != nil {
		dst = codec.AppendBool(binary.AppendUvarint(append(dst, labelledSpend...), uint64(tx.Treasury)), tx.Mixed)
	}
	if tx.Abandoned != nil {
		dst[len(dst)-1] |= abandonedSpend
		dst = ledger.AppendInputs(dst, tx.Abandoned)
	}
	return codec.AppendBytes(binary.AppendUvarint(dst, uint64(tx.Fee)), tx.Raw)
}

// ReadTransaction reads what AppendTransaction wrote.
func ReadTransaction(r *codec.Reader) ledger.Transaction {
	tx := ledger.Transaction{Position: r.Uvarint()}
	if skip(r, labelledSpend) {
		tx.Treasury = readUint32(r)
		bits := r.Int(mixedSpend | abandonedSpend)
		tx.Mixed = bits&mixedSpend != 0
		if bits&abandonedSpend != 0 {
			tx.Abandoned = ledger.ReadInputs(r)
		}
	}
	tx.Fee, tx.Raw = bitcoin.ReadAmount(r), r.Bytes(bitcoin.MaxTxBytes)
	return tx
}

func appendIDs(dst []byte, ids []bitcoin.TxID) []byte {
	dst = codec.AppendInt(dst, len(ids))
	for i := range ids {
		dst = append(dst, ids[i][:]...)
	}
	return dst
}

func readIDs(r *codec.Reader, limit int) []bitcoin.TxID {
	n := r.Count(limit, len(bitcoin.TxID{}))
	if n == 0 {
		return nil
	}
	ids := make([]bitcoin.TxID, n)
	for i := range ids {
		r.Fill(ids[i][:])
	}
	return ids
}

// AppendFrame appends a frame that holds whatever content appends.
func AppendFrame(dst []byte, content func([]byte) []byte) []byte {
	start := len(dst)
	dst = content(append(dst, 0, 0, 0, 0))
	binary.BigEndian.PutUint32(dst[start:], uint32(len(dst)-start-4))
	return dst
}

// ReadFrame returns the next frame's content, in buf if it fits. It returns io.EOF only between frames.
func ReadFrame(r io.Reader, buf []byte) ([]byte, error) {
	buf = slices.Grow(buf[:0], 4)[:4]
	if _, err := io.ReadFull(r, buf); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(buf)
	if size > MaxBody {
		return nil, fmt.Errorf("%w: a frame of %d bytes is above the limit of %d", codec.ErrMalformed, size, MaxBody)
	}
	buf = slices.Grow(buf[:0], int(size))[:size]
	_, err := io.ReadFull(r, buf)
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return buf, err
}

// AppendTotals appends a number, and the confirmed totals of what it names. The node stores this form too.
func AppendTotals(dst []byte, number uint32, t ledger.Totals) []byte {
	for _, v := range [...]uint64{
		uint64(number), t.Head, t.Coins, t.Spends,
		uint64(t.Minted), uint64(t.Received), uint64(t.Unspent), uint64(t.Paid), uint64(t.Fees),
	} {
		dst = binary.AppendUvarint(dst, v)
	}
	return dst
}

// ReadTotals reads what AppendTotals wrote.
func ReadTotals(r *codec.Reader) (number uint32, t ledger.Totals) {
	number, t.Head, t.Coins, t.Spends = readUint32(r), r.Uvarint(), r.Uvarint(), r.Uvarint()
	for _, amount := range []*bitcoin.Amount{&t.Minted, &t.Received, &t.Unspent, &t.Paid, &t.Fees} {
		*amount = bitcoin.Amount(r.Uvarint())
	}
	return number, t
}
