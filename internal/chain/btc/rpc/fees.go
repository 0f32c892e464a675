package rpc

import (
	"context"
	"errors"
	"math"

	"github.com/btcsuite/btcd/btcjson"

	"quorate/internal/base/bitcoin"
)

// Fees is what a node says of fee rates, in whole satoshis a vbyte.
type Fees struct {
	Estimate bitcoin.Amount // 0 if it has none, and otherwise no lower than the floor
	Floor    bitcoin.Amount // the least that it takes; 0 only with an error
	// DustRises says that its dust limit is above the default, by as much as its floor is above 1. That is so for btcd.
	DustRises bool
}

// blur is the part of a satoshi, in thousandths, that an estimate may lose. A market that clears at 1 is often estimated
// at 1.01, and rounding that up would double the fee.
const blur = 50

// perThousand is a rate in satoshis for 1,000 vbytes.
type perThousand bitcoin.Amount

func fromBitcoin(rate float64) perThousand {
	return perThousand(math.Round(min(max(rate, 0), 1) * 1e8))
}

func (r perThousand) roundUp() bitcoin.Amount { return bitcoin.Amount(r+999) / 1000 }

// Fees returns the node's floor, and its advice for confirming within some blocks. After an error, it returns what it has learnt.
func (c *Client) Fees(ctx context.Context, blocks int) (Fees, error) {
	floor, dustRises, floorErr := c.floor(ctx)
	estimate, err := c.estimate(ctx, blocks)
	fees := Fees{Floor: floor.roundUp(), DustRises: dustRises}
	if estimate > 0 && floor > 0 {
		fees.Estimate = max(estimate-blur, floor).roundUp()
	} else if estimate > 0 { // which may be just the floor
		fees.Estimate = estimate.roundUp()
	}
	return fees, errors.Join(floorErr, err)
}

// floor asks Core, whose floor rises while its mempool is full, and failing that btcd, whose floor is a setting that raises its dust limit too.
func (c *Client) floor(ctx context.Context) (floor perThousand, dustRises bool, err error) {
	var told struct{ MempoolMinFee, MinRelayTxFee, RelayFee *float64 }
	err = c.Call(ctx, &told, "getmempoolinfo")
	if err == nil && told.MempoolMinFee == nil {
		err = c.Call(ctx, &told, "getinfo")
	}
	for _, rate := range []*float64{told.MempoolMinFee, told.MinRelayTxFee, told.RelayFee} {
		if rate != nil {
			floor = max(floor, fromBitcoin(*rate), 1)
		}
	}
	if err == nil && floor == 0 {
		err = c.noAnswer("it names no least fee rate")
	}
	return floor, told.RelayFee != nil && floor.roundUp() > 1, err
}

// estimate returns 0 if the node has none. Core then leaves the rate out, or with -blocksonly refuses, as btcd does.
func (c *Client) estimate(ctx context.Context, blocks int) (perThousand, error) {
	var told struct{ FeeRate float64 }
	err := c.Call(ctx, &told, "estimatesmartfee", blocks)
	if refusal, refused := errors.AsType[*btcjson.RPCError](err); refused && refusal.Code == btcjson.ErrRPCMethodNotFound.Code {
		err = c.Call(ctx, &told.FeeRate, "estimatefee", blocks)
	}
	if _, refused := errors.AsType[*btcjson.RPCError](err); refused {
		return 0, nil
	}
	return fromBitcoin(told.FeeRate), err
}
