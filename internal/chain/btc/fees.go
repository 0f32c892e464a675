package btc

import (
	"time"

	"quorate/internal/chain/btc/rpc"
)

// adviseEvery is the pause between two questions about fees. A node's floor rises between blocks, and its advice with that.
const adviseEvery = 2 * time.Second

// adviser keeps what the node says of fees. A call that fails says nothing, so the last floor stands.
type adviser struct {
	errand[advice]
	fees    rpc.Fees // zero until the node has told its floor, since an estimate alone would pass for a floor of 1
	unknown error    // why it has yet to
	askAt   time.Time
}

type advice struct {
	rpc.Fees
	err error
}

// refresh asks the node if that is due, and takes any answer.
func (a *adviser) refresh(n *Node) {
	var wait time.Duration
	if a.idle() && !time.Now().Before(a.askAt) {
		a.askAt, wait = time.Now().Add(adviseEvery), patience
		a.begin(n, func() advice {
			fees, err := n.rpc.Fees(n.ctx, feeTarget)
			return advice{fees, err}
		})
	}
	if told, ok := a.take(wait); ok {
		a.hear(told)
	}
}

// hear takes a node that gives no estimate to have none. The group then goes by the others.
func (a *adviser) hear(told advice) {
	known := told.Fees
	if known.Floor == 0 {
		known = a.fees
	}
	if known.Floor == 0 {
		a.unknown = told.err
		return
	}
	a.fees, a.unknown = rpc.Fees{Floor: known.Floor, DustRises: known.DustRises}, nil
	if told.Estimate > 0 {
		a.fees.Estimate = max(told.Estimate, known.Floor)
	}
}
