package chain

import (
	"context"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc"
	"quorate/internal/chain/btc/rpc"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
)

const (
	// [Search] looks past the last address that it knows of in each treasury: by an equal share of searchBudget, within these bounds.
	leastGap, mostGap, searchBudget = 100, 10_000, 1_000_000
	// It looks at the first addresses of so many treasuries past the last that it knows of. They are numbered in order.
	treasuryGap = 20
)

// Sought says where a [Search] begins.
type Sought struct {
	Treasury uint32        // or [request.All]
	Known    ledger.Extent // the group has watched at least these
	Least    uint32        // addresses to look at in each treasury that is sought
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
	cfg := commandConfig(c, own, "-search") // an index never stops watching, so a search has its own
	s.Known = slices.Clone(s.Known)
	if s.Known.Cover(0, c.Policy.Addresses); s.Treasury != request.All {
		s.Known.Cover(s.Treasury, 0)
	}
	for atFirst := len(s.Known); ; {
		node, err := btc.Open(cfg) // anew for each extent, since only that corrects the spends from outside the last
		if err != nil {
			return nil, nil, err
		}
		searched := s.beyond(len(s.Known) - atFirst)
		node.Ordered(0, func(int) []ledger.Range { return searched.Ranges() })
		grown, err := s.coverDeposits(ctx, node)
		if err == nil && !grown {
			return node, searched, nil
		}
		if node.Close(); err != nil {
			return nil, nil, err
		}
	}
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
// a count that it raises, so that few passes are needed.
func (s *Sought) coverDeposits(ctx context.Context, l ledger.Ledger) (grown bool, err error) {
	head, err := l.Settle(ctx)
	if err != nil {
		return false, err
	}
	err = ledger.EachDeposit(ctx, l, head, func(d ledger.Deposit) {
		index := bitcoin.Place{Treasury: d.Treasury, Index: d.Index}.Needs()
		if s.has(d.Treasury) && !s.Known.Covers(d.Treasury, index) {
			s.Known.Cover(d.Treasury, min(2*index, charter.MaxAddresses))
			grown = true
		}
	})
	return grown, err
}
