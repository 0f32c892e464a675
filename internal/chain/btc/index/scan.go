package index

import (
	"bytes"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/invariant"
	"quorate/internal/core/ledger"
)

// maturesAfter blocks on top of its own, a coinbase's outputs may be spent in the next.
const maturesAfter = 99

// scan takes the next block. Its last entry has the block's own hash, so that an operator can look that up.
// The wallets below open are closed in it.
func (s *step) scan(block *wire.MsgBlock, open int) {
	invariant.Assert(s.Block == [32]byte{} || block.Header.PrevBlock == s.Block, "blocks are scanned in a chain")
	s.Height, s.Block = s.Height+1, block.BlockHash()
	s.set(blockKey(s.Height), s.Block[:])
	var err error
	s.addresses, err = s.batch.NewIter(&pebble.IterOptions{LowerBound: []byte{spaceScript}, UseL6Filters: true})
	if s.note(err); err != nil {
		return
	}
	defer func() { s.note(s.addresses.Close()) }()

	coinbase, mature := block.Transactions[0], new(wire.MsgTx)
	if slices.ContainsFunc(coinbase.TxOut, mayBeOurs) {
		s.set(coinbaseKey(s.Height+maturesAfter), Serialize(coinbase))
	}
	if s.take(coinbaseKey(s.Height), func(r *codec.Reader) { s.note(mature.Deserialize(bytes.NewReader(r.Take(r.Len())))) }) {
		s.receive(mature, stranger)
	}
	for _, tx := range block.Transactions[1:] {
		switch spent, coins := s.spend(tx); {
		case spent.Abandoned(open):
			s.recordAbandoned(tx, spent, coins)
			s.receive(tx, stranger)
		case spent.Amount > 0:
			s.record(tx, spent, coins)
			s.receive(tx, treasuryAsPayer(spent.Treasury))
		case s.ancestors != nil && slices.ContainsFunc(tx.TxIn, s.unlocksPredecessor):
			s.receive(tx, predecessor)
		default:
			s.receive(tx, stranger)
		}
	}
	printed := s.Block
	slices.Reverse(printed[:])
	s.endEntry(printed)
}

// find doesn't use Get, which skips the filters of the lowest level, and so reads from a file for each stranger's script.
func (s *step) find(start scriptStart) (w watched, found bool) {
	w.script.start, found = start, s.addresses.SeekPrefixGE(scriptKey(start))
	if s.note(s.addresses.Error()); found {
		s.note(decode(s.addresses.Value(), w.read))
	}
	return w, found
}

// changeOf is for a transaction whose coins came from a payer.
func (s *step) changeOf(tx *wire.MsgTx, from payer) (change ledger.Change, spend bool) {
	if from < firstTreasury {
		return change, false
	}
	var last watched
	var watched bool
	if script := tx.TxOut[len(tx.TxOut)-1].PkScript; bitcoin.IsP2WSH(script) {
		last, watched = s.find(hashIn(script).start)
		watched = watched && last.script == hashIn(script) && s.watches(last)
	}
	return ledger.ChangeOf(uint32(from-firstTreasury), last.owner.place(), watched), true
}

func mayBeOurs(out *wire.TxOut) bool { return out.Value > 0 && bitcoin.IsP2WSH(out.PkScript) }

// Spent sums up a transaction's inputs that are the group's coins.
type Spent struct {
	Amount   bitcoin.Amount // zero if there are none
	Treasury uint32         // of the first that is watched, which the transaction then belongs to
	Mixed    bool           // another is another treasury's

	unwatched bitcoin.Amount // a part of Amount: see [ledger.Transaction]
	newest    int            // of their wallets
}

// Abandoned reports whether there are some, and all lie in the wallets below a number: see [ledger.Transaction].
func (s Spent) Abandoned(open int) bool { return s.Amount > 0 && s.newest < open }

// Add takes the next input.
func (s *Spent) Add(c Coin) {
	if s.Amount == 0 || s.Treasury == ledger.NoTreasury {
		s.Treasury = c.Treasury
	}
	s.Amount, s.newest = s.Amount+c.Amount, max(s.newest, c.place().Wallet())
	if c.Treasury == ledger.NoTreasury {
		s.unwatched += c.Amount
	} else if c.Treasury != s.Treasury {
		s.Mixed = true
	}
}

// Transaction describes the spend. Only one that was made elsewhere has strangers' inputs too, which add nothing to its fee.
func (s Spent) Transaction(tx *wire.MsgTx) ledger.Transaction {
	return ledger.Transaction{Fee: max(s.Amount-paid(tx), 0), Treasury: s.Treasury, Mixed: s.Mixed, Unwatched: s.unwatched > 0, Raw: Serialize(tx)}
}

