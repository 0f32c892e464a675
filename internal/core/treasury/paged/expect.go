package paged

import "quorate/internal/base/store"

// Expect starts the disk on a page that will soon be read, if kv has a disk. It doesn't wait for the page.
func Expect(kv store.KV, k Key) {
	if disk, ok := kv.(store.Prefetcher); ok {
		disk.Prefetch(k.bytes())
	}
}
