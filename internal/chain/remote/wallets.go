package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

// Expect implements [ledger.Preparing]. The node derives a wallet's addresses only once that begins, since its feeds go on
// meanwhile. So it is ready if it has all earlier ranges, and says that it can take one more wallet.
func (t *treasury) Expect(wallet string) {
	w := t.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	if wallet != w.expected {
		w.expected, w.prepared = wallet, ""
		w.announce()
	}
}

// prepare follows [treasury.widen].
func (t *treasury) prepare(ctx context.Context) error {
	w := t.watch
	w.mu.Lock()
	expected, due := w.expected, w.expected != w.prepared
	w.mu.Unlock()
	if !due {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, protocol.Silence)
	defer cancel()
	if _, err := t.client.call(ctx, t.script, protocol.Prepare, nil); errors.Is(err, ledger.ErrNotFound) {
		return fmt.Errorf("%w: the node can't watch a new wallet; upgrade it", err)
	} else if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.expected == expected {
		w.prepared = expected
	}
	return nil
}

func (w *watch) preparedWallet() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.prepared
}

// ownWallets returns a member's [protocol.Wallets], to end a query with.
func (w *watch) ownWallets() string {
	if w.member.Wallets == 0 {
		return ""
	}
	return fmt.Sprintf("&%s=%d", protocol.Wallets, w.member.Wallets)
}

func changesWallets(r ledger.Range) bool { return !r.Widens() }

// nextCall returns the first ranges, for one call. One that changes the wallets goes alone, so that no range which the node refuses holds it up.
func nextCall(ranges []ledger.Range) []ledger.Range {
	ranges = ranges[:min(len(ranges), protocol.MaxRanges)]
	if i := slices.IndexFunc(ranges, changesWallets); i >= 0 {
		return ranges[:max(i, 1)]
	}
	return ranges
}
