package node

// A group's account takes the coins of all the addresses that it watches. Its plan keeps a list of ranges that only
// grows, and each signer vouches for that list. The node takes a range when more members vouch for it than can be
// faulty. So they alone can't put a coin that the plan doesn't know in the feed, and the others suffice without them.

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

const (
	// maxAddresses is how many a node watches in all, which take 3 GB of memory.
	maxAddresses = 250_000_000
	// shipmentSize is how many are derived and stored at a time.
	shipmentSize = protocol.MaxList / 4
)

// watching is the votes for ranges. A vote lasts as long as its call, so none is stored, and strangers' need no limit.
type watching struct {
	mu      sync.Mutex
	votes   map[string][]*vote // by group
	taking  map[string]bool    // the groups whose ranges are being derived
	storing sync.Mutex         // held to number addresses
	widened beacon
}

// vote is one member's word for some ranges.
type vote struct {
	keys     []bitcoin.PublicKey // of any wallets
	identity [32]byte            // zero for a founder's: see seats.go
	links    map[protocol.Link]bool
}

func (n *Node) serveWatch(c *call) error {
	var (
		w protocol.Widening
		v protocol.SeatedVoucher
	)
	read, check := v.Voucher.Read, v.Voucher.Check
	if strings.HasSuffix(c.URL.Path, protocol.SeatedWatch) {
		read, check = v.Read, v.Check
	}
	if err := c.decode(func(r *codec.Reader) { w.Read(r); read(r) }); err != nil {
		return err
	}
	err := check(c.script, w.Note())
	if err == nil {
		_, err = bitcoin.NewDeriver(v.Witness, w.ChainCode)
	}
	if err == nil {
		err = checkWallets(&w, &v.Voucher)
	}
	if err != nil {
		return refusal(err.Error())
	}
	enough, err := n.electorate(c.script, w.ChainCode, &v.Voucher)
	if err != nil {
		return err
	}
	known, err := n.hasLink(c.script, w.After)
	taken := 0
	if err = cmp.Or(err, n.checkHere(c.script)); known && err == nil {
		taken, err = n.vote(c.Context(), &w, &v, enough)
	}
	if err != nil {
		return err
	}
	return c.answer(codec.AppendInt(codec.AppendBool(nil, known), taken))
}

// hasLink reports whether the node watches all the ranges up to a link.
func (n *Node) hasLink(group []byte, link protocol.Link) (bool, error) {
	w, _ := n.addresses.watcherOf(group)
	mark, err := n.kv.Get(linkKey(link))
	return mark != nil && bytes.Equal(mark, w.era()) || link == protocol.Link{}, n.unreadable(err)
}

// vote counts a member's widening, and returns how many of its ranges are watched: as soon as any is, or after a heartbeat.
func (n *Node) vote(ctx context.Context, w *protocol.Widening, v *protocol.SeatedVoucher, enough carries) (taken int, err error) {
	ctx, cancel := context.WithTimeout(ctx, protocol.Heartbeat)
	defer cancel()
	group, own := bitcoin.P2WSH(v.Witness), &vote{v.Keys(), v.Identity, map[protocol.Link]bool{}}
	links, link := make([]protocol.Link, len(w.Ranges)), w.After
	for i, r := range w.Ranges {
		link = link.Next(group, w.ChainCode, r)
		links[i], own.links[link] = link, true
	}
	if _, _, count := n.unwatched(group, w.Ranges); count > 0 && w.Ranges[0].Widens() { // a wallet had room when it was prepared
		if err := n.checkRoomFor(count); err != nil {
			return 0, err
		}
	}
	defer n.watching.cast(string(group), own)()
	for {
		widened := n.watching.widened.next()
		for ; taken < len(links); taken++ {
			if has, err := n.hasLink(group, links[taken]); err != nil {
				return 0, err
			} else if !has {
				break
			}
		}
		if taken > 0 || len(links) == 0 {
			return taken, nil
		}
		if err := n.checkSpace(); err != nil {
			return 0, err
		}
		if carried := n.watching.carry(string(group), links, enough); carried > 0 {
			n.spawn(func() {
				_ = n.fatal(n.take(v.Witness, w.ChainCode, w.Ranges[:carried], links[:carried]))
				n.watching.finish(string(group))
			})
		}
		select {
		case <-widened:
		case <-ctx.Done():
			return 0, nil
		}
	}
}

func (g *watching) cast(group string, v *vote) (withdraw func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.votes[group] = append(g.votes[group], v)
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.votes[group] = slices.DeleteFunc(g.votes[group], func(other *vote) bool { return other == v }); len(g.votes[group]) == 0 {
			delete(g.votes, group)
		}
	}
}

// carry returns how many of the links enough members vouch for, or 0 while some of the group's are being taken.
// The caller must take those, and then call finish.
func (g *watching) carry(group string, links []protocol.Link, enough carries) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	for count := len(links); count > 0 && !g.taking[group]; count-- {
		if enough(slices.DeleteFunc(slices.Clone(g.votes[group]), func(v *vote) bool { return !v.links[links[count-1]] })) {
			g.taking[group] = true
			return count
		}
	}
	return 0
}

func (g *watching) isTaking(group string) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.taking[group]
}

func (g *watching) finish(group string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.taking, group)
	g.widened.raise()
}

// checkRoomFor refuses more addresses than the node can watch.
func (n *Node) checkRoomFor(count uint64) error {
	if n.addresses.size()+count > maxAddresses {
		return refusal(fmt.Sprintf("a ledger node watches at most %d addresses", maxAddresses))
	}
	return nil
}

