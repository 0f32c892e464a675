package index

import (
	"bytes"
	"cmp"
	"fmt"
	"math"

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
	found, err := get(ix.db, key, read)
	return found, ix.blame(err)
}

// need is get for a key that the index has written, and never deletes.
func (ix *Index) need(key []byte, read func(*codec.Reader)) error {
	found, err := ix.get(key, read)
	if !found && err == nil {
		return fmt.Errorf("%w: it lacks the key %x", ErrDamaged, key)
	}
	return err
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
		return ix.blame(err)
	}
	for it.First(); it.Valid() && limit > 0 && err == nil; it.Next() {
		err = decode(it.Value(), func(r *codec.Reader) { read(it.Key(), r) })
		span.LowerBound, limit = append(bytes.Clone(it.Key()), 0), limit-1
	}
	return ix.blame(cmp.Or(it.Close(), err))
}

// BlockAt returns the hash of a block that was scanned.
func (ix *Index) BlockAt(height int64) (hash chainhash.Hash, err error) {
	err = ix.need(blockKey(height), func(r *codec.Reader) { r.Fill(hash[:]) })
	return hash, err
}

// Entries returns some of the entries in (after, upTo], which must not pass the head. An index may be ahead of its
// signer's plan, so they end before the first that the order can't vouch for yet.
func (ix *Index) Entries(o Order, after, upTo uint64) (entries []ledger.Entry, err error) {
	for position := after + 1; position <= upTo && len(entries) < entriesAtOnce; position++ {
		var e ledger.Entry
		var basis Basis
		if err := ix.need(entryKey(position), func(r *codec.Reader) { e, basis = readEntry(r, position) }); err != nil {
			return entries, err
		}
		if ok, err := o.supports(basis); !ok {
			return entries, err
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// Coin looks up the unspent coin of the group's that an input spends.
func (ix *Index) Coin(s *Spender, input int) (Coin, bool, error) {
	c, kind, err := ix.lookUp(ix.db, s, input) // only the goroutine that changes the index calls it
	return c, kind >= unwatchedCoin, ix.blame(err)
}

// OwnerOf looks up a watched script. It is for the goroutine that changes the index.
func (ix *Index) OwnerOf(script []byte) (owner Owner, found bool, err error) {
	if !bitcoin.IsP2WSH(script) {
		return owner, false, nil
	}
	w := watched{script: scriptHash{start: hashIn(script).start}}
	found, err = ix.get(scriptKey(w.script.start), w.read)
	return w.owner, found && w.script == hashIn(script) && ix.watches(w), err
}

// Coins passes each the unspent coins of one address that were made at positions up to upTo, in chunks, by outpoint.
func (ix *Index) Coins(of Owner, upTo uint64, each func([]bitcoin.Coin) error) error {
	for span := within([]byte{spaceCoin}, []byte{spaceCoin + 1}); ; {
		var coins []bitcoin.Coin
		more := false
		err := ix.page(span, ledger.MaxEntryEvents, func(key []byte, r *codec.Reader) {
			c := heldCoin{Coin: Coin{Outpoint: outpointIn(key)}}
			if c.read(r); c.Owner == of && c.position <= upTo {
				coins = append(coins, c.Plain())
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

// Outpoints returns every output that [Index.Coin] can find, watched or not. It reports false if there are over limit.
func (ix *Index) Outpoints(limit int) (all []bitcoin.Outpoint, complete bool, err error) {
	for _, space := range []byte{spaceCoin, spaceUnclaimed} {
		err := ix.page(within([]byte{space}, []byte{space + 1}), limit+1-len(all), func(key []byte, value *codec.Reader) {
			all = append(all, outpointIn(key))
			value.Take(value.Len())
		})
		if err != nil || len(all) > limit {
			return nil, false, err
		}
	}
	return all, true, nil
}

// Homes returns the scripts that take each watched treasury's change. It reports false if there are over limit.
// It is for the goroutine that changes the index.
func (ix *Index) Homes(limit int) (scripts [][]byte, complete bool, err error) {
	var homes []bitcoin.Place
	add := func(treasury uint32) {
		for wallet := range len(ix.wallets) + 1 {
			homes = append(homes, bitcoin.Place{Treasury: treasury}.In(wallet))
		}
	}
	add(0)
	err = ix.page(within(accountKey(1), accountKey(ledger.NoTreasury)), limit, func(key []byte, value *codec.Reader) {
		add(be.Uint32(key[1:]))
		value.Take(value.Len())
	})
	if err != nil || len(homes) > limit {
		return nil, false, err
	} else if len(homes) == 1 { // the group may have no deriver
		return ix.scripts, true, nil
	}
	for _, witness := range ix.deriver.WitnessScripts(homes) {
		scripts = append(scripts, bitcoin.P2WSH(witness))
	}
	return scripts, true, nil
}

// Books returns the confirmed figures, as of one position, of treasury 0 and of each other that has had a coin.
// That may include [ledger.NoTreasury].
func (ix *Index) Books() (map[uint32]ledger.Totals, error) {
	var head Head
	books := map[uint32]ledger.Totals{0: {}}
	err := ix.page(within(headKey, []byte{spaceAccount + 1}), math.MaxInt, func(key []byte, r *codec.Reader) {
		a := account{Totals: ledger.Totals{Head: head.Position}}
		if key[0] == spaceHead {
			head.read(r)
		} else if a.read(r); a.Received > 0 || be.Uint32(key[1:]) == 0 {
			books[be.Uint32(key[1:])] = a.Totals
		}
	})
	return books, err
}

// Spend looks up a confirmed spend.
func (ix *Index) Spend(id bitcoin.TxID) (t ledger.Transaction, found bool, err error) {
	var key []byte
	found, err = ix.get(txidKey(id), func(r *codec.Reader) { key = spendKey(r.Uvarint(), r.Int(ledger.MaxEntryEvents)) })
	if found && err == nil {
		err = ix.need(key, func(r *codec.Reader) { t = readSpend(r) })
	}
	return t, found, err
}

// Spends passes each the spends at positions in (after, upTo], in the order of the feed.
func (ix *Index) Spends(after, upTo uint64, each func(ledger.Transaction) error) error {
	const atOnce, pastLast = 64, ledger.MaxEntryEvents + 1
	for span := within(spendKey(min(after, upTo), pastLast), spendKey(upTo, pastLast)); ; {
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
