package checkpoint

import (
	"bytes"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
)

// Peek returns the disk with a Get that reads the copy's keys, as they will be once it is installed. Nothing may be
// missing. The other methods are the disk's own.
func (c *Copy) Peek() store.KV { return peek{c.disk, c.target} }

type peek struct {
	store.KV
	target *Manifest
}

func (p peek) Get(key []byte) (value []byte, err error) {
	id, wanted := segmentOf(key)
	entry, err := p.KV.Get([]byte(prefixStagedEntry + id))
	s := p.target.get(id)
	if err != nil {
		return nil, err
	} else if entry == nil || readEntry(codec.NewReader(entry)) != s {
		return p.KV.Get(key)
	}
	staged := []byte(prefixStagedData + id)
	data, err := p.KV.Get(staged)
	if err != nil {
		return nil, err
	}
	if _, err := s.decode(data, func(slot byte, page []byte) {
		if slot == wanted {
			value = bytes.Clone(page)
		}
	}); err != nil {
		return nil, &store.BadValue{Key: staged, Cause: err}
	}
	return value, nil
}
