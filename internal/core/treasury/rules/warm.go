package rules

import "quorate/internal/base/prefetch"

// WarmCore fetches into the processor's cache what every epoch reads of a woken treasury's book. It reads nothing itself.
func (b *Book) WarmCore() { prefetch.Between(&b.policy, &b.volume.timed) }

// WarmNames fetches what the book points to, and a request needs.
func (b *Book) WarmNames() {
	prefetch.Value(b.policy)
	prefetch.Slice(b.names)
	prefetch.Slice(b.qualified)
}

// WarmRequesters follows [Book.WarmNames], and fetches the next level.
func (b *Book) WarmRequesters() {
	prefetch.Slice(b.policy.Requesters[:min(len(b.policy.Requesters), fewNames)])
	for _, name := range b.qualified {
		prefetch.String(name)
	}
}
