package index

import (
	"bytes"
	"cmp"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
)

const entriesAtOnce = 16

func (ix *Index) get(key []byte, read func(*codec.Reader)) (bool, error) {
	ix.mu.RLock()
	defer ix.mu.RUnlock()
	if ix.db == nil {
		return false, errClosed
	}
	return get(ix.db, key, read)
}

// page reads up to limit values of a span of keys, and moves the span's start past them.
func (ix *Index) page(span *pebble.IterOptions, limit int, read func(key []byte, value *codec.Reader)) error {
	ix.mu.RLock()
	defer ix.mu.RUnlock()
	if ix.db == nil {
		return errClosed
	}
	it, err := ix.db.NewIter(span)
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && limit > 0 && err == nil; it.Next() {
		err = decode(it.Value(), func(r *codec.Reader) { read(it.Key(), r) })
		span.LowerBound, limit = append(bytes.Clone(it.Key()), 0), limit-1
	}
	return cmp.Or(it.Close(), err)
}

// BlockAt returns the hash of a block that was scanned.
func (ix *Index) BlockAt(height int64) (hash chainhash.Hash, err error) {
	_, err = ix.get(blockKey(height), func(r *codec.Reader) { r.Fill(hash[:]) })
	return hash, err
}

// Entries returns some of the entries in (after, upTo]. An index may be ahead of its signer's plan, so they
// end before the first that the order can't vouch for yet.
func (ix *Index) Entries(o Order, after, upTo uint64) (entries []ledger.Entry, err error) {
	for position := after + 1; position <= upTo && len(entries) < entriesAtOnce; position++ {
		var e ledger.Entry
		var basis Basis
		if found, err := ix.get(entryKey(position), func(r *codec.Reader) { e, basis = readEntry(r, position) }); !found || err != nil {
			return entries, err
		}
		if ok, err := o.supports(basis); !ok {
			return entries, err
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// Coin looks up an unspent coin.
func (ix *Index) Coin(at bitcoin.Outpoint) (Coin, bool, error) {
	c := heldCoin{Coin: Coin{Outpoint: at}}
	found, err := ix.get(coinKey(at), c.read)
	return c.Coin, found, err
}

// OwnerOf looks up a watched script.
func (ix *Index) OwnerOf(script []byte) (owner Owner, found bool, err error) {
	if bitcoin.IsP2WSH(script) {
		found, err = ix.get(scriptKey(idOf(script)), owner.read)
	}
	return owner, found, err
}

// Coins passes each the unspent coins that were made at positions up to upTo, in chunks, by outpoint.
func (ix *Index) Coins(upTo uint64, each func([]Coin) error) error {
	for span := within([]byte{spaceCoin}, []byte{spaceCoin + 1}); ; {
		var coins []Coin
		more := false
		err := ix.page(span, ledger.MaxEntryEvents, func(key []byte, r *codec.Reader) {
			c := heldCoin{Coin: Coin{Outpoint: outpointIn(key)}}
			if c.read(r); c.position <= upTo {
				coins = append(coins, c.Coin)
			}
			more = true
		})
		if err == nil && coins != nil {
			err = each(coins)
		}
		if err != nil || !more {
			return err
		}
	}
}

// Totals returns a treasury's confirmed figures.
func (ix *Index) Totals(treasury uint32) (ledger.Totals, error) {
	ix.mu.RLock()
	defer ix.mu.RUnlock()
	if ix.db == nil {
		return ledger.Totals{}, errClosed
	}
	moment := ix.db.NewSnapshot()
	var head Head
	var a account
	_, headErr := get(moment, headKey, head.read)
	_, err := get(moment, accountKey(treasury), a.read)
	a.Head = head.Position
	return a.Totals, cmp.Or(headErr, err, moment.Close())
}

func readSpend(r *codec.Reader) ledger.Transaction {
	return ledger.Transaction{Position: r.Uvarint(), Fee: bitcoin.ReadAmount(r), Raw: bytes.Clone(r.Take(r.Len()))}
}

// Spend looks up a treasury's confirmed spend.
func (ix *Index) Spend(treasury uint32, id bitcoin.TxID) (t ledger.Transaction, found bool, err error) {
	var key []byte
	found, err = ix.get(txidKey(treasury, id), func(r *codec.Reader) { key = spendKey(treasury, r.Uvarint(), r.Int(ledger.MaxEntryEvents)) })
	if found && err == nil {
		found, err = ix.get(key, func(r *codec.Reader) { t = readSpend(r) })
	}
	return t, found, err
}

// Spends passes each a treasury's spends at positions in (after, upTo], in the order of the feed.
func (ix *Index) Spends(treasury uint32, after, upTo uint64, each func(ledger.Transaction) error) error {
	const atOnce, pastLast = 64, ledger.MaxEntryEvents + 1
	for span := within(spendKey(treasury, min(after, upTo), pastLast), spendKey(treasury, upTo, pastLast)); ; {
		var spends []ledger.Transaction
		err := ix.page(span, atOnce, func(_ []byte, r *codec.Reader) { spends = append(spends, readSpend(r)) })
		for i := 0; i < len(spends) && err == nil; i++ {
			err = each(spends[i])
		}
		if err != nil || spends == nil {
			return err
		}
	}
}
