package group

import (
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
)

func TestALateSyncUndoesNoNewerFact(t *testing.T) {
	disk := memstore.New().Facts
	e := &env{facts: &stagedFacts{disk: disk}}
	ticket := e.stage(store.Changes{factMark: []byte("old")})
	if ticket.Durable() || disk.Get(factMark) != nil || string(e.facts.Get(factMark)) != "old" {
		t.Fatal("a staged fact is not just in memory")
	}
	must(t, e.facts.Put(store.Changes{factMark: []byte("new")}), e.facts.raiseFloor(9), e.facts.raiseFloor(4), e.facts.sync())
	if mark, floor := string(disk.Get(factMark)), NeededHistory(disk); mark != "new" || floor != 9 {
		t.Errorf("the disk has the %s mark, and the floor %d", mark, floor)
	}
}
