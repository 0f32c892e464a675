package paged

import "quorate/internal/base/store"

// Expect starts the disk on a page that will soon be read, if kv has a disk. It doesn't wait for the page.
func Expect(kv store.KV, k Key) {
	if disk, ok := kv.(store.Prefetcher); ok {
		disk.Prefetch(k.bytes())
	}
}

// Range returns the stored keys of the pages in [from, to).
func Range(from, to Key) store.Range {
	return store.Range{From: string(from.bytes()), To: string(to.bytes())}
}
