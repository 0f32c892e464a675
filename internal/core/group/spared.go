package group

import (
	"context"
	"time"

	"quorate/internal/core/backup"
)

// inspection is what a member with [gaps] knows of the backup that it spares.
//
// Its peers may have gaps too, and need its blocks. Only the last of those can have been held back, since a member signs
// none before it has released the one before. It sends that one once it has read that the backup has it.
type inspection struct {
	last    uint64 // the round of the member's last block, when its logs were loaded
	backed  uint64 // the backup has its blocks up to this round
	busy    bool   // the backup is being read, or was read
	againAt time.Time
}

func (b *backing) inspects() bool {
	g := b.recovery.gaps
	return g != nil && g.integrity != NotIntact
}

// inspect reads how far the backup goes, if that is needed.
func (b *backing) inspect(now time.Time) {
	in := &b.spared
	if !b.inspects() || in.busy || !b.Reached(now, in.againAt) {
		return
	}
	in.busy = true
	var round uint64
	place := b.placeIn(b.cfg.Backup.Store)
	b.out.Backup = append(b.out.Backup, backup.Aside(func(ctx context.Context, _ func()) (err error) {
		round, err = place.Round(ctx)
		return err
	}, func(now time.Time, err error) {
		in.backed, in.busy, in.againAt = round, err == nil, now.Add(backupSlow)
	}))
}

// withholds reports whether a block is an own one that the spared backup may lack.
func (b *backing) withholds(data []byte) bool {
	if !b.inspects() {
		return false
	}
	block, err := b.parser.Group.Decode(data)
	return err == nil && block.Author == b.self && block.Round >= b.spared.last && block.Round > b.spared.backed
}
