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
	// Salvage says that the caller accounts for any spend from beyond the search, or has the operators do so. Otherwise its change widens that.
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
	cfg := commandConfig(t.Committee(), own, "-search") // an index never stops watching, so a search has its own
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
		found, err := s.coverDeposits(ctx, node, c, searched)
		wider, grown := s.beyond(len(s.Known)-atFirst), found.more
		if err == nil && grown {
			grown, err = s.mayGrow(searched, wider, allowed, found)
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

// mayGrow reports whether a search may widen. allowed is its size if it has found no coin.
func (s *Sought) mayGrow(searched, wider ledger.Extent, allowed uint64, found finds) (bool, error) {
	perCoin, moreTreasuries := uint64(mostGap), len(wider) > len(searched)
	if moreTreasuries { // one that has a coin may double, and adds two more
		perCoin += 3 * uint64(s.Least)
	}
	switch {
	case size(wider) <= allowed+found.coins*perCoin:
		return true, nil
	case s.CutShort != nil:
		s.CutShort(errCutShort)
	case found.change:
		return false, errors.New("the search has reached its bound, and the group has spent from an address beyond it, whose change would pass for a deposit; " +
			"give --addresses with the most that any treasury has, and if need be ask for all treasuries")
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

// finds are those of one pass of a search.
type finds struct {
	coins  uint64
	more   bool // some show addresses that were not known
	change bool // one of those is the change of a coin beyond the search
}

// coverDeposits widens what is known to every address that has had a deposit. It doubles
// a count that it raises, so that few passes are needed. Change from a coin beyond the search shows that its treasury has more.
func (s *Sought) coverDeposits(ctx context.Context, node *btc.Node, c *charter.Charter, searched ledger.Extent) (found finds, err error) {
	head, err := node.Settle(ctx)
	if err != nil {
		return found, err
	}
	var change map[bitcoin.Outpoint]bool
	if !s.Salvage {
		if change, err = changeOfUnsearched(ctx, node, c, head); err != nil {
			return found, err
		}
	}
	err = ledger.EachDeposit(ctx, node, head, func(d ledger.Deposit) {
		index := d.Place().Needs()
		isChange := d.Place().IsHome() && int(d.Treasury) < len(searched) && slices.ContainsFunc(d.Coins, func(c bitcoin.Coin) bool { return change[c.Outpoint] })
		if isChange {
			index = searched[d.Treasury]
		}
		if found.coins += uint64(len(d.Coins)); s.has(d.Treasury) && !s.Known.Covers(d.Treasury, index) {
			s.Known.Cover(d.Treasury, min(2*index, charter.MaxAddresses))
			found.more, found.change = true, found.change || isChange
		}
	})
	return found, err
}

// changeOfUnsearched returns where the change would be in each of the group's spends from addresses that are not searched.
// That is the last output, unless it is the only one of a payment, a sweep or a return.
func changeOfUnsearched(ctx context.Context, record ledger.History, c *charter.Charter, head uint64) (map[bitcoin.Outpoint]bool, error) {
	change := map[bitcoin.Outpoint]bool{}
	return change, record.Transactions(ctx, c.Wallet().Script(), 0, head, func(t ledger.Transaction) error {
		if !t.Unwatched {
			return nil
		}
		tx, err := bitcoin.ParseTx(t.Raw)
		if err == nil && (len(tx.Outputs) > 1 || tag.KindOf(tx) == tag.Unmarked) {
			change[bitcoin.Outpoint{TxID: tx.TxID, Index: uint32(len(tx.Outputs) - 1)}] = true
		}
		return err
	})
}
