package rpc

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/btcsuite/btcd/btcjson"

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
	// peersLife is how long Core's list of its peers is used.
	peersLife = 3 * time.Second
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
	if err != nil {
		return info, err
	}
	isCore := told.InitialBlockDownload != nil
	info.Syncing = isCore && (*told.InitialBlockDownload || info.Missing > mostMissing)
	if info.Syncing || isCore && info.Network == bitcoin.Regtest {
		return info, nil
	}
	// Once Core has left its initial download it never says so again, and with no peer it hears of no further header.
	peers, err := c.askPeers(ctx, isCore)
	if err != nil {
		return info, err
	}
	aged := time.Unix(median(peers, peer.clock), 0).Sub(time.Unix(told.MedianTime, 0)) > mostTipAge
	info.Syncing = info.Network != bitcoin.Regtest && (aged || len(peers) == 0)
	if theirs := median(peers, peer.height); !isCore && !info.Syncing && theirs > told.Blocks {
		info.Missing, err = c.missingFrom(ctx, told.Blocks, theirs)
	}
	return info, err
}

// recentPeers is a node's last list of its peers.
type recentPeers struct {
	mu    sync.Mutex
	list  []peer
	until time.Time
}

// askPeers returns the node's peers. Core's list is long, and shows nothing urgent, so it may be a little old.
func (c *Client) askPeers(ctx context.Context, isCore bool) ([]peer, error) {
	c.peers.mu.Lock()
	defer c.peers.mu.Unlock()
	if isCore && len(c.peers.list) > 0 && time.Now().Before(c.peers.until) {
		return c.peers.list, nil
	}
	var peers []peer
	if err := c.Call(ctx, &peers, "getpeerinfo"); err != nil {
		return nil, err
	}
	if isCore { // it also lists connections on which nothing has come yet; btcd doesn't count a greeting as a message
		peers = slices.DeleteFunc(peers, func(p peer) bool { return p.LastRecv <= 0 })
	}
	c.peers.list, c.peers.until = peers, time.Now().Add(peersLife)
	return c.peers.list, nil
}

// missingFrom is for btcd, which never says that it is syncing, and counts only the headers of blocks that it has.
// Nothing proves a peer's height, so that only makes blocks count as missing.
func (c *Client) missingFrom(ctx context.Context, height, theirs int64) (int64, error) {
	// btcd never lowers a peer's height, so that may be of a branch which both have left. This call is too dear for every poll.
	var tips []btcjson.GetChainTipsResult
	err := c.Call(ctx, &tips, "getchaintips")
	isLeft := func(tip btcjson.GetChainTipsResult) bool {
		return int64(tip.Height) >= theirs && (tip.Status == "invalid" || tip.Status == "valid-fork")
	}
	if slices.ContainsFunc(tips, isLeft) {
		return 0, err
	}
	return theirs - height, err
}

// peer is what a node knows of another. Only btcd has CurrentHeight.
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
