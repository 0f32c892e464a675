package chain

import (
	"context"
	"fmt"
	"maps"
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
	// exploredAddresses is how far [Explore] looks past a treasury's last deposit. Among all of a group's treasuries, the
	// further ones get exploredOfEach, since there may be thousands.
	exploredAddresses, exploredOfEach = 10_000, 100
	// exploredTreasuries is how far it looks past the last treasury with a deposit.
	exploredTreasuries = 20
)

// Explored is the last address that [Explore] looked at, by treasury.
type Explored map[uint32]uint32

func (e Explored) String() string {
	if len(e) > 1 {
		return fmt.Sprintf("treasuries 0 to %d, each at least up to address %d", len(e)-1, slices.Min(slices.Collect(maps.Values(e))))
	}
	only := slices.Collect(maps.Keys(e))[0]
	return fmt.Sprintf("treasury %d up to address %d", only, e[only])
}

// Explore is [ForCommand] for a command that checks the signers, and so doesn't ask them what votes have added. On Bitcoin the
// node watches a treasury, or [request.All], up to at least so many addresses, and on while those have deposits.
// Explored is nil if the node knows all addresses.
func Explore(ctx context.Context, t *directory.Treasury, own rpc.Endpoint, treasury, addresses uint32) (ledger.Node, Explored, error) {
	if !t.Charter.OnBitcoin() || t.Charter.Deriver() == nil {
		node, err := ForCommand(t, own)
		return node, nil, err
	}
	cfg := commandConfig(t.Charter, own, "-explored") // an audit's index must not count addresses that the group doesn't
	node, err := btc.Open(cfg)
	if err != nil {
		return nil, nil, err
	}
	x := exploration{asked: treasury, least: addresses, Explored: Explored{}}
	if x.pass(0, (t.Charter.Policy.Addresses+1)/2); treasury != request.All { // doubled, that is the charter's range
		x.pass(treasury, 0)
	}
	if err := x.run(ctx, node); err != nil {
		node.Close()
		return nil, nil, err
	}
	return node, x.Explored, nil
}

type exploration struct {
	Explored
	asked, least uint32         // see [Explore]
	fresh        []ledger.Range // that the node has yet to watch
}

func (x *exploration) run(ctx context.Context, node *btc.Node) error {
	for len(x.fresh) > 0 {
		node.Ordered(0, func(int) []ledger.Range { return x.fresh })
		x.fresh = nil
		head, err := node.Settle(ctx)
		if err == nil {
			err = ledger.EachDeposit(ctx, node, head, func(d ledger.Deposit) {
				x.pass(d.Treasury, bitcoin.Place{Treasury: d.Treasury, Index: d.Index}.Needs())
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// pass leaves the gaps after an address that is in use. What must grow is doubled, since each round may scan the chain again.
func (x *exploration) pass(treasury, index uint32) {
	if x.asked != treasury && x.asked != request.All {
		return
	}
	x.widen(treasury, index)
	if next := uint32(len(x.Explored)); x.asked == request.All && next <= treasury+exploredTreasuries {
		for ; next <= min(2*treasury+exploredTreasuries, charter.MaxTreasuries-1); next++ {
			x.widen(next, 0)
		}
	}
}

func (x *exploration) widen(treasury, index uint32) {
	gap := uint64(exploredAddresses)
	if x.asked == request.All && treasury > 0 {
		gap = exploredOfEach
	}
	beyond := func(index uint64) uint32 { return uint32(min(max(index+gap, uint64(x.least)), charter.MaxAddresses)) }
	if x.Explored[treasury] < beyond(uint64(index)) {
		x.Explored[treasury] = beyond(2 * uint64(index))
		x.fresh = append(x.fresh, ledger.Range{Treasury: treasury, Addresses: x.Explored[treasury]})
	}
}
