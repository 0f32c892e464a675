package node

// A range may begin a wallet. The group's account then has each of its addresses in that wallet too, and so does every later range.
//
// Payments to a wallet's addresses wait until those are derived, as for any other range, and the feed goes on meanwhile.
// But change must be known at once. So homes are derived first, and signers get no feed before those.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

// servePrepare fails unless the node has room for one more of the group's wallets. It doesn't ask again when that begins,
// since the group could then pay nothing.
func (n *Node) servePrepare(c *call) error {
	w, count := n.addresses.watcherOf(c.script)
	if w != nil {
		count /= uint64(w.wallets())
	}
	return cmp.Or(n.checkHere(c.script), n.checkRoomFor(count), n.checkSpace())
}

// checkWallets refuses a widening in which a wallet comes with other ranges, or is unlike the group's first.
func checkWallets(w *protocol.Widening, v *protocol.Voucher) error {
	for _, r := range w.Ranges {
		threshold, keys, ok := bitcoin.ParseMultisig([]byte(r.Wallet))
		if r.Wallet != "" && (!ok || len(w.Ranges) > 1 || threshold != v.Group().Threshold || len(keys) != v.Group().Size()) {
			return errors.New("a wallet must come alone, and be a multisig of the group's size and threshold")
		} else if r.Closes > 0 && len(w.Ranges) > 1 {
			return errors.New("a range that closes wallets must come alone")
		} else if r.Addresses > bitcoin.MaxIndex {
			return fmt.Errorf("a range has at most %d addresses", bitcoin.MaxIndex)
		}
	}
	return nil
}

// addWallet stores a group's next wallet, unless it has that. It reports false if there can be no more.
// Only one call runs for a group at a time.
func (n *Node) addWallet(w *watcher, witness []byte) (bool, error) {
	before := w.deriver.Load()
	if slices.ContainsFunc(before.Witnesses(), func(known []byte) bool { return bytes.Equal(known, witness) }) {
		return true, nil
	}
	after, err := before.With(witness)
	if err != nil {
		return false, nil
	}
	var batch store.Batch
	batch.Set([]byte{formatSpace}, []byte(formatWithWallets))
	batch.Set(slices.Concat([]byte{walletSpace}, w.script, []byte{byte(w.wallets())}), witness)
	if err := n.kv.Write(&batch); err != nil { // the first shipment syncs it
		return false, err
	}
	w.deriver.Store(after)
	return true, nil
}

func (b *addressBook) loadWallets(kv store.Reader) error {
	return scan(kv, []byte{walletSpace}, []byte{walletSpace + 1}, func(key, witness []byte) error {
		w := b.watchers[string(key[1:len(key)-1])]
		if w == nil || w.wallets() != int(key[len(key)-1]) {
			return fmt.Errorf("the wallet %x lacks its group, or an earlier wallet", key[1:])
		}
		deriver, err := w.deriver.Load().With(witness)
		w.deriver.Store(deriver)
		return err
	})
}

// rangesOf returns those that a group watches.
func (b *addressBook) rangesOf(w *watcher) []ledger.Range {
	b.mu.RLock()
	defer b.mu.RUnlock()
	ranges := []ledger.Range{{}}
	for _, treasury := range slices.Sorted(maps.Keys(w.extents[0])) {
		ranges = append(ranges, ledger.Range{Treasury: treasury, Addresses: w.extents[0][treasury] - 1})
	}
	return ranges
}

// hasHomes reports whether a group watches each of its treasuries' homes in the wallets up to a number.
func (b *addressBook) hasHomes(group []byte, last int) bool {
	b.mu.RLock()
	defer b.mu.RUnlock()
	w := b.watchers[string(group)]
	if w == nil {
		return false
	}
	treasuries := len(w.extents[0])
	if w.extents[0][0] == 0 { // the charter's address is in no shipment
		treasuries++
	}
	return !slices.ContainsFunc(w.extents[1:last+1], func(extents map[uint32]uint32) bool { return len(extents) < treasuries })
}

// awaitHomes returns once the node knows where a follower's change can be.
func (n *Node) awaitHomes(c *call) error {
	text := c.URL.Query().Get(protocol.Wallets)
	if text == "" {
		return nil
	}
	last, err := strconv.Atoi(text)
	if err != nil || last < 1 || last >= bitcoin.MaxWallets {
		return refusal(fmt.Sprintf("%s: must be from 1 to %d", protocol.Wallets, bitcoin.MaxWallets-1))
	}
	ctx, cancel := context.WithTimeout(c.Context(), 2*protocol.Heartbeat)
	defer cancel()
	for widened := n.watching.widened.next(); !n.addresses.hasHomes(c.account.script, last); widened = n.watching.widened.next() {
		select {
		case <-widened:
		case <-ctx.Done():
			return fmt.Errorf("the node doesn't watch the homes of the group's wallet %d yet", last)
		}
	}
	return nil
}
