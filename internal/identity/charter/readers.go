package charter

import (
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
func (p *Policy) Reads(key ed25519.PublicKey) bool {
	return slices.ContainsFunc(p.AllReaders(), func(r Reader) bool { return r.Key.Equal(key) })
}

func (p *Policy) checkReaders() error {
	if err := checkKeyTable("reader", MaxReaders, p.Readers, func(r Reader) (string, ed25519.PublicKey) { return r.Name, r.Key }); err != nil {
		return err
	}
	for i, r := range p.Readers {
		if name, spends := p.Requester(r.Key); spends {
			return badKey(fmt.Sprintf("reader[%d]", i), "the key of %q is also the requester %q's, so it could withdraw; give the reader its own", r.Name, name)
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
