package access

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"quorate/internal/base/codec"
)

// Standing is what decides which of a treasury's events a key is shown, where it doesn't name a requester.
type Standing struct {
	Treasury uint32
	// Requester is the qualified name that the key has or once had there, or "". A key that stays on as a reader or an
	// approver keeps to that name: its back end would take other requesters' ids for its own.
	Requester string
	Dropped   bool // the treasury no longer lists the key at all
}

// Named returns the qualified name that a key has or once had in a treasury, or "".
func (k *Keys) Named(key Key, treasury uint32) (requester string) {
	k.read(func() { requester = qualify(treasury, k.named(key, treasury)) })
	return requester
}

// named doesn't qualify the name.
func (k *Keys) named(key Key, treasury uint32) string {
	if name := k.listings[key].name(treasury); name != "" {
		return name
	}
	return k.former[key].name(treasury)
}

// EverNamed reports whether a key has or once had a requester's name in any treasury.
func (k *Keys) EverNamed(key Key) (named bool) {
	k.read(func() { named = k.listings[key] != nil || k.former[key] != nil })
	return named
}

// standing reports false if the treasury has never listed the key.
func (k *Keys) standing(key Key, treasury uint32) (Standing, bool) {
	requests, reads, dropped := k.listings[key].has(treasury), k.readers[key].has(treasury), k.dropped[key].has(treasury)
	return Standing{treasury, qualify(treasury, k.named(key, treasury)), dropped}, requests || reads || dropped
}

// Standings returns up to limit of a key's, from a treasury on, and the digest of them all.
func (k *Keys) Standings(key Key, from uint32, limit int) (page []Standing, digest uint64) {
	k.read(func() {
		for _, n := range treasuriesAmong(from, limit, k.listings[key], k.readers[key], k.dropped[key]) {
			s, _ := k.standing(key, n)
			page = append(page, s)
		}
		digest = k.digests[key]
	})
	return page, digest
}

// Digest changes with any of a key's standings. It is 0 if the key has none.
func (k *Keys) Digest(key Key) (digest uint64) {
	k.read(func() { digest = k.digests[key] })
	return digest
}

// restate keeps the digests right through a change to some keys' standings in a treasury. The caller holds the lock.
func (k *Keys) restate(treasury uint32, keys []Key, change func()) {
	distinct := map[Key]bool{}
	for _, key := range keys {
		distinct[key] = true
	}
	toggle := func() {
		for key := range distinct {
			if s, ok := k.standing(key, treasury); ok {
				sum := sha256.Sum256(append(codec.AppendBool(binary.BigEndian.AppendUint32(nil, treasury), s.Dropped), s.Requester...))
				k.digests[key] ^= binary.BigEndian.Uint64(sum[:])
			}
		}
	}
	toggle()
	change()
	toggle()
}

// remember takes the keys that have left a treasury's policy, and the names that they had, as the plan recorded them.
func (k *Keys) remember(treasury uint32, removed []Key, former map[Key]string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.restate(treasury, slices.AppendSeq(slices.Clip(removed), maps.Keys(former)), func() {
		for _, key := range removed {
			k.noteListed(key, treasury)
		}
		for key, name := range former {
			k.former.list(key, treasury, name)
			k.nameless.listIf(false, key, treasury)
		}
	})
}
