package btc

import (
	"cmp"
	"time"

	"quorate/internal/chain/btc/rpc"
)

// adviseEvery is the pause between two questions about fees. A node's floor rises between blocks, and its advice with that.
const adviseEvery = 2 * time.Second

// adviser keeps what the node says of fees.
type adviser struct {
	errand[rpc.Fees]
	fees  rpc.Fees
	askAt time.Time
}

// refresh asks the node if that is due, and takes any answer.
func (a *adviser) refresh(n *Node) {
	var wait time.Duration
	if a.idle() && !time.Now().Before(a.askAt) {
		a.askAt, wait = time.Now().Add(adviseEvery), patience
		a.begin(n, func() rpc.Fees {
			fees, _ := n.rpc.Fees(n.ctx, feeTarget) // a node that doesn't say has no estimate, and the group goes by the others
			return fees
		})
	}
	if fees, ok := a.take(wait); ok {
		a.fees = rpc.Fees{Estimate: fees.Estimate, Floor: cmp.Or(fees.Floor, 1)}
	}
}
