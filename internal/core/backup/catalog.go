package backup

import (
	"context"
	"crypto/sha256"
	"fmt"

	"quorate/internal/base/codec"
	"quorate/internal/base/objects"
	"quorate/internal/core/checkpoint"
)

// A pack is an object that holds several segments, or several branches, one after another. It is named by its own
// hash. A state's catalog says where its parts are. One that is in no pack has an object to itself.
type pack struct {
	hash  [32]byte
	size  int
	parts []part // those that the state has
}

// part is a segment or a branch in a pack.
type part struct {
	hash     [32]byte // as the manifest lists it
	at, size int
}

func (p *pack) name() string { return hashName(segmentKind, p.hash) }

type catalog []*pack

func (c catalog) encode() (data []byte) {
	for _, p := range c {
		data = codec.AppendInt(codec.AppendInt(append(data, p.hash[:]...), p.size), len(p.parts))
		for _, part := range p.parts {
			data = codec.AppendInt(codec.AppendInt(append(data, part.hash[:]...), part.at), part.size)
		}
	}
	return data
}

func decodeCatalog(data []byte) (c catalog, _ error) {
	r := codec.NewReader(data)
	for r.Len() > 0 && r.Err() == nil {
		p := new(pack)
		r.Fill(p.hash[:])
		p.size = r.Int(objects.MaxSize)
		p.parts = make([]part, r.Count(r.Len(), sha256.Size))
		for i := range p.parts {
			part := &p.parts[i]
			r.Fill(part.hash[:])
			part.at = r.Int(p.size)
			part.size = r.Int(p.size - part.at)
		}
		c = append(c, p)
	}
	return c, r.Close()
}

// packed is a part with its pack.
type packed struct {
	part
	in *pack
}

// byHash finds each part.
func (c catalog) byHash() map[[32]byte]packed {
	found := map[[32]byte]packed{}
	for _, p := range c {
		for _, part := range p.parts {
			found[part.hash] = packed{part, p}
		}
	}
	return found
}

// of takes the part from its pack's content.
func (p part) of(content []byte) []byte { return content[p.at : p.at+p.size] }

// segment is [part.of] with a check against the manifest.
func (p packed) segment(content []byte, s checkpoint.Segment) ([]byte, error) {
	if !s.Matches(p.of(content)) {
		return nil, fmt.Errorf("%w: %s lacks a segment that its catalog lists", ErrDamaged, p.in.name())
	}
	return p.of(content), nil
}

func (p Place) readPack(ctx context.Context, k *pack) ([]byte, error) {
	return p.readChecked(ctx, k.name(), func(content []byte) bool { return len(content) == k.size && sha256.Sum256(content) == k.hash })
}

// readLive returns a segment that is not in the archive.
func (p Place) readLive(ctx context.Context, s checkpoint.Segment, parts map[[32]byte]packed) ([]byte, error) {
	part, ok := parts[s.Hash]
	if !ok {
		return p.readChecked(ctx, hashName(segmentKind, s.Hash), s.Matches)
	}
	content, err := p.readPack(ctx, part.in)
	if err != nil {
		return nil, err
	}
	return part.segment(content, s)
}

// readRoot returns a state's root, and its catalog if it has one.
func (p Place) readRoot(ctx context.Context, hash [32]byte) (r root, c catalog, _ error) {
	data, err := p.readHashed(ctx, checkpointKind, hash)
	if err != nil {
		return r, nil, err
	}
	if r, err = decodeRoot(data); err != nil {
		return r, nil, fmt.Errorf("%w: its checkpoint: %w", ErrDamaged, err)
	}
	if r.catalog == [32]byte{} {
		return r, nil, nil
	}
	if data, err = p.readHashed(ctx, branchKind, r.catalog); err != nil {
		return r, nil, err
	}
	if c, err = decodeCatalog(data); err != nil {
		return r, nil, fmt.Errorf("%w: its catalog: %w", ErrDamaged, err)
	}
	return r, c, nil
}
