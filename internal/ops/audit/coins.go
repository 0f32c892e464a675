package audit

import (
	"encoding/binary"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
)

// Coin is one at an address of a group, which the group has not spent.
type Coin struct {
	bitcoin.Coin
	At       bitcoin.Place
	Position uint64 // of the entry that brought it
	// From says whose coins its transaction spent. Any treasury of the group counts as [ledger.Itself].
	From      ledger.Origin
	Change    bool // it is no deposit
	Abandoned bool // others have spent it from a closed wallet
}

// Coins works out a group's coins from the ledger alone. Give it the entries of the feed up to some position, and have
// [Audit.ReadGroup] read the transactions up to the same one. It is for one goroutine.
type Coins struct {
	// Abandoned has what others have spent from each treasury's closed wallets.
	Abandoned map[uint32]bitcoin.Amount

	records *spill // parted by txid
	record  []byte
}

// What a record says of its outpoint.
const (
	coinDeposited byte = iota
	coinIsChange
	coinSpent
	coinAbandoned
	txIsOwn // the index means nothing
)

// NewCoins keeps temporary files as [New] does. They take about 130 bytes for each transaction. The caller must Close it.
func NewCoins(dir string) *Coins {
	return &Coins{Abandoned: map[uint32]bitcoin.Amount{}, records: newSpill(dir)}
}

// Close frees the temporary files.
func (c *Coins) Close() { c.records.close() }

// AddEntry takes an entry's deposits, and notes which transactions are the group's.
func (c *Coins) AddEntry(e *ledger.Entry) {
	for _, id := range e.Spends {
		c.note(txIsOwn, bitcoin.Outpoint{TxID: id})
	}
	for _, d := range e.Deposits {
		for _, coin := range d.Coins {
			c.note(coinDeposited, coin.Outpoint, uint64(coin.Amount), uint64(d.Treasury), uint64(d.Index), e.Position, uint64(d.From))
		}
	}
}

// addSpend takes one of the group's own transactions, with the homes that take its change.
func (c *Coins) addSpend(t *ledger.Transaction, tx *bitcoin.Tx, change ledger.Homes) {
	for _, in := range tx.Inputs {
		c.note(coinSpent, in.Outpoint)
	}
	for i, out := range tx.Outputs {
		if wallet := change.Wallet(out.Script); wallet >= 0 {
			home := bitcoin.Place{Treasury: t.Treasury}.In(wallet)
			c.note(coinIsChange, bitcoin.Outpoint{TxID: tx.TxID, Index: uint32(i)},
				uint64(out.Amount), uint64(home.Treasury), uint64(home.Index), t.Position, uint64(ledger.Itself))
		}
	}
}

func (c *Coins) addAbandoned(t *ledger.Transaction, tx *bitcoin.Tx) {
	for _, in := range tx.Inputs {
		c.note(coinAbandoned, in.Outpoint)
	}
	for _, in := range t.Abandoned {
		c.Abandoned[in.Treasury] += in.Amount
	}
}

func (c *Coins) note(what byte, at bitcoin.Outpoint, numbers ...uint64) {
	c.record = appendOutpoint(append(c.record[:0], what), at)
	for _, n := range numbers {
		c.record = binary.AppendUvarint(c.record, n)
	}
	c.records.add(at.TxID[:], c.record)
}

// Each passes on the coins, in no order. It can be called only once.
func (c *Coins) Each(each func(Coin)) error {
	var buffer []byte
	var made []Coin
	gone, own := map[bitcoin.Outpoint]byte{}, map[bitcoin.TxID]bool{}
	for part := range parts {
		made = made[:0]
		clear(gone)
		clear(own)
		err := c.records.each(part, &buffer, func(r *codec.Reader) {
			switch what, at := r.Byte(), readOutpoint(r); what {
			case txIsOwn:
				own[at.TxID] = true
			case coinSpent, coinAbandoned:
				gone[at] = what
			default:
				made = append(made, readCoin(r, at, what == coinIsChange))
			}
		})
		if err != nil {
			return err
		}
		for _, coin := range made {
			how := gone[coin.Outpoint]
			if how == coinSpent {
				continue
			}
			if own[coin.TxID] {
				coin.From = ledger.Itself
			}
			coin.Abandoned = how == coinAbandoned
			each(coin)
		}
	}
	return nil
}

func readCoin(r *codec.Reader, at bitcoin.Outpoint, change bool) Coin {
	return Coin{
		Coin: bitcoin.Coin{Outpoint: at, Amount: bitcoin.Amount(r.Uvarint())},
		At:   bitcoin.Place{Treasury: uint32(r.Uvarint()), Index: uint32(r.Uvarint())}, Position: r.Uvarint(), From: ledger.Origin(r.Uvarint()), Change: change,
	}
}
