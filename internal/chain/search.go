package chain

import (
	"context"
	"errors"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc"
	"quorate/internal/chain/btc/rpc"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/tag"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
)

const (
	// [Search] looks past the last address that it knows of in each treasury: by an equal share of searchBudget, within these bounds.
	leastGap, mostGap, searchBudget = 100, 10_000, 1_000_000
	// It looks at the first addresses of so many treasuries past the last that it knows of. They are numbered in order.
	treasuryGap = 20
	// It grows by at most mostGrowth addresses, and by mostGap for each coin that it finds. Whoever has the charter can pay
	// any index, and could otherwise double the search with each coin of dust.
	mostGrowth = 1_000_000
)

var errCutShort = errors.New("the search has reached its bound, though it found coins near its end; give --addresses with the most that any treasury has")

// Sought says where a [Search] begins.
type Sought struct {
	Treasury uint32        // or [request.All]
	Known    ledger.Extent // the group has watched at least these
	Least    uint32        // addresses to look at in each treasury that is sought
	// Salvage says that the caller has the operators account for any spend from beyond the search. Otherwise its change widens that.
	Salvage bool
	// CutShort, if set, is told that the search ends at its bound on growth. Otherwise that is an error, unless Least covers the rest.
	CutShort func(error)
}

// Search is [ForCommand] for a group that can't be asked what it watches, or is being checked. The simulated ledger remembers that.
// Bitcoin doesn't, so there the extent grows from the known one, as a wallet's does, until its last addresses and
// treasuries have had no coin. Search also returns all that it looked at, or nil if the node knows it.
func Search(ctx context.Context, t *directory.Treasury, own rpc.Endpoint, s Sought) (ledger.Node, ledger.Extent, error) {
	c := t.Charter
	if !c.OnBitcoin() || c.Deriver() == nil {
		node, err := ForCommand(t, own)
		return node, nil, err
	}
	node, searched, err := s.search(ctx, c, own)
	if err != nil {
		return nil, nil, err
	}
	return node, searched, nil
}

func (s *Sought) search(ctx context.Context, c *charter.Charter, own rpc.Endpoint) (*btc.Node, ledger.Extent, error) {
	cfg := commandConfig(c, own, "-search") // an index never stops watching, so a search has its own
	s.Known = slices.Clone(s.Known)
	if s.Known.Cover(0, c.Policy.Addresses); s.Treasury != request.All {
		s.Known.Cover(s.Treasury, 0)
	}
	searched := s.beyond(0)
	for atFirst, allowed := len(s.Known), size(searched)+mostGrowth; ; {
		node, err := btc.Open(cfg) // anew for each extent, since only that corrects the spends from outside the last
		if err != nil {
			return nil, nil, err
		}
		node.Ordered(0, func(int) []ledger.Range { return searched.Ranges() })
		coins, grown, err := s.coverDeposits(ctx, node, c, searched)
		wider := s.beyond(len(s.Known) - atFirst)
		if err == nil && grown {
			grown, err = s.mayGrow(searched, wider, allowed, coins)
		}
		if err == nil && !grown {
			return node, searched, nil
		}
		if node.Close(); err != nil {
			return nil, nil, err
		}
		searched = wider
	}
}

// mayGrow reports whether a search that has found so many coins may widen. allowed is its size with none.
func (s *Sought) mayGrow(searched, wider ledger.Extent, allowed, coins uint64) (bool, error) {
	perCoin, moreTreasuries := uint64(mostGap), len(wider) > len(searched)
	if moreTreasuries { // one that has a coin may double, and adds two more
		perCoin += 3 * uint64(s.Least)
	}
	switch {
	case size(wider) <= allowed+coins*perCoin:
		return true, nil
	case s.CutShort != nil:
		s.CutShort(errCutShort)
	case s.Least == 0:
		return false, errCutShort
	case moreTreasuries:
		return false, errors.New("the search has reached its bound, though more treasuries may follow; give fewer --addresses, or name one treasury at a time")
	}
	return false, nil
}

func size(e ledger.Extent) (addresses uint64) {
	for _, count := range e {
		addresses += uint64(count)
	}
	return addresses
}

func (s *Sought) has(treasury uint32) bool {
	return s.Treasury == treasury || s.Treasury == request.All
}

// beyond adds the gaps to what is known. It adds as many treasuries again as were found, so that few passes are needed.
func (s *Sought) beyond(found int) ledger.Extent {
	wider, gap := slices.Clone(s.Known), uint32(mostGap)
	if s.Treasury == request.All {
		gap = uint32(min(max(searchBudget/len(wider), leastGap), mostGap))
		wider = append(wider, slices.Repeat([]uint32{max(leastGap, s.Least)}, min(treasuryGap+found, charter.MaxTreasuries-len(wider)))...)
	}
	for n, addresses := range s.Known {
		if s.has(uint32(n)) {
			wider[n] = max(addresses+gap, s.Least)
		}
	}
	for n := range wider {
		wider[n] = min(wider[n], charter.MaxAddresses)
	}
	return wider
}

// coverDeposits widens what is known to every address that has had a deposit, and reports whether it lacked any. It doubles
// a count that it raises, so that few passes are needed. Change from a coin beyond the search shows that its treasury has more.
func (s *Sought) coverDeposits(ctx context.Context, node *btc.Node, c *charter.Charter, searched ledger.Extent) (coins uint64, grown bool, err error) {
	head, err := node.Settle(ctx)
	if err != nil {
		return 0, false, err
	}
	var change map[bitcoin.Outpoint]bool
	if !s.Salvage {
		if change, err = changeOfUnsearched(ctx, node, c, head); err != nil {
			return 0, false, err
		}
	}
	err = ledger.EachDeposit(ctx, node, head, func(d ledger.Deposit) {
		index := bitcoin.Place{Treasury: d.Treasury, Index: d.Index}.Needs()
		if d.Index == 0 && int(d.Treasury) < len(searched) && slices.ContainsFunc(d.Coins, func(c bitcoin.Coin) bool { return change[c.Outpoint] }) {
			index = searched[d.Treasury]
		}
		if coins += uint64(len(d.Coins)); s.has(d.Treasury) && !s.Known.Covers(d.Treasury, index) {
			s.Known.Cover(d.Treasury, min(2*index, charter.MaxAddresses))
			grown = true
		}
	})
	return coins, grown, err
}

// changeOfUnsearched returns where the change would be in each of the group's spends from addresses that are not searched.
// That is the last output, unless it is the only one of a payment or a sweep.
func changeOfUnsearched(ctx context.Context, record ledger.History, c *charter.Charter, head uint64) (map[bitcoin.Outpoint]bool, error) {
	change := map[bitcoin.Outpoint]bool{}
	return change, record.Transactions(ctx, c.Wallet().Script(), 0, head, func(t ledger.Transaction) error {
		if !t.Unwatched {
			return nil
		}
		tx, err := bitcoin.ParseTx(t.Raw)
		if err == nil && (len(tx.Outputs) > 1 || !tag.IsOn(tx) && ledger.HopsOf(tx.Sequence(0)) == 0) {
			change[bitcoin.Outpoint{TxID: tx.TxID, Index: uint32(len(tx.Outputs) - 1)}] = true
		}
		return err
	})
}
