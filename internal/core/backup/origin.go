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

// Date must come before [Stream.Found] and [Stream.Advance]. If the store is not the one that the disk last wrote to, one of the
// two is old. The caller tells by the store's last entry whether it is the disk. An error is the disk's.
func (s *Stream) Date(now time.Time, isLater func(*Last) (bool, error)) error {
	r := s.run
	if r == nil || !r.unknown {
		return nil
	}
	later, err := isLater(r.found)
	if err != nil {
		return err
	} else if !later {
		s.fail(now, logLane, errEarlierFolder)
		return nil
	}
	r.unknown = false
	return s.notePlace(r)
}

// notePlace has the disk remember the run's store. It must come before the first whole entry.
func (s *Stream) notePlace(r *run) error {
	if s.used && decodeOrigin(s.origin) == r.store {
		return nil
	}
	s.used, s.origin = true, encodeOrigin(r.store)
	return s.disk.Facts.Put(s.place.facts(r.store))
}
