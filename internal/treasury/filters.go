package treasury

import "quorate/internal/treasury/ids"

// KeepFilters has the id index keep its filters in c. That changes no answer, and only c runs in the background.
func (t *Treasury) KeepFilters(c *ids.Cache) { t.ids.Use(c) }

// expectIDs starts the reads for all of an epoch's ids, if they need any, so that it waits for the disk once.
func (t *Treasury) expectIDs(in []Input) {
	if !t.ids.OnDisk() {
		return
	}
	for _, block := range in {
		for _, batch := range block.Payload.Batches {
			name, known := t.rules.Policy().Requester(batch.Key[:])
			if !known {
				continue
			}
			requester, _ := t.rules.Number(name)
			for i := range batch.Items {
				t.ids.Expect(hashID(requester, batch.Items[i].ID))
			}
		}
	}
}
