package pool

import (
	"quorate/internal/base/store"
	"quorate/internal/core/treasury/paged"
)

// Inventories returns the keys of the pages that [Pool.Load] reads, for all pools in a key space.
func Inventories(space byte) store.Range {
	return paged.Range(paged.Key{Space: space, Part: partInventories}, paged.Key{Space: space, Part: partInventories + 1})
}
