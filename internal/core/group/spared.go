package group

import (
	"context"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/order"
)

// inspection is what a member with [gaps] knows of the backup that it spares.
//
// Its peers may have gaps too, and need its blocks. Only the last of those can have been held back, since a member signs
// none before it has released the one before. It sends that one once it has read that the backup has it.
type inspection struct {
	last       uint64 // the round of the member's last block, when its logs were loaded
	backed     uint64 // the backup has its blocks up to this round
	busy, done bool
	againAt    time.Time
}

func (b *backing) inspects() bool {
	g := b.recovery.gaps
	return g != nil && g.integrity != NotIntact
}

// inspect reads how far the backup goes, and takes from it the blocks that the logs may have lost. No peer that runs need
// have those. They get the checks that a peer's get.
func (m *Member) inspect(now time.Time) {
	b, in := m.backing, &m.backing.spared
	if !b.inspects() || m.state == nil || in.busy || in.done || !b.Reached(now, in.againAt) {
		return
	}
	in.busy = true
	var round uint64
	var blocks []*order.Block
	place, parser, from, to := b.placeIn(b.cfg.Backup.Store), m.parser, m.state.order.Oldest(), m.recovery.gaps.Key
	// Any other own block may have reached only the backup before a power loss, and been signed anew.
	signed, held := m.recovery.gaps.Note, in.last
	fits := func(block *order.Block) bool {
		return block.Author != m.self || block.Round <= signed && block.Round != held
	}
	m.archivist.aside(func(ctx context.Context, _ func()) (err error) {
		var stored [][]byte
		var facts store.Changes
		round, facts, stored, err = place.Blocks(ctx, from, to)
		if !parser.isEra(facts[store.Era]) { // that round says nothing of this era's blocks
			round = 0
		}
		for _, data := range stored {
			message, _ := parser.Parse(data)
			if block, ok := message.(*order.Block); ok && fits(block) {
				blocks = append(blocks, block)
			}
		}
		return err
	}, func(now time.Time, err error) {
		in.backed, in.busy, in.done, in.againAt = round, false, err == nil && m.state != nil, now.Add(backupSlow)
		for _, block := range blocks {
			if m.state != nil {
				m.state.order.Add(now, block.Author, block)
			}
		}
	})
}

// awaitsInspection keeps a stranded member's gaps open, or it would save its logs over the last copy of the parent.
func (s *State) awaitsInspection() bool {
	return s.backing.stream != nil && s.backing.inspects() && !s.backing.spared.done && s.standing.Stranded()
}

// withholds reports whether a block is an own one that the spared backup may lack.
func (b *backing) withholds(data []byte) bool {
	if !b.inspects() {
		return false
	}
	block, err := b.parser.Group.Decode(data)
	return err == nil && block.Author == b.self && block.Round >= b.spared.last && block.Round > b.spared.backed
}
