package host

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/sleep"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
)

// An address depends only on the wallet keys and the threshold, so two charters from the same cards share their
// coins. Each group then halts for good on the other's first payment, and two closed ones sweep the funds to each other
// until fees have taken them. Nor would either see what is paid to the other's deposit addresses. So the first charter holds
// an address for good, and the ledger node notes which. On Bitcoin each operator does: see [holderMarks].

// ErrAddressTaken means that another group has used an address.
var ErrAddressTaken = errors.New("keys serve one charter only, even after its group has ended, so a new treasury or a successor needs new keys; " +
	"have each operator make them with 'quorate keygen signer'")

const (
	// noteRetry is how soon a running signer asks again, after a node has not taken its note.
	noteRetry = 2 * time.Second
	// holderRecheck is the least time between its notes otherwise.
	holderRecheck = 15 * time.Second
)

// CheckAddress fails if another charter holds c's address, or if none does and it has spent.
func CheckAddress(ctx context.Context, node ledger.Node, c *charter.Charter) error {
	return checkHolder(ctx, node, c, node.Holder)
}

// CheckUnused is [CheckAddress] for a charter that has yet to be founded. It overlooks a note that no member has signed,
// since an operator can disown that at the founding.
func CheckUnused(ctx context.Context, node ledger.Node, c *charter.Charter) error {
	if noting, simulated := node.(ledger.Noting); simulated {
		return checkHolder(ctx, node, c, noting.SignedHolder)
	}
	return CheckAddress(ctx, node, c)
}

func checkHolder(ctx context.Context, node ledger.Node, c *charter.Charter, holderOf func(context.Context, []byte) ([32]byte, error)) error {
	totals, err := node.Totals(ctx, c.Wallet().Script()) // first, since a group holds its address before it spends
	if err != nil {
		return err
	}
	holder, err := holderOf(ctx, c.Wallet().Script())
	switch {
	case err != nil || holder == c.Fingerprint():
		return err
	case holder != [32]byte{}:
		return errHeldBy(holder, c)
	case totals.Spends > 0 || totals.Mempool > 0:
		return fmt.Errorf("%s has already spent coins: %w", c.Address(), ErrAddressTaken)
	}
	return nil
}

func errHeldBy(holder [32]byte, c *charter.Charter) error {
	return fmt.Errorf("%s is the address of the group with the charter %x: %w", c.Address(), holder, ErrAddressTaken)
}

// noteHolder makes c the holder of its address, and fails if another charter is. key is a member's, or nil.
func noteHolder(ctx context.Context, node ledger.Node, c *charter.Charter, key *bitcoin.PrivateKey) (err error) {
	var holder [32]byte
	switch node := node.(type) {
	case holderMarks:
		holder, err = node.note(c.Fingerprint())
	case ledger.Noting:
		holder, err = noteBehindOthers(ctx, node, c, key)
	default:
		return errors.New("this kind of ledger notes no holders")
	}
	switch {
	case errors.Is(err, ledger.ErrNotFound):
		return fmt.Errorf("%w: the node can't note which charter holds an address; upgrade it", err)
	case err == nil && holder != c.Fingerprint():
		return errHeldBy(holder, c)
	case err != nil && !errors.Is(err, ledger.ErrNoAnswer):
		if taken := CheckAddress(ctx, node, c); errors.Is(taken, ErrAddressTaken) { // which names the holder
			return taken
		}
	}
	return err
}

// noteBehindOthers replaces no other charter's note. At the node a signed note would replace an unsigned one. But that may be a
// member's, whose init had no passphrase or was of release 0.6.0. So the charter first takes the address unsigned.
func noteBehindOthers(ctx context.Context, node ledger.Noting, c *charter.Charter, key *bitcoin.PrivateKey) ([32]byte, error) {
	signed, err := node.SignedHolder(ctx, c.Wallet().Script())
	if err != nil {
		return signed, err
	}
	if key != nil && signed == [32]byte{} {
		if holder, err := node.NoteHolder(ctx, c.Wallet().WitnessScript(), c.Fingerprint(), nil); err != nil || holder != c.Fingerprint() {
			return holder, err
		}
	}
	return node.NoteHolder(ctx, c.Wallet().WitnessScript(), c.Fingerprint(), key)
}

// disown replaces the unsigned note of a charter that an operator knows to be a stranger's, if the node has that.
func disown(ctx context.Context, node ledger.Node, c *charter.Charter, stranger [32]byte, key *bitcoin.PrivateKey) error {
	noting, simulated := node.(ledger.Noting)
	if !simulated || stranger == [32]byte{} {
		return nil
	}
	if holder, err := node.Holder(ctx, c.Wallet().Script()); err != nil || holder != stranger {
		return err
	}
	if key == nil {
		return errors.New("only a member can disown a note, so run this again with the key's passphrase")
	}
	_, err := noting.NoteHolder(ctx, c.Wallet().WitnessScript(), c.Fingerprint(), key)
	return err
}

// keepNoted has a running signer note its charter, which its founding may have left unsigned or undone. It does so again
// whenever the node may have restarted, since that may have been on other data.
func keepNoted(ctx context.Context, node ledger.Node, c *charter.Charter, key bitcoin.PrivateKey, log *slog.Logger) {
	noting, simulated := node.(ledger.Noting)
	for warned, feeds := "", uint64(0); ctx.Err() == nil; {
		err := noteHolder(ctx, node, c, &key)
		if errors.Is(err, ledger.ErrNoAnswer) {
			sleep.For(ctx, noteRetry)
			continue
		}
		if err != nil && ctx.Err() == nil && err.Error() != warned {
			log.Warn("this charter is not noted as the holder of its address; make sure that no other group uses its keys", "error", err)
			warned = err.Error()
		}
		if !simulated {
			return
		}
		for sleep.For(ctx, holderRecheck) && noting.Feeds() == feeds {
		}
		feeds = noting.Feeds()
	}
}
