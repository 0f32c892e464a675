package rpc

import (
	"context"
	"slices"
	"strings"
	"time"

	"quorate/internal/base/bitcoin"
)

// Info is what a node says of itself.
type Info struct {
	Network bitcoin.Network
	Oldest  int64 // the first height that is not pruned
	Missing int64 // blocks that it knows of, and lacks
	// Syncing says that its chain may be far from the network's, so what it lacks proves nothing.
	Syncing bool
}

const (
	// mostMissing allows for new blocks, whose headers come a moment before them.
	mostMissing = 2
	// mostTipAge is how old the blocks of a public network's tip can be.
	mostTipAge = 24 * time.Hour
)

// Info returns what the node says of itself.
func (c *Client) Info(ctx context.Context) (Info, error) {
	var told struct {
		Chain                                    string
		PruneHeight, Blocks, Headers, MedianTime int64
		InitialBlockDownload                     *bool
	}
	err := c.Call(ctx, &told, "getblockchaininfo")
	info := Info{Network: bitcoin.Network(told.Chain), Oldest: told.PruneHeight, Missing: told.Headers - told.Blocks}
	if told.Chain == "main" {
		info.Network = bitcoin.Mainnet
	} else if strings.HasPrefix(told.Chain, "test") {
		info.Network = bitcoin.Testnet
	}
	if told.InitialBlockDownload != nil {
		info.Syncing = *told.InitialBlockDownload
	} else if err == nil { // btcd has no such flag, and counts only the headers of the blocks that it has
		var peers []peer
		err = c.Call(ctx, &peers, "getpeerinfo")
		info.Missing = median(peers, peer.height) - told.Blocks
		aged := time.Unix(median(peers, peer.clock), 0).Sub(time.Unix(told.MedianTime, 0)) > mostTipAge
		info.Syncing = info.Network != bitcoin.Regtest && (aged || len(peers) == 0)
	}
	info.Syncing = info.Syncing || info.Missing > mostMissing
	return info, err
}

// peer is what btcd knows of another node.
type peer struct {
	Inbound                             bool
	CurrentHeight, LastRecv, TimeOffset int64
}

func (p peer) height() int64 { return p.CurrentHeight }

// clock returns the peer's own time at its last message, so it doesn't matter if this host's clock is wrong.
func (p peer) clock() int64 { return p.LastRecv + p.TimeOffset }

// median returns the most that half of the peers have reached, or 0 if there are none. A peer can say anything, and anyone can
// connect many times. So only those that the node has dialled count, if there are any.
func median(peers []peer, of func(peer) int64) int64 {
	dialled := slices.ContainsFunc(peers, func(p peer) bool { return !p.Inbound })
	var values []int64
	for _, p := range peers {
		if !dialled || !p.Inbound {
			values = append(values, of(p))
		}
	}
	if slices.Sort(values); len(values) == 0 {
		return 0
	}
	return values[len(values)/2]
}
