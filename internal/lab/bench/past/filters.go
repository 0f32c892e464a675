package past

import (
	"quorate/internal/base/store"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/ids"
	"quorate/internal/identity/charter"
)

// writeFilters writes the file of filters that a signer would have by now.
func (p *Past) writeFilters(c *charter.Charter, dir string, state store.KV) error {
	t, err := treasury.Open(state, c.Founding())
	if err != nil {
		return err
	}
	fingerprint := c.Fingerprint()
	filters := ids.NewBudget(ids.DefaultBudget).NewCache(store.DiskDir(dir), fingerprint[:], state, p.log)
	t.KeepFilters(filters)
	_, err = t.Lookup(c.Policy.Requesters[0].Name, "new") // it finds that the file is lacking
	filters.Wait()
	_ = filters.Close()
	return err
}
