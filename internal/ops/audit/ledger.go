package audit

import (
	"context"
	"fmt"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
)

// Account is the part of one treasury's history that the claims cover.
type Account struct {
	Treasury int
	Script   []byte
	// Since is the ledger's totals before the first claim was sent. It is zero
	// if the claims are all that the treasury has ever had.
	Since ledger.Totals
	// Opening is the position at which the group took the address over. Earlier spends are not its own.
	Opening uint64
	// ShareUpTo is the most payments that one transaction may make. Zero means one.
	ShareUpTo int
	// Successor is the script that a closed treasury's funds go to, if it has one.
	Successor []byte
	// Seen, if set, is shown each of the group's transactions.
	Seen func(*bitcoin.Tx)
	// Keep, if set, is given each transaction that is read.
	Keep func(ledger.Transaction) error
}

// ReadLedger adds the transactions that have spent an account's coins, checks
// that its money adds up, and returns the totals up to which it read.
//
// On a live treasury, claims must be read on both sides of this call: a claim
// read after it may be confirmed by a later transaction, and a transaction
// may pay a request that was made after the claims were read.
func (a *Audit) ReadLedger(ctx context.Context, record ledger.History, account Account) (ledger.Totals, error) {
	now, err := record.Totals(ctx, account.Script)
	if err != nil {
		return now, err
	}
	return now, a.ReadLedgerUpTo(ctx, record, account, now)
}

// ReadLedgerUpTo is ReadLedger for totals that the caller has read.
func (a *Audit) ReadLedgerUpTo(ctx context.Context, record ledger.History, account Account, now ledger.Totals) error {
	since, reader := account.Since, auditor{Audit: a}
	var before bitcoin.Amount // what left before the opening
	err := record.Transactions(ctx, account.Script, since.Head, now.Head, func(t ledger.Transaction) error {
		tx, err := bitcoin.ParseTx(t.Raw)
		if err != nil {
			return fmt.Errorf("transaction at position %d: %w", t.Position, err)
		}
		if account.Opening > 0 && t.Position <= account.Opening {
			before += t.Fee + paidOut(tx, account.Script)
		} else if reader.spend(account, tx, t.Fee); account.Seen != nil {
			account.Seen(tx)
		}
		if account.Keep != nil {
			return account.Keep(t)
		}
		return nil
	})
	if err != nil {
		return err
	}
	deposited := now.Minted - since.Minted + now.Received - since.Received
	paid, fees := before+reader.report.Paid+reader.report.Swept, reader.report.Fees
	if want := since.Unspent + deposited - paid - fees; want != now.Unspent {
		reader.report.Fail(MoneyMismatch, "treasury %d holds %d satoshis, not %d: it had %d, received %d, and paid %d with %d in fees",
			account.Treasury, now.Unspent, want, since.Unspent, deposited, paid, fees)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.report.Add(reader.report)
	return nil
}

func paidOut(tx *bitcoin.Tx, own []byte) (paid bitcoin.Amount) {
	for _, out := range tx.Outputs {
		if !out.Pays(own) {
			paid += out.Amount
		}
	}
	return paid
}

// spend notes a transaction's outputs, up to the last that leaves the treasury. The first is always
// among them, since a request may be for the treasury's own address.
func (a *auditor) spend(account Account, tx *bitcoin.Tx, fee bitcoin.Amount) {
	payments, noted := 0, min(1, len(tx.Outputs))
	sweep := account.Successor != nil && len(tx.Outputs) == 1 && tx.Outputs[0].Pays(account.Successor)
	for i, out := range tx.Outputs {
		if !sweep && !out.Pays(account.Script) && !out.IsData() {
			a.report.Paid += out.Amount
			payments, noted = payments+1, i+1
		}
	}
	if most := max(account.ShareUpTo, 1); payments > most {
		a.report.Fail(StrayPayment, "transaction %v makes %d payments, and the policy allows %d", tx.TxID, payments, most)
	}
	if sweep {
		a.report.Sweeps++
		a.report.Swept += tx.Outputs[0].Amount
	} else if payments == 0 {
		a.report.Internal++
	}
	a.report.Payments += uint64(payments)
	a.report.Transactions++
	a.report.Inputs += uint64(len(tx.Inputs))
	a.report.Fees += fee
	var buffer [64]byte
	a.record = codec.AppendInt(append(a.record[:0], tx.TxID[:]...), noted)
	for _, out := range tx.Outputs[:noted] {
		a.record = codec.AppendBytes(a.record, appendPayment(buffer[:0], account.Treasury, out.Script, out.Amount))
		a.record = codec.AppendBool(a.record, sweep || out.Pays(account.Script) || out.IsData())
	}
	a.spends.add(tx.TxID[:], a.record)
}
