package audit

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
)

// Account is the part of one treasury's history that the claims cover.
type Account struct {
	Treasury int
	Homes    ledger.Homes
	// Opening is the position at which the group took the address over. Earlier spends are not its own.
	Opening uint64
	// ShareUpTo is the most payments that one transaction may make. Zero means one.
	ShareUpTo int
	// Successors are the scripts that the operators have sent a closed treasury's funds to.
	Successors [][]byte
	// Frozen has the screened deposits that are not released, each with the script that it may be sent back to, if any.
	Frozen map[bitcoin.Outpoint][]byte
	// Seen, if set, is shown each of the group's transactions, with the homes that take its change.
	Seen func(tx *bitcoin.Tx, change ledger.Homes)
	// Keep, if set, is given each transaction that is read.
	Keep func(ledger.Transaction) error
}

// Balances is the totals of a group's treasuries at one position, by number. It may lack those that never had a coin.
type Balances map[uint32]ledger.Totals

// Head returns the position.
func (b Balances) Head() uint64 { return b[0].Head }

// Books reads the balances of the group at script.
func Books(ctx context.Context, record ledger.History, script []byte) (Balances, error) {
	books, ok := record.(ledger.Books)
	if !ok {
		totals, err := record.Totals(ctx, script)
		return Balances{0: totals}, err
	}
	all := Balances{}
	return all, books.Books(ctx, script, func(treasury uint32, t ledger.Totals) error {
		all[treasury] = t
		return nil
	})
}

// tally is what has left one treasury.
type tally struct {
	Account
	covered    bool
	paid, fees bitcoin.Amount
}

