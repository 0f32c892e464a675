package group

import (
	"cmp"
	"fmt"

	"quorate/internal/base/store"
	"quorate/internal/core/backup"
	"quorate/internal/core/catchup"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/order"
)

// A backup's log can run on across the end of an era, so that no payment waits for a save. A member sends its signature on
// the next era only once its backup has an entry that names that era in factEndorsed. That entry's history thus leads to
// the era's first state, and the next run may bridge from it. A restore derives that state again: see [Parser.Cross].

// factEndorsed is in a backup's entry, and holds the id of the era that the member has signed, if any.
const factEndorsed store.Fact = "group/endorsed"

// Replayer is the part of a [Machine] that only derives a state.
type Replayer interface {
	Apply(e order.Epoch) error
	Flush(b *store.Batch) error
}

// Cross returns a [backup.Cross]. open makes a replayer of a state, in the era of the parser that it is given.
func (p *Parser) Cross(open func(in *Parser, pages *checkpoint.Store) (Replayer, error)) backup.Cross {
	return func(disk store.Disk, legs []backup.Leg, last []byte) error {
		for i, leg := range legs {
			following := last
			if i+1 < len(legs) {
				following = legs[i+1].Era
			}
			era, eraErr := DecodeEra(leg.Era)
			next, err := DecodeEra(following)
			_, chainErr := era.Committee(p.Committee)
			if err := cmp.Or(eraErr, err, chainErr); err != nil {
				return err
			}
			if err := p.In(era).cross(disk, leg.History, next, open); err != nil {
				return fmt.Errorf("the end of era %d: %w", era.Number, err)
			}
		}
		return nil
	}
}

func (p *Parser) cross(disk store.Disk, history []backup.Epoch, next Era, open func(*Parser, *checkpoint.Store) (Replayer, error)) error {
	pages, err := checkpoint.Open(disk.State)
	if err != nil {
		return err
	}
	progress, err := p.readProgress(pages)
	if err != nil {
		return err
	}
	machine, err := open(p, pages)
	if err != nil {
		return err
	}
	if err := cmp.Or(p.replay(machine, history, progress.Next, next.Base), machine.Flush(new(store.Batch))); err != nil {
		return err
	}
	pages.Seal()
	if err := cmp.Or(pages.Commit(1, nil, new(store.Batch)), Begin(disk, next, 0)); err != nil {
		return err
	}
	status, _, err := checkpoint.ReadStatus(disk.State)
	if err == nil && status != checkpoint.Whole { // Begin has disowned it
		err = fmt.Errorf("%w: its history doesn't lead to the state that the group signed", backup.ErrDamaged)
	}
	return err
}

// replay applies the epochs from one up to another. Like a start, it skips the records that it meets twice.
func (p *Parser) replay(machine Replayer, history []backup.Epoch, from, to uint64) error {
	for _, e := range history {
		if e.Key != from || from > to || !catchup.IsRecord(e.Record) {
			continue
		}
		record, err := catchup.DecodeRecord(p.Group, e.Record)
		if err == nil {
			err = p.decodeContents(record)
		}
		if err == nil {
			err = machine.Apply(record.Epoch)
		}
		if err != nil {
			return err
		}
		from++
	}
	return nil
}
