package plan

import (
	"slices"

	"quorate/internal/core/treasury/ids"
)

// KeepFilters has the id index keep its filters in c. That changes no answer, and only c runs in the background.
func (t *Treasury) KeepFilters(c *ids.Cache) { t.ids.Use(c) }

// IndexesIDs reports whether a key of the state is one of the id index.
func IndexesIDs(key string) bool { return key != "" && key[0] == spaceIDs }

// Expect starts any reads that a payload's ids will need, and doesn't wait for them. If it is called when a block
// arrives, the disk works while the block is being ordered. It changes nothing.
func (t *Treasury) Expect(p *Payload) {
	if !t.ids.OnDisk() {
		return
	}
	var all []uint64
	for _, batch := range p.Batches {
		name, known := t.rules.Policy().Requester(batch.Key[:])
		requester, _ := t.rules.Number(name)
		if !known {
			continue
		}
		for items := range slices.Chunk(batch.Items, admitGroup) {
			hashes := hashIDs(requester, items)
			all = append(all, hashes[:len(items)]...)
		}
	}
	t.ids.Expect(all...)
}
