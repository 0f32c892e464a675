package host

import (
	"bytes"
	"context"

	"quorate/internal/base/invariant"
	"quorate/internal/core/ledger"
	"quorate/internal/server/config"
)

// holderMarks is a Bitcoin node, with the note of an address's holder that the chain has no place for. Each operator keeps
// it in a [mark].
type holderMarks struct {
	ledger.Node
	script []byte
	mark   mark
}

// withHolderMarks returns a node of the simulated ledger as it is.
func withHolderMarks(node ledger.Node, data string, seat config.Seat) ledger.Node {
	if !seat.Charter.OnBitcoin() {
		return node
	}
	kind := heldBy + string(seat.Charter.Network) // a trial on another shares no coin
	return holderMarks{node, seat.Charter.Wallet().Script(), marks{data, seat}.ofAddress(kind)}
}

// Holder returns the node's own charter, unless the mark names another.
func (m holderMarks) Holder(ctx context.Context, script []byte) ([32]byte, error) {
	invariant.Assert(bytes.Equal(script, m.script), "a Bitcoin node serves one seat")
	own, err := m.Node.Holder(ctx, script)
	if err != nil {
		return own, err
	}
	return m.mark.other(own)
}

// SwapHolder returns the old holder if a file that names it can't be replaced.
func (m holderMarks) SwapHolder(ctx context.Context, script []byte, from, to [32]byte) ([32]byte, error) {
	holder, err := m.Holder(ctx, script)
	if err != nil || holder != from && holder != to {
		return holder, err
	}
	if err := m.mark.name(to); err != nil {
		return holder, err
	}
	return m.mark.other(to)
}
