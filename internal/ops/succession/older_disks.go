package succession

// On Bitcoin a signer sees only the spends of the wallets that its disk knows. So a move of a later wallet's coins doesn't
// end a group whose disks all go back to before that wallet. Such disks halt on a spend of a coin that they know, if they
// can't have planned it. That is so for a move, and for any transaction that also involves a wallet which they don't know.

import (
	"context"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury/tag"
	"quorate/internal/identity/charter"
)

// Unseen says that a salvaged group could run again, from the disks that it had while a wallet was its present one.
type Unseen struct {
	Address string
	Wallet  int
}

func (u Unseen) Error() string {
	return fmt.Sprintf("signers of the salvaged group %s would see none of its moves on disks from the time of wallet %d, so they could run again",
		u.Address, u.Wallet)
}

// CheckSeen returns an [Unseen] unless the ledger halts a salvaged group on the disks of any of its eras. It passes over the
// eras of the first few wallets, whose keys are destroyed. The simulated ledger shows each wallet's spends to every disk.
func CheckSeen(ctx context.Context, old ledger.History, last *charter.Committee, homes []string, destroyed int) error {
	if !last.Charter.OnBitcoin() || last.Wallet().Number() == 0 {
		return nil
	}
	var running []*charter.Committee // those that no transaction is known to halt, the latest first
	for c := last; c != nil && c.Wallet().Number() >= destroyed; c = c.Previous() {
		running = append(running, c)
	}
	script := last.Charter.Wallet().Script()
	totals, err := old.Totals(ctx, script)
	if err != nil {
		return err
	}
	reader := spendReader{last: last, heirs: setOf(homes), homes: map[uint32]ledger.Homes{}}
	err = old.Transactions(ctx, script, 0, totals.Head, func(t ledger.Transaction) error {
		if len(running) == 0 {
			return nil
		}
		s, err := reader.read(t)
		running = slices.DeleteFunc(running, s.halts)
		return err
	})
	if err != nil || len(running) == 0 {
		return err
	}
	return Unseen{last.Charter.Address(), running[len(running)-1].Wallet().Number()}
}

// spend is what a transaction shows of a group's wallets.
type spend struct {
	move   bool
	inputs []int // their wallets
	latest int   // the last wallet among those and its change
}

// halts reports whether the disks of an era see the transaction, and can't have planned it.
func (s spend) halts(era *charter.Committee) bool {
	present := era.Wallet().Number()
	seen := slices.ContainsFunc(s.inputs, func(wallet int) bool { return era.Open() <= wallet && wallet <= present })
	return seen && (s.move || s.latest > present)
}

type spendReader struct {
	last  *charter.Committee
	heirs map[string]bool         // the homes that a move pays
	homes map[uint32]ledger.Homes // the group's own, by treasury
}

// read takes a transaction with any witness but the usual for one that shows nothing.
func (r *spendReader) read(t ledger.Transaction) (s spend, _ error) {
	tx, err := bitcoin.ParseTx(t.Raw)
	if err != nil {
		return s, err
	}
	witness, err := tx.Witness()
	if err != nil {
		return s, nil
	}
	s.move, s.latest = isMove(tx, r.heirs), r.changeWallet(t.Treasury, tx)
	for _, script := range witness.Scripts {
		if wallet := r.walletOf(script); wallet >= 0 {
			s.inputs, s.latest = append(s.inputs, wallet), max(s.latest, wallet)
		}
	}
	return s, nil
}

// walletOf returns the number of the wallet that a witness script belongs to, or -1.
func (r *spendReader) walletOf(witness []byte) int {
	homes := r.homesOf(0)
	return max(homes.Wallet(bitcoin.P2WSH(witness)), homes.Wallet(bitcoin.GroupScript(witness)))
}

// changeWallet returns the number of the wallet that has a transaction's change, or -1. A sweep or a return has none.
func (r *spendReader) changeWallet(treasury uint32, tx *bitcoin.Tx) int {
	if treasury == ledger.NoTreasury || tag.KindOf(tx).PaysAway() {
		return -1
	}
	return r.homesOf(treasury).Wallet(tx.Outputs[len(tx.Outputs)-1].Script)
}

func (r *spendReader) homesOf(treasury uint32) ledger.Homes {
	if r.homes[treasury] == nil {
		r.homes[treasury] = ledger.HomesOf(r.last.Wallet(), treasury, 1)[0]
	}
	return r.homes[treasury]
}
