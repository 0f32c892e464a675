package plan

import (
	"quorate/internal/core/treasury/ids"
)

// KeepFilters has the id index keep its filters in c. That changes no answer, and only c runs in the background.
func (t *Treasury) KeepFilters(c *ids.Cache) { t.ids.Use(c) }

// IndexesIDs reports whether a key of the state is one of the id index.
func IndexesIDs(key string) bool { return key != "" && key[0] == spaceIDs }
