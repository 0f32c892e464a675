package backup

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/base/objects"
	"quorate/internal/base/store"
)

// Only the backup that a signer writes to may claim to be current. A copy of that and one that the signer has left
// fall behind unseen. So an entry's claim holds only in the store that it names, and a signer ends the claim of a
// backup that it leaves.

// factOrigin is the [objects.Identity] of a store: in an entry the one that it was written to, and on a disk the one in its factPlace.
const factOrigin store.Fact = "backup/origin"

// factOriginAt is the factPlace for which a disk's factOrigin holds. Release 0.5.0 changes the place alone.
const factOriginAt store.Fact = "backup/origin-at"

// FactName is in an entry. It says what the writer's settings called the store.
const FactName store.Fact = "backup/name"

// Latest is what a backup's last entry says of it.
type Latest struct {
	Name   string           // see [FactName]; release 0.5.0 wrote none
	Origin objects.Identity // of the store that it was written to
	Claim  []byte           // the [store.Copied] of a disk that is restored from it
}

// Latest reads the last entry.
func (p Place) Latest(ctx context.Context) (Latest, error) {
	last, err := p.newest(ctx)
	if err != nil {
		return Latest{}, err
	}
	here, copied, err := p.isCopy(ctx, last)
	l := Latest{Name: string(last.facts[FactName]), Origin: here}
	if origin := last.facts[factOrigin]; origin != nil {
		l.Origin = decodeOrigin(origin)
	}
	if !copied {
		l.Claim = last.facts[store.Copied]
	}
	return l, err
}

func originOf(disk store.Disk) []byte {
	if !bytes.Equal(disk.Facts.Get(factOriginAt), disk.Facts.Get(factPlace)) {
		return nil
	}
	return disk.Facts.Get(factOrigin)
}

// LastUsedUnidentified reports whether a disk last wrote to the place under release 0.5.0, which kept no identity.
func (p Place) LastUsedUnidentified(disk store.Disk) bool {
	return p.Store != nil && bytes.Equal(disk.Facts.Get(factPlace), p.hash()) && originOf(disk) == nil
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

// notePlace has the disk remember the run's store. It must come before the first whole entry.
func (s *Stream) notePlace(r *run) error {
	if s.used && decodeOrigin(s.origin) == r.store {
		return nil
	}
	s.used, s.origin = true, encodeOrigin(r.store)
	return s.disk.Facts.Put(s.place.facts(r.store))
}

// Origin returns the identity of the store to which the stream last wrote a whole entry, or is about to.
func (s *Stream) Origin() objects.Identity { return decodeOrigin(s.origin) }

// Disclaim adds an entry to the backup with an identity, which then restores as a plain copy. It leaves that alone if
// inUse says so of the last entry's facts, and refuses one that goes beyond a round: see [Source.Reach].
func (p Place) Disclaim(ctx context.Context, id objects.Identity, key ed25519.PrivateKey, reach uint64, inUse func(store.Changes) bool) error {
	if err := p.checkIdentity(ctx, id); err != nil && id != (objects.Identity{}) { // zero if it is unknown
		return err
	}
	if err := p.Store.Prepare(ctx, true); err != nil {
		return err
	}
	numbers, err := p.entryNumbers(ctx)
	if err != nil {
		return err
	}
	last, err := p.newest(ctx)
	switch {
	case Lacks(err) || errors.Is(err, ErrNone): // nothing can be restored from it
		return nil
	case err != nil || inUse(last.facts):
		return err
	case last.round > reach:
		return fmt.Errorf("it goes up to round %d, and this data folder ends before %d: keep it, since it may have the only record of a request", last.round, reach)
	}
	last.number, last.previous, last.records, last.facts[store.Copied] = last.number+1, last.hash, nil, []byte{}
	if slices.Contains(numbers, last.number) { // torn, or of a run that never became whole
		if err := p.Store.Delete(ctx, entryName(last.number)); err != nil {
			return err
		}
	}
	_, err = p.create(ctx, last, p.seal(last, key), true)
	return err
}
