package treasury

import "quorate/internal/core/treasury/ids"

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
	for _, batch := range p.Batches {
		name, known := t.rules.Policy().Requester(batch.Key[:])
		requester, _ := t.rules.Number(name)
		for i := 0; known && i < len(batch.Items); i++ {
			t.ids.Expect(hashID(requester, batch.Items[i].ID))
		}
	}
}
