package treasury

import (
	"math"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
)

// Each deposit that was ever frozen has a page, under its number in its treasury, and screened_index.go finds it by its coin.
// It is kept for ever. screening.go has what happens to them.

// Fate is what has become of a screened deposit. The values are stored.
type Fate byte

// A deposit begins as Frozen. It goes back there only if its return can't be made.
const (
	Frozen    Fate = iota
	Releasing      // an approver has released it, and the group has yet to date that
	Released       // it is in the pool, and has its event
	Returning      // the operators have voted to send it back
	Returned       // the ledger has confirmed that
)

func (f Fate) String() string {
	return [...]string{"frozen", "releasing", "released", "returning", "returned"}[f]
}

// Screened is a deposit that was frozen when the ledger confirmed it.
type Screened struct {
	Deposit
	Number     uint64 // from 1, in its treasury
	Fate       Fate
	ReleasedBy string
	ReturnTo   []byte
	ReturnTxID bitcoin.TxID // once that is committed

	template uint64 // of its return, plus one
}

func (a *account) getScreened(number uint64) (s Screened) {
	s.Number, s.Treasury = number, a.number
	screenedPages.read(a.records.store, a.number, number, func(r *codec.Reader) {
		r.Fill(s.TxID[:])
		s.Index, s.Address, s.Amount = uint32(r.Int(math.MaxUint32)), uint32(r.Int(math.MaxUint32)), bitcoin.ReadSum(r)
		s.From, s.ConfirmedAt, s.Fate = ledger.Origin(r.Int(int(ledger.Predecessor))), readTime(r), Fate(r.Int(int(Returned)))
		s.ReleasedBy, s.template = string(r.Bytes(request.MaxReason)), r.Uvarint()
		s.ReturnTo = append([]byte(nil), r.Bytes(bitcoin.MaxScript)...)
		if s.Fate == Returned {
			r.Fill(s.ReturnTxID[:])
		}
	})
	return s
}

func (a *account) setScreened(s *Screened) {
	page := appendNumbers(append([]byte(nil), s.TxID[:]...), uint64(s.Index), uint64(s.Address), uint64(s.Amount))
	page = appendNumbers(page, uint64(s.From), uint64(s.ConfirmedAt), uint64(s.Fate))
	page = codec.AppendBytes(appendNumbers(codec.AppendBytes(page, s.ReleasedBy), s.template), s.ReturnTo)
	if s.Fate == Returned {
		page = append(page, s.ReturnTxID[:]...)
	}
	a.records.store.Set(screenedPages.newKey(a.agreed, a.number, s.Number), page)
}

// addScreened stores the deposit that has just raised the count.
func (a *account) addScreened(s *Screened) {
	a.indexNewest(s.Outpoint)
	a.setScreened(s)
}

// shown adds the txid of a return that is under way, once a quorum has voted for it.
func (a *account) shown(s Screened) Screened {
	if s.Fate == Returning && s.template != 0 && s.template <= a.agreed.committed().Templates {
		s.ReturnTxID = a.flights.get(s.template - 1).txid
	}
	return s
}

// FindScreened returns the screened deposit with a coin, or nothing.
func (a Account) FindScreened(coin bitcoin.Outpoint) (found []Screened, err error) {
	defer paged.Catch(&err)
	if s, ok := a.findScreened(coin); ok {
		found = append(found, a.shown(s))
	}
	return found, nil
}

// denseRows is [scatteredRows] for pages that lie together on the disk.
const denseRows = 1000

// Screened returns the screened deposits whose numbers are above one and up to another, oldest first. A call does
// bounded work, so it may return fewer.
func (a Account) Screened(after, until uint64) (page []Screened, err error) {
	defer paged.Catch(&err)
	most := scatteredRows
	if a.agreed.has(denseKeys) {
		most = denseRows
	}
	for last := min(until, a.screening.count); after < last && len(page) < most; after++ {
		page = append(page, a.shown(a.getScreened(after+1)))
	}
	return page, nil
}

// A freezing's event has its treasury above this many bits, and its number below.
const screenedBits = 32

// appendFreezing is [Account.appendDeposit] for the event of a deposit that was frozen.
func (a Account) appendFreezing(rows []Row, event uint64, p Period, cursor uint64) (_ []Row, skipped shift) {
	if event>>screenedBits != uint64(a.number) {
		return rows, shift{}
	}
	d := a.getScreened(event & (1<<screenedBits - 1)).Deposit
	if p.beginsAfter(cursor, d.ConfirmedAt) {
		return rows, shift{frozen: d.Amount}
	}
	return append(rows, Row{Kind: "frozen", ConfirmedAt: d.ConfirmedAt, TxID: d.TxID, Vout: d.Index, Amount: d.Amount, FrozenChange: d.Amount}), shift{}
}

var screeningSumsKey = paged.Key{Space: spaceRoster, Part: partScreeningSums}

// saveScreening writes nothing until a deposit has been frozen, which takes [depositsScreened].
func (s *sums) saveScreening(store *paged.Store) {
	if s.screened > 0 {
		store.Set(screeningSumsKey, appendNumbers(nil, s.screened, s.frozen))
	}
}

func (s *sums) loadScreening(store *paged.Store) {
	store.ReadIfAny(screeningSumsKey, func(r *codec.Reader) { s.screened, s.frozen = r.Uvarint(), r.Uvarint() })
}
