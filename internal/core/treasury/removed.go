package treasury

import (
	"crypto/ed25519"
	"slices"

	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
)

// Each of [removedPages] has the keys that one change took out of a treasury's policy. The history of rules
// can't tell them: it lacks a policy that was inherited, or that was in force at an upgrade.

func readingKeys(p *charter.Policy) (keys []string) {
	for _, r := range p.Requesters {
		keys = append(keys, string(r.Key))
	}
	for _, r := range p.AllReaders() {
		keys = append(keys, string(r.Key))
	}
	return keys
}

// recordRemoved comes before a change replaces a policy.
func (t *Treasury) recordRemoved(book *rules.Book, change charter.Change) {
	var page []byte
	kept := readingKeys(change.Policy)
	for _, key := range readingKeys(book.Policy()) {
		if !slices.Contains(kept, key) {
			page = append(page, key...)
		}
	}
	if page != nil {
		t.store.Set(removedPages.newKey(&t.group().agreement, change.Treasury, book.Changes()), page)
	}
}

// RemovedKeys returns those of requesters and readers that left a treasury's policy before a version of its rules.
// Some may have returned. It loads no treasury.
func (t *Treasury) RemovedKeys(n uint32, version uint64) (keys []ed25519.PublicKey, err error) {
	defer paged.Catch(&err)
	for v := range version - t.pausesOf(n) {
		keys = slices.AppendSeq(keys, slices.Chunk(ed25519.PublicKey(slices.Clone(removedPages.find(t.store, n, v))), ed25519.PublicKeySize))
	}
	return keys, nil
}
