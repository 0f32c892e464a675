package treasury

import (
	"quorate/internal/base/store"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/pool"
)

// prefetchBytes is enough for the heads, or the inventories, of as many accounts as stay in memory.
const prefetchBytes = 64 << 20

// Prefetch starts the disk on the pages that it takes to load accounts. After a power loss, the first seconds of load
// would otherwise wait for thousands of those, one after another. It may run beside a [Treasury] on the same disk.
func Prefetch(disk store.Prefetcher) {
	disk.PrefetchRange(paged.Range(paged.Key{Space: spaceAccounts}, paged.Key{Space: spaceAccounts + 1}), prefetchBytes)
	disk.PrefetchRange(pool.Inventories(spacePool), prefetchBytes)
}