// spend removes a transaction's inputs, and returns the watched ones too. It goes by outpoints, since anybody can imitate a witness.
func (s *step) spend(tx *wire.MsgTx) (spent Spent, watched []ledger.Input) {
	spender := Spender{Tx: tx}
	for i, in := range tx.TxIn {
		c, kind, err := s.lookUp(s.batch, &spender, i)
		if s.note(err); kind == watchedCoin {
			s.delete(coinKey(c.Outpoint))
			s.book(c.Treasury, func(a *account) { a.Unspent, a.Coins = a.Unspent-c.Amount, a.Coins-1 })
			watched = append(watched, ledger.Input{Treasury: c.Treasury, Amount: c.Amount})
		} else if kind != unknown {
			s.delete(unclaimedKey(scriptIn(in).start, c.Outpoint))
		}
		if kind == unwatchedCoin {
			s.unwatched = true
			s.set(unwatchedKey(scriptIn(in)), nil)
		}
		if kind >= unwatchedCoin {
			spent.Add(c)
		}
	}
	return spent, watched
}

// record enters a spend in the feed and the history. All its outputs count as paid, until receive finds the change.
// What unwatched coins and strangers' inputs add to them counts as received.
func (s *step) record(tx *wire.MsgTx, spent Spent, watched []ledger.Input) {
	for _, in := range watched {
		if in.Treasury != spent.Treasury { // so that each one's books still add up
			s.book(in.Treasury, func(a *account) { a.Paid += in.Amount })
			s.book(spent.Treasury, func(a *account) { a.Received += in.Amount })
		}
	}
	id, t, out := bitcoin.TxID(tx.TxHash()), spent.Transaction(tx), paid(tx)
	s.file(id, t)
	s.spends = append(s.spends, id)
	s.book(spent.Treasury, func(a *account) {
		a.Spends, a.Fees, a.Paid, a.Received = a.Spends+1, a.Fees+t.Fee, a.Paid+out, a.Received+spent.unwatched+max(out-spent.Amount, 0)
	})
}

// recordAbandoned enters a spend of closed wallets in the history alone, if it takes anything from the books.
func (s *step) recordAbandoned(tx *wire.MsgTx, spent Spent, watched []ledger.Input) {
	if watched == nil {
		return
	}
	for _, in := range watched {
		s.book(in.Treasury, func(a *account) { a.Paid += in.Amount })
	}
	t := spent.Transaction(tx)
	t.Mixed, t.Unwatched, t.Abandoned = false, false, watched
	s.file(bitcoin.TxID(tx.TxHash()), t)
	s.unlisted++
	s.book(spent.Treasury, func(a *account) { a.Spends++ })
}

// file stores a spend as the next event of the entry that is being filled.
func (s *step) file(id bitcoin.TxID, t ledger.Transaction) {
	t.Position = s.room()
	place := len(s.spends) + s.unlisted + 1
	s.set(spendKey(t.Position, place), encodeSpend(t))
	s.set(txidKey(id), numbers(t.Position, uint64(place)))
}

// receive takes a transaction's outputs.
func (s *step) receive(tx *wire.MsgTx, from payer) {
	if !slices.ContainsFunc(tx.TxOut, mayBeOurs) {
		return
	}
	id, position := bitcoin.TxID(tx.TxHash()), s.Position+1
	change, spend := s.changeOf(tx, from)
	for i, out := range tx.TxOut {
		if !mayBeOurs(out) {
			continue
		}
		c := Coin{Outpoint: bitcoin.Outpoint{TxID: id, Index: uint32(i)}, Amount: bitcoin.Amount(out.Value), payer: from}
		c.hops = ledger.HopsOf(tx.TxIn[0].Sequence)
		script := hashIn(out.PkScript)
		switch w, found := s.find(script.start); {
		case !found || !s.watches(w) || !w.takes(script, &c):
			s.set(unclaimedKey(script.start, c.Outpoint), append(c.appendValue(nil), script.rest[:]...))
			if found && w.draft == s.draft.draft {
				s.set(earlyKey(script.start, c.Outpoint), nil)
			}
		case !spend || !change.Has(c.place()):
			s.deposit(c)
		case !c.lookalike:
			s.keep(c, position)
			s.book(c.Treasury, func(a *account) { a.Paid -= c.Amount })
		}
	}
}

// OutpointOf returns what an input spends.
func OutpointOf(in *wire.TxIn) bitcoin.Outpoint {
	return bitcoin.Outpoint{TxID: bitcoin.TxID(in.PreviousOutPoint.Hash), Index: in.PreviousOutPoint.Index}
}

func paid(tx *wire.MsgTx) (sum bitcoin.Amount) {
	for _, out := range tx.TxOut {
		sum += bitcoin.Amount(out.Value)
	}
	return sum
}

// Serialize returns a transaction's wire format.
func Serialize(tx *wire.MsgTx) []byte {
	raw := bytes.NewBuffer(make([]byte, 0, tx.SerializeSize()))
	_ = tx.Serialize(raw) // a buffer takes every write
	return raw.Bytes()
}
