package host

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"quorate/internal/base/invariant"
	"quorate/internal/chain"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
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

// note names a charter in the mark, unless that names another. It returns the holder afterwards.
func (m holderMarks) note(charter [32]byte) ([32]byte, error) {
	holder, err := m.mark.other(charter)
	if err != nil || holder != charter {
		return holder, err
	}
	return holder, m.mark.name(charter)
}

// checkNoOtherIndex is for an address that no mark has a holder of. Release 0.5.0 wrote none, but its init and its signer
// each left an index of the chain.
func checkNoOtherIndex(node ledger.Node, data string, c *charter.Charter) error {
	m, onBitcoin := node.(holderMarks)
	if !onBitcoin {
		return nil
	} else if _, marked, err := m.mark.read(); marked || err != nil {
		return err
	}
	if dirs := chain.OtherIndexes(c, data); dirs != nil {
		return fmt.Errorf("another charter has used %s here. If no group ever ran it on this network, delete %s. Otherwise: %w",
			c.Address(), strings.Join(dirs, " and "), ErrAddressTaken)
	}
	return nil
}