// unwatched returns the addresses in ranges that the group doesn't watch yet, in each of its wallets. The homes are apart.
func (n *Node) unwatched(group []byte, ranges []ledger.Range) (homes, others []span, count uint64) {
	w, _ := n.addresses.watcherOf(group)
	for wallet := w.wallets() - 1; wallet >= 0; wallet-- { // so no treasury has a coin before its change is known
		reached := map[uint32]uint32{}
		for _, r := range ranges {
			from, to := max(reached[r.Treasury], n.addresses.extent(group, r.Treasury, wallet)), r.Addresses+1
			add := func(spans *[]span, index, size uint32) {
				*spans = append(*spans, span{place: protocol.Place{Treasury: r.Treasury, Index: index}.In(wallet), count: size})
				count += uint64(size)
			}
			if from == 0 {
				add(&homes, 0, 1)
				from++
			}
			if r.Treasury == 0 && from == 1 && to > 1 {
				add(&others, bitcoin.ChildZero, 1)
			}
			if from < to {
				add(&others, from, to-from)
			}
			reached[r.Treasury] = max(from, to)
		}
	}
	return homes, others, count
}

// take watches ranges. Their links are stored last, so the signers ask again for whatever a crash has left out.
func (n *Node) take(witness []byte, chainCode [32]byte, ranges []ledger.Range, links []protocol.Link) error {
	w, err := n.enrol(witness, chainCode)
	if w == nil {
		return err
	}
	if wallet := ranges[0].Wallet; wallet != "" {
		if added, err := n.addWallet(w, []byte(wallet)); !added {
			return err
		}
		ranges = n.addresses.rangesOf(w)
	} else if below := ranges[0].Closes; below > 0 {
		if closed, err := n.closeWallets(w, below); !closed {
			return err
		}
		ranges = nil
	}
	homes, others, _ := n.unwatched(w.script, ranges)
	if w.wallets() == 1 { // nothing waits for these homes, so they need no sync of their own
		homes, others = nil, append(homes, others...)
	}
	for _, spans := range [][]span{homes, others} {
		if err := n.derive(w, spans); err != nil || n.ctx.Err() != nil {
			return err
		}
	}
	var batch store.Batch
	for _, link := range links {
		batch.Set(linkKey(link), w.era())
	}
	return n.kv.Write(&batch)
}

// derive puts spans in the book, on all cores. It stops early if the node closes.
func (n *Node) derive(w *watcher, spans []span) error {
	for round := range slices.Chunk(pack(string(w.script), spans), runtime.GOMAXPROCS(0)) {
		var deriving sync.WaitGroup
		for i := range round {
			deriving.Go(func() { round[i].tags = w.tags(round[i].spans) })
		}
		deriving.Wait()
		if err := n.ship(round); err != nil || n.ctx.Err() != nil {
			return err
		}
		clear(round)
	}
	return nil
}

// enrol returns a group's watcher, or nil if its address is another charter's. Only one call runs for a group at a time.
func (n *Node) enrol(witness []byte, chainCode [32]byte) (*watcher, error) {
	script := bitcoin.P2WSH(witness)
	if held, _ := n.addresses.watcherOf(script); held != nil && held.chainCode == chainCode {
		return held, nil
	} else if watched, found := n.watchedChain(script); found && watched != chainCode { // the members' next calls get the error
		return nil, nil
	}
	var batch store.Batch
	w, err := n.addresses.enrol(witness, chainCode, &batch)
	if err != nil {
		return nil, err
	}
	return w, n.kv.Write(&batch)
}

// ship puts addresses in the book. They are durable first: no other node keeps a coin that was claimed for one.
func (n *Node) ship(shipments []shipment) error {
	n.watching.storing.Lock()
	defer n.watching.storing.Unlock()
	var batch store.Batch
	first := n.addresses.size()
	for _, s := range shipments {
		batch.Set(sequenceKey(tagSpace, first), s.append(nil))
		first += uint64(len(s.tags))
	}
	if err := cmp.Or(n.kv.Write(&batch), n.kv.Sync()); err != nil {
		return err
	}
	for i := range shipments {
		n.addresses.add(&shipments[i])
	}
	n.watching.widened.raise()
	return nil
}

// pack cuts spans into shipments, which lack their tags.
func pack(group string, spans []span) (shipments []shipment) {
	room := uint32(0)
	for _, sp := range spans {
		for sp.count > 0 {
			if room == 0 {
				shipments, room = append(shipments, shipment{group: group}), shipmentSize
			}
			last, part := &shipments[len(shipments)-1], min(sp.count, room)
			last.spans = append(last.spans, span{place: sp.place, count: part})
			sp.place.Index, sp.count, room = sp.place.Index+part, sp.count-part, room-part
		}
	}
	return shipments
}

// awaitWatched returns once a group watches all the labels' places.
func (n *Node) awaitWatched(ctx context.Context, group []byte, labels protocol.Labels) error {
	for {
		widened := n.watching.widened.next()
		if labels = n.skipWatched(group, labels); len(labels) == 0 {
			return nil
		}
		select {
		case <-widened:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// skipWatched returns the labels from the first whose place a group doesn't watch.
func (n *Node) skipWatched(group []byte, labels protocol.Labels) protocol.Labels {
	for len(labels) > 0 && labels[0].Place.Needs() < n.addresses.extent(group, labels[0].Place.Treasury, labels[0].Place.Wallet()) {
		labels = labels[1:]
	}
	return labels
}
