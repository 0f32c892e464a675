package salvage

import (
	"bytes"
	"errors"
	"fmt"

	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/identity/charter"
)

// bequest returns the rules that a salvage hands over for one of several treasuries, and their version.
//
// A retired treasury begins paused, since its address may be one of the dead group's own. So does one whose policy
// may have been replaced unseen. Treasury 0 takes its policy from the new charter, and an unknown one lists no key.
func bequest(disk treasury.Remains, n uint32, kind charter.Salvage) (*handover.Bequest, uint64, error) {
	left, version, err := disk.Bequest(n)
	if err != nil || kind == "" {
		return left, version, err
	}
	unconfirmed := kind == charter.InDoubt && n > 0 && n < disk.KnownTreasuries()
	left.Paused = left.Paused || left.RetiredTo != "" || unconfirmed
	return left, version, nil
}

func bequeath(w *handover.Writer, h handover.Header, disk treasury.Remains, paid *Payments) error {
	for n := range h.Treasuries {
		left, _, err := bequest(disk, n, h.Salvage)
		if err != nil {
			return err
		}
		if int(n) < len(paid.books) {
			left.Funds = paid.books[n].Unspent / 100 * 99 // the rest allows for the move's fees
		}
		if err := w.Bequeath(left); err != nil {
			return err
		}
	}
	return nil
}

// addTreasuries tells a checker's disk of those that a handover or the ledger show.
func addTreasuries(disk treasury.Remains, paid *Payments, h handover.Header) {
	disk.AddTreasuries(h.Treasuries)
	for n, book := range paid.books {
		if book.Spends > 0 || !disk.Charter().OnBitcoin() { // there anyone can pay a treasury that was never created
			disk.AddTreasuries(uint32(n + 1))
		}
	}
}

// OtherRules is the only objection of a [Check] to a handover: some treasury's rules or requesters are not the folder's.
// Either of the two may be the older. See [succession.Statements.CheckNewer].
type OtherRules struct{ error }

// checkRules fails unless a handover has each treasury that the signer or the ledger show. It returns the first difference
// from the signer's requesters and rules apart. A signer that has lost its folder can speak only of their count.
func checkRules(in *handover.Reader, disk treasury.Remains) (differs, _ error) {
	switch count := max(in.Treasuries, 1); {
	case count < disk.Treasuries():
		return nil, fmt.Errorf("the handover has %d treasuries, and the group had at least %d: salvage this folder", count, disk.Treasuries())
	case disk.Lost():
		return nil, nil
	case count == 1:
		return disk.CheckNames(0, in.Names, in.Requests), nil
	}
	err := in.Bequests(func(n uint32, left *handover.Bequest) error {
		if err := checkBequest(in.Header, disk, n, left); err != nil && differs == nil {
			differs = fmt.Errorf("treasury %d of the handover: %w", n, err)
		}
		return nil
	})
	return differs, err
}

func checkBequest(h handover.Header, disk treasury.Remains, n uint32, left *handover.Bequest) error {
	if n >= disk.KnownTreasuries() {
		if !left.Paused && (len(left.Policy.Requesters) > 0 || left.RetiredTo != "") {
			return errors.New("this data folder is older than that treasury, so it can't vouch for its rules")
		}
		return nil
	}
	own, version, err := bequest(disk, n, h.Salvage)
	if err != nil {
		return err
	}
	own.Paused = own.Paused && (disk.KnownTreasuries() > 1 || own.RetiredTo != "") // an only treasury's pause is the group's, and a successor begins paused
	if !bytes.Equal(own.Policy.Append(nil), left.Policy.Append(nil)) || own.RetiredTo != left.RetiredTo || own.Paused && !left.Paused {
		return fmt.Errorf("it has other rules than this data folder, where they have the version %d; salvage this folder if it is the newer", version)
	}
	return disk.CheckNames(n, left.Names, h.Requests)
}
