package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"quorate/internal/core/checkpoint"
)

// The archive is the part of a backup that holds settled segments. Nothing in it is ever deleted, and a save doesn't
// list it, so a save costs the same however long the past is.

// Lacks reports whether an error means that the store was reached, and has no sound copy of an object.
func Lacks(err error) bool { return errors.Is(err, ErrCut) || errors.Is(err, ErrDamaged) }

// Recall returns a segment's encoding from the archive, checked against its hash.
func (p Place) Recall(ctx context.Context, s checkpoint.Segment) ([]byte, error) {
	return p.readChecked(ctx, hashName(archiveKind, s.Hash), s.Matches)
}

// Archive writes a segment's encoding to the archive, and reads it back. Only then may the segment leave the disk.
func (p Place) Archive(ctx context.Context, s checkpoint.Segment, data []byte) error {
	if err := p.Store.Put(ctx, hashName(archiveKind, s.Hash), append([]byte{format}, data...)); err != nil {
		return err
	}
	_, err := p.Recall(ctx, s)
	return err
}

// Unarchived returns those of the segments that the archive lacks. It takes most on their names alone, and reads so
// many, from one that the seed picks.
func (p Place) Unarchived(ctx context.Context, segments []checkpoint.Segment, reads, seed uint64, rest func()) (lacking []checkpoint.Segment, _ error) {
	names, err := p.Store.List(ctx, archiveKind)
	if err != nil {
		return nil, err
	}
	for i, s := range segments {
		_, held := slices.BinarySearch(names, hashName(archiveKind, s.Hash))
		if held && (seed+uint64(i))%uint64(len(segments)) < reads {
			_, err := p.Recall(ctx, s)
			if held = err == nil; !held && !Lacks(err) {
				return nil, err
			}
			rest()
		}
		if !held {
			lacking = append(lacking, s)
		}
	}
	return lacking, nil
}

// archive saves a settled segment, unless that is absent from the disk. If no sound copy is at hand, a later save takes
// it once it is mended.
func (s *saver) archive(segment checkpoint.Segment) error {
	if _, present := slices.BinarySearch(s.present, segment.ID); !present {
		return nil
	}
	defer s.step(2 * (objectWork + int(segment.Size)))
	data, err := s.readAnywhere(segment)
	if isOwnDamage(err) {
		return nil
	} else if err != nil {
		return err
	}
	s.archived = append(s.archived, segment)
	s.writes.Go(func() error { return s.Archive(s.ctx, segment, data[1:]) })
	return s.ctx.Err()
}

// TakeArchived returns up to n of the segments that saves have put in the archive, each once.
func (s *Stream) TakeArchived(n int) (taken []checkpoint.Segment) {
	n = min(n, len(s.archived))
	taken, s.archived = s.archived[:n], s.archived[n:]
	return taken
}

// Aside returns a job that belongs to no stream. [Job.End] takes its result.
func Aside(work func(ctx context.Context, rest func()) error, end func(now time.Time, err error)) *Job {
	return &Job{lane: lanes, work: work, end: end}
}

// End takes the result of a job from [Aside]. It reports false for a stream's.
func (j *Job) End(now time.Time, err error) bool {
	if j.end != nil {
		j.end(now, err)
	}
	return j.end != nil
}
