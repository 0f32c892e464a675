package catchup

import (
	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
)

// listing fetches what a copy needs of its state's manifest: the outline, and then the branches that differ from
// the disk's.
type listing struct {
	summary checkpoint.Summary
	target  *checkpoint.Copy // once the outline has come
	start   []byte           // of the outline, or of the first unlisted branch
}

// query returns the next one, and about how many bytes it covers.
func (l *listing) query(chunkSize int) (q Query, size uint64) {
	q = Query{Subject: Outline, Offset: uint64(len(l.start))}
	if l.target == nil {
		return q, checkpoint.OutlineSize(l.start, l.summary)
	}
	q.Subject = Branches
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
		size = checkpoint.OutlineSize(l.start, l.summary)
	}
	switch have := uint64(len(l.start)); {
	case have > size || have < size && len(body) < chunkSize:
		return errUseless
	case l.target != nil:
		return l.takeBranches()
	case have < size:
		return nil
	}
	manifest, err := checkpoint.DecodeOutline(l.start, l.summary)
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
