package succession

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
)

// A signed payment names its coins, so a deposit that came after a signer ended can pay nothing that the signer
// agreed to. Each check therefore lists the deposits that were unspent by then. Those, and the outputs of the group's
// own transactions, are all the coins with which an unpaid id can still be paid, unless their wallet is closed.
//
// A position would be shorter than the list. But on Bitcoin a deposit's position depends on when its address was searched.

// maxFunding keeps a statement under 16 MiB.
const maxFunding = 1 << 20

// Funding is a set of transactions, by the start of their ids. One that is mistaken for another only counts as earlier.
type Funding map[uint64]bool

func shortID(id bitcoin.TxID) uint64 { return binary.BigEndian.Uint64(id[:]) }

// append writes a set that is too large as nil.
func (f Funding) append(dst []byte) []byte {
	listed := f != nil && len(f) <= maxFunding
	if dst = codec.AppendBool(dst, listed); listed {
		dst = codec.AppendInt(dst, len(f))
		for _, id := range slices.Sorted(maps.Keys(f)) {
			dst = binary.AppendUvarint(dst, id)
		}
	}
	return dst
}

func readFunding(r *codec.Reader) Funding {
	if !r.Bool() {
		return nil
	}
	f := Funding{}
	for range r.Count(maxFunding, 1) {
		f[r.Uvarint()] = true
	}
	return f
}

// OldLedger is the [ledger.Node] of a salvaged group.
type OldLedger interface {
	ledger.History
	Watch(scripts ...[]byte) ledger.Ledger
}

// Holdings is what a group's addresses have at one position of the ledger.
type Holdings struct {
	books    []ledger.Totals
	deposits map[bitcoin.Outpoint]heldCoin // the unspent ones that none of the group's transactions made
	closed   map[bitcoin.Outpoint]heldCoin // the unspent coins of closed wallets that one did make
}

type heldCoin struct {
	treasury uint32
	amount   bitcoin.Amount
	closed   bool // no template spends from its wallet
}

// ReadHoldings reads the whole history behind the books of [ReadBooks]. All deposits are in memory meanwhile.
// last is the group's committee. If that is nil, no wallet counts as closed.
func ReadHoldings(ctx context.Context, old OldLedger, script []byte, books []ledger.Totals, last *charter.Committee) (Holdings, error) {
	h, open := Holdings{books, map[bitcoin.Outpoint]heldCoin{}, map[bitcoin.Outpoint]heldCoin{}}, 0
	var homes []ledger.Homes
	if last != nil && last.Open() > 0 {
		open, homes = last.Open(), ledger.HomesOf(last.Wallet(), 0, uint32(len(books)))
	}
	err := ledger.EachDeposit(ctx, old.Watch(script), books[0].Head, func(d ledger.Deposit) {
		for _, c := range d.Coins {
			h.deposits[c.Outpoint] = heldCoin{d.Treasury, c.Amount, d.Place().Wallet() < open}
		}
	})
	if err != nil || len(h.deposits) == 0 {
		return h, err
	}
	return h, old.Transactions(ctx, script, 0, books[0].Head, func(t ledger.Transaction) error {
		tx, err := bitcoin.ParseTx(t.Raw)
		if err != nil {
			return err
		}
		for _, in := range tx.Inputs {
			delete(h.deposits, in.Outpoint)
			delete(h.closed, in.Outpoint)
		}
		for i := 0; i < len(tx.Outputs) && t.Abandoned == nil; i++ {
			at := bitcoin.Outpoint{TxID: tx.TxID, Index: uint32(i)}
			if h.deposits[at].closed {
				h.closed[at] = h.deposits[at]
			}
			delete(h.deposits, at)
		}
		for _, c := range ChangeOf(t, tx, homes) {
			if c.Wallet() < open {
				h.closed[c.Outpoint] = heldCoin{t.Treasury, c.Amount, true}
			}
		}
		return nil
	})
}

// ChangeOf returns the coins that a transaction leaves at its treasury's homes, given those of the first treasuries.
func ChangeOf(t ledger.Transaction, tx *bitcoin.Tx, homes []ledger.Homes) (change []bitcoin.Coin) {
	if int(t.Treasury) >= len(homes) || t.Abandoned != nil { // all its outputs are deposits, as with [ledger.NoTreasury]
		return nil
	}
	own := homes[t.Treasury].Change(tx.Outputs)
	for i, out := range tx.Outputs {
		if wallet := own.Wallet(out.Script); wallet >= 0 {
			at := bitcoin.Outpoint{TxID: tx.TxID, Index: uint32(i)}
			change = append(change, bitcoin.Coin{Outpoint: at, Address: bitcoin.Place{}.In(wallet).Index, Amount: out.Amount})
		}
	}
	return change
}

// NoteFunding sets [Statement.Funding] from the present holdings, and the deposits that a reorganisation has undone.
// A closed wallet's deposits count as later ones.
func (s *Statement) NoteFunding(h Holdings, undone []bitcoin.TxID) {
	s.Funding = Funding{}
	for at, d := range h.deposits {
		if !d.closed && int(d.treasury) < len(s.Treasuries) && s.Treasuries[d.treasury].Unpaid > 0 {
			s.Funding[shortID(at.TxID)] = true
		}
	}
	for _, id := range undone {
		s.Funding[shortID(id)] = true
	}
}

// KeepFunding takes that of a file, if it is the same member's earlier check of the handover. Its signer ended then.
func (s *Statement) KeepFunding(file []byte, own *keys.Signer) {
	earlier, _, err := readStatement(file)
	same := err == nil && earlier.isBy(own) && earlier.Digest == s.Digest
	if same && earlier.Funding != nil && (earlier.Original || !s.Original) {
		s.Funding = earlier.Funding
	}
}

func (s *Statement) isBy(own *keys.Signer) bool {
	return s.identity.Equal(own.Identity.Public()) || s.identity == nil && s.key == own.Wallet.Public()
}

// Unspent is what a salvaged group's treasury has left, with which a signed payment of an unpaid id may yet be mined.
type Unspent struct {
	Treasury int
	Amount   bitcoin.Amount
}

func (u Unspent) Error() string {
	return fmt.Sprintf("in treasury %d, the predecessor's address still has %d satoshis from before the checks; move the funds first, "+
		"and if they are too small to move, pay that treasury more", u.Treasury, u.Amount)
}

// CheckSpent returns an [Unspent] while a treasury has enough coins from before the statement to pay one of its unpaid ids. A deposit
// counts for what it leaves after the least fee of its input, since no move takes one that leaves nothing.
func (s *Statement) CheckSpent(h Holdings) error {
	unusable, fees := map[uint32]bitcoin.Amount{}, map[uint32]bitcoin.Amount{}
	for _, c := range h.closed {
		unusable[c.treasury] += c.amount
	}
	for at, d := range h.deposits {
		if d.closed || s.Funding != nil && !s.Funding[shortID(at.TxID)] {
			unusable[d.treasury] += d.amount
		} else {
			fees[d.treasury] += min(d.amount, s.InputFee)
		}
	}
	for n, t := range s.Treasuries[:min(len(s.Treasuries), len(h.books))] {
		if left := h.books[n].Unspent - unusable[uint32(n)]; t.Unpaid > 0 && left-fees[uint32(n)] >= t.Unpaid {
			return Unspent{Treasury: n, Amount: left}
		}
	}
	return nil
}
