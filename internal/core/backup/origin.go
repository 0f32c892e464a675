package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/base/objects"
	"quorate/internal/base/store"
)

// A copy of a backup falls behind unseen, and so does an earlier one that lies beneath a mount. So each entry names the
// store that it was written to, and a disk the one that it last wrote to.

// factOrigin is the [objects.Identity] of a store: in an entry the one that it was written to, and on a disk the one in its factPlace.
const factOrigin store.Fact = "backup/origin"

// factOriginAt is the factPlace for which a disk's factOrigin holds. Release 0.5.0 changes the place alone.
const factOriginAt store.Fact = "backup/origin-at"

func originOf(disk store.Disk) []byte {
	if !bytes.Equal(disk.Facts.Get(factOriginAt), disk.Facts.Get(factPlace)) {
		return nil
	}
	return disk.Facts.Get(factOrigin)
}

var errEarlierFolder = errors.New("an earlier backup lies there in place of the one that was last in use " +
	"(mount that again; only if it is lost for good, delete the folder log/ of this one)")

var errLaterFolder = errors.New("it is not the one that this data folder last wrote to, and may have more than the folder, so delete none of it " +
	"(if another was in use after it, mount that, or name a new place if that is lost for good; " +
	"only if this was the last in use, the folder is an old one: move it away, and run 'quorate backup restore')")

func encodeOrigin(id objects.Identity) []byte {
	return append(binary.AppendUvarint(nil, id.Born), id.Name...)
}

func decodeOrigin(stored []byte) objects.Identity {
	r := codec.NewReader(stored)
	return objects.Identity{Born: r.Uvarint(), Name: string(r.Take(r.Len()))}
}

// isCopy reports whether an entry was written to another store. Those of release 0.5.0 name none.
func (p Place) isCopy(ctx context.Context, e *entry) (here objects.Identity, _ bool, err error) {
	here, err = p.Store.Identify(ctx, logKind)
	origin := e.facts[factOrigin]
	return here, origin != nil && !decodeOrigin(origin).Is(here), err
}

// Date ends a run whose store is not the one that the disk last wrote to. Such a store bears no disk out, and is never taken
// over, since a third may have followed it. The caller tells whether it goes further than the disk, which decides the advice.
func (s *Stream) Date(now time.Time, isLater func(*Last) (bool, error)) error {
	r := s.run
	if r == nil || !r.unknown {
		return nil
	}
	later, err := isLater(r.found)
	switch {
	case err != nil:
	case later:
		s.fail(now, logLane, errLaterFolder)
	default:
		s.fail(now, logLane, errEarlierFolder)
	}
	return err
}

// notePlace has the disk remember the run's store. It must come before the first whole entry.
func (s *Stream) notePlace(r *run) error {
	if s.used && decodeOrigin(s.origin) == r.store {
		return nil
	}
	s.used, s.origin = true, encodeOrigin(r.store)
	return s.disk.Facts.Put(s.place.facts(r.store))
}
