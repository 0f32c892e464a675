package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

type refusedDB struct {
	pebble.DBForCompaction
	offers int
}

func (db *refusedDB) Schedule(pebble.CompactionGrantHandle) bool {
	db.offers++
	return true
}

func TestARefusedCompactionIsOfferedTheSlot(t *testing.T) {
	c, db := new(oneCompaction), new(refusedDB)
	c.Register(0, db)
	first, slot := c.TrySchedule()
	second, _ := c.TrySchedule()
	slot.Done()
	if !first || second || db.offers != 1 {
		t.Errorf("granted %v and %v, and then %d offers", first, second, db.offers)
	}
}
