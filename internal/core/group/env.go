package group

import (
	"encoding/binary"

	"quorate/internal/base/store"
	"quorate/internal/core/order"
)

// env is who the signer is, and how its parts reach the disk and the peers. It lasts from Open to Close.
type env struct {
	*Outbox
	cfg    *Config
	self   int
	peers  order.Set
	parser *Parser
	disk   store.Disk
	facts  *stagedFacts // the disk's
	lanes  lanes
	counts Counts

	unlinked   order.Set // who can't be heard directly
	strangers  order.Set // whose last status was from another era
	quarantine quarantine
	backing    *backing
}

func (e *env) get(key []byte) []byte {
	value, err := e.disk.State.Get(key)
	e.OK(err)
	return value
}

func (e *env) set(key, value []byte) bool {
	var batch store.Batch
	batch.Set(key, value)
	return e.err == nil && e.OK(e.disk.State.Write(&batch))
}

// isolated reports whether the signer has links to less than a quorum.
func (e *env) isolated() bool { return e.cfg.Charter.Size()-e.unlinked.Len() < e.cfg.Charter.Quorum() }

func (e *env) storedMark() uint64 {
	mark, _ := binary.Uvarint(e.disk.Facts.Get(factMark))
	return mark
}
