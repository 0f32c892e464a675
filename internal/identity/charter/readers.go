package charter

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"

	"quorate/internal/base/codec"
)

// MaxReaders is the most that a policy lists.
const MaxReaders = 32

// Reader is a party that may read and audit all of a treasury, and nothing else.
type Reader struct {
	Name string
	Key  ed25519.PublicKey
}

// AllReaders returns the readers, and the approvers, who must see what they approve.
func (p *Policy) AllReaders() []Reader {
	all := slices.Clone(p.Readers)
	for _, a := range p.Approvers {
		all = append(all, Reader(a))
	}
	return all
}

// Reads reports whether a key is one of [Policy.AllReaders].
func (p *Policy) Reads(key ed25519.PublicKey) bool { return hasReader(p.AllReaders(), key) }

func hasReader(readers []Reader, key ed25519.PublicKey) bool {
	return slices.ContainsFunc(readers, func(r Reader) bool { return r.Key.Equal(key) })
}

func (p *Policy) checkReaders() error {
	if len(p.Readers) > MaxReaders {
		return badKey("reader", "at most %d", MaxReaders)
	}
	for i, r := range p.Readers {
		key := fmt.Sprintf("reader[%d]", i)
		if err := cmp.Or(CheckName(r.Name), checkKey(r.Key)); err != nil {
			return badKey(key, "%w", err)
		}
		if name, spends := p.Requester(r.Key); spends {
			return badKey(key, "the key of %q is also the requester %q's, so it could withdraw; give the reader its own", r.Name, name)
		}
		if hasReader(p.Readers[:i], r.Key) {
			return badKey(key, "the key of %q is listed twice", r.Name)
		}
	}
	return nil
}

func (p *Policy) appendReaders(dst []byte) []byte {
	dst = codec.AppendInt(dst, len(p.Readers))
	for _, r := range p.Readers {
		dst = append(codec.AppendBytes(dst, r.Name), r.Key...)
	}
	return dst
}

func (p *Policy) readReaders(r *codec.Reader) bool {
	for range r.Count(MaxReaders, ed25519.PublicKeySize) {
		p.Readers = append(p.Readers, Reader{string(r.Bytes(MaxName)), slices.Clone(r.Take(ed25519.PublicKeySize))})
	}
	return len(p.Readers) > 0
}
