package catchup

import (
	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
)

// The first name in a query for a [Manifest] says which part is wanted. Release 0.2.0 passes over it, and gives all.
const (
	partOutline  = "outline"
	partBranches = "branches" // their prefixes follow
)

// listing fetches what a copy needs of its state's manifest: the outline, and then the branches that differ from
// the disk's. From release 0.2.0 it gets the whole manifest instead.
type listing struct {
	summary checkpoint.Summary
	target  *checkpoint.Copy // once the outline has come
	start   []byte           // of the outline, or of the first unlisted branch
}

// query returns the next one, and about how many bytes it covers.
func (l *listing) query(chunkSize int) (q Query, size uint64) {
	q = Query{Subject: Manifest, Offset: uint64(len(l.start)), Segments: []string{partOutline}}
	if l.target == nil {
		return q, checkpoint.EncodedSize(l.start, l.summary)
	}
	q.Segments[0] = partBranches
	for _, b := range l.target.Unlisted() {
		if size >= q.Offset+uint64(chunkSize) || len(q.Segments) == maxSegments {
			break
		}
		q.Segments, size = append(q.Segments, b.Prefix), size+b.Size
	}
	return q, size
}

// take takes the reply to the last query.
func (l *listing) take(disk store.KV, body []byte, chunkSize int) error {
	_, size := l.query(chunkSize)
	if l.start = append(l.start, body...); l.target == nil {
		size = checkpoint.EncodedSize(l.start, l.summary)
	}
	switch have := uint64(len(l.start)); {
	case have > size || have < size && len(body) < chunkSize:
		return errUseless
	case l.target != nil:
		return l.takeBranches()
	case have < size:
		return nil
	}
	manifest, err := checkpoint.DecodeManifest(l.start, l.summary)
	if l.start = nil; err == nil {
		l.target, err = checkpoint.NewCopy(disk, manifest)
	}
	return err
}

func (l *listing) takeBranches() error {
	for _, b := range l.target.Unlisted() {
		if uint64(len(l.start)) < b.Size {
			break
		}
		if err := l.target.List(l.start[:b.Size]); err != nil {
			return err
		}
		l.start = l.start[b.Size:]
	}
	return nil
}

// ready returns the copy, unless that waits for a part of the manifest.
func (l *listing) ready() *checkpoint.Copy {
	if l.target == nil || len(l.target.Unlisted()) > 0 {
		return nil
	}
	return l.target
}

// manifestChunk answers a query for a [Manifest].
func manifestChunk(state store.Reader, manifest *checkpoint.ManifestReader, q Query, size int) ([]byte, error) {
	switch {
	case len(q.Segments) == 0:
		return manifest.Read(state, q.Offset, size)
	case q.Segments[0] == partOutline:
		return manifest.ReadOutline(state, q.Offset, size)
	}
	return manifest.ReadBranches(state, q.Segments[1:], q.Offset, size)
}