// ReadGroup adds the transactions that have spent the coins of the group at script, in one pass from since, which may
// be nil, to now. It checks that each treasury's money adds up. accountOf is asked once about each, and says whether
// the claims cover it.
//
// On a live group, claims must be read both before now is and after this call. A claim read later may be confirmed
// by a later transaction, and a transaction may pay a request that was made after the claims were read.
func (a *Audit) ReadGroup(
	ctx context.Context, record ledger.History, script []byte, since, now Balances, accountOf func(treasury uint32) (Account, bool),
) error {
	reader, tallies := auditor{Audit: a}, map[uint32]*tally{}
	tallyOf := func(treasury uint32) *tally {
		if tallies[treasury] == nil {
			account, covered := accountOf(treasury)
			tallies[treasury] = &tally{Account: account, covered: covered}
		}
		return tallies[treasury]
	}
	err := record.Transactions(ctx, script, since.Head(), now.Head(), func(t ledger.Transaction) error {
		if t.Abandoned != nil {
			return reader.abandon(t, tallyOf)
		}
		return reader.read(t, tallyOf(t.Treasury))
	})
	if err != nil {
		return err
	}
	for _, treasury := range slices.Sorted(maps.Keys(now)) {
		if out := tallyOf(treasury); out.covered {
			reader.balance(out, since[treasury], now[treasury])
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.report.Add(reader.report)
	return nil
}

// abandon takes the inputs of a spend from closed wallets. The group had given those coins up, so it needs no request.
func (a *auditor) abandon(t ledger.Transaction, tallyOf func(uint32) *tally) error {
	for _, in := range t.Abandoned {
		if out := tallyOf(in.Treasury); out.covered {
			out.paid += in.Amount
			a.report.Abandoned += in.Amount
		}
	}
	if a.Coins == nil {
		return nil
	}
	tx, err := parse(&t)
	if err == nil {
		a.Coins.addAbandoned(&t, tx)
	}
	return err
}

func parse(t *ledger.Transaction) (*bitcoin.Tx, error) {
	tx, err := bitcoin.ParseTx(t.Raw)
	if err != nil {
		return nil, fmt.Errorf("transaction at position %d: %w", t.Position, err)
	}
	return tx, nil
}

// read takes a transaction whose first input is out's.
func (a *auditor) read(t ledger.Transaction, out *tally) error {
	if out.Keep != nil {
		if err := out.Keep(t); err != nil {
			return err
		}
	}
	if !out.covered && !t.Mixed {
		return nil
	}
	tx, err := parse(&t)
	if err != nil {
		return err
	}
	if t.Mixed {
		a.report.Fail(MixedCoins, "transaction %v spends the coins of several treasuries", tx.TxID)
	}
	if !out.covered {
		return nil
	}
	change := out.Homes.Change(tx.Outputs)
	out.paid, out.fees = out.paid+paidOut(tx, change), out.fees+t.Fee
	if a.Coins != nil {
		a.Coins.addSpend(&t, tx, change)
	}
	if out.Opening == 0 || t.Position > out.Opening {
		a.spend(out.Account, tx, change, t.Fee)
		if out.Seen != nil {
			out.Seen(tx, change)
		}
	}
	return nil
}

// balance checks that a treasury's money adds up.
func (a *auditor) balance(out *tally, since, now ledger.Totals) {
	deposited := now.Minted - since.Minted + now.Received - since.Received
	if want := since.Unspent + deposited - out.paid - out.fees; want != now.Unspent {
		a.report.Fail(MoneyMismatch, "treasury %d holds %d satoshis, not %d: it had %d, received %d, and paid %d with %d in fees",
			out.Treasury, now.Unspent, want, since.Unspent, deposited, out.paid, out.fees)
	}
}

func paidOut(tx *bitcoin.Tx, change ledger.Homes) (paid bitcoin.Amount) {
	for _, out := range tx.Outputs {
		if !change.Has(out.Script) {
			paid += out.Amount
		}
	}
	return paid
}

// checkFrozen reports whether a transaction is a return. No other may spend a frozen coin.
func (a *auditor) checkFrozen(account Account, tx *bitcoin.Tx) (isReturn bool) {
	for _, in := range tx.Inputs {
		switch to, frozen := account.Frozen[in.Outpoint]; {
		case !frozen:
		case len(to) > 0 && len(tx.Inputs) == 1 && len(tx.Outputs) == 1 && tx.Outputs[0].Pays(to):
			return true
		default:
			a.report.Fail(FrozenSpent, "transaction %v spends the frozen deposit %s, and is not its return", tx.TxID, in.Text())
		}
	}
	return false
}

// spend notes a transaction's outputs, up to the last that leaves the treasury. The first is always
// among them, since a request may be for the treasury's own address.
func (a *auditor) spend(account Account, tx *bitcoin.Tx, change ledger.Homes, fee bitcoin.Amount) {
	a.report.Transactions++
	a.report.Inputs += uint64(len(tx.Inputs))
	a.report.Fees += fee
	if len(account.Frozen) > 0 && a.checkFrozen(account, tx) {
		a.report.Returns++
		a.report.Returned += tx.Outputs[0].Amount
		return
	}
	payments, noted := 0, min(1, len(tx.Outputs))
	sweep := len(tx.Outputs) == 1 && slices.ContainsFunc(account.Successors, tx.Outputs[0].Pays) // unless a request names it
	for i, out := range tx.Outputs {
		if !sweep && !change.Has(out.Script) && !out.IsData() {
			a.report.Paid += out.Amount
			payments, noted = payments+1, i+1
		}
	}
	if most := max(account.ShareUpTo, 1); payments > most {
		a.report.Fail(StrayPayment, "transaction %v makes %d payments, and the policy allows %d", tx.TxID, payments, most)
	}
	if !sweep && payments == 0 {
		a.report.Internal++
	}
	a.report.Payments += uint64(payments)
	var buffer [64]byte
	a.record = codec.AppendInt(codec.AppendBool(append(a.record[:0], tx.TxID[:]...), sweep), noted)
	for _, out := range tx.Outputs[:noted] {
		a.record = codec.AppendBytes(a.record, appendPayment(buffer[:0], account.Treasury, out.Script, out.Amount))
		a.record = codec.AppendBool(a.record, sweep || change.Has(out.Script) || out.IsData())
	}
	a.spends.add(tx.TxID[:], a.record)
}
