package checkpoint

import (
	"errors"
	"maps"
	"math/rand/v2"
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
)

const onlyID = "\x01\x00"

func pageAt(slot byte, value string) *store.Batch {
	b := new(store.Batch)
	b.Set(keyOf(onlyID, slot), []byte(value))
	return b
}

// fullSegment returns a disk with one segment, and then the given changes.
func fullSegment(changes ...*store.Batch) *memstore.Disk {
	b := new(store.Batch)
	for slot := range byte(segmentKeys) {
		b.Append(pageAt(slot, "sound"))
	}
	return indexed(append([]*store.Batch{b}, changes...)...)
}

func TestASegmentIsMendedFromPagesThatAreRight(t *testing.T) {
	rot := func(slot byte) func(*memstore.Disk) { return func(d *memstore.Disk) { d.Rot(keyOf(onlyID, slot)) } }
	garble := func(slot byte) func(*memstore.Disk) {
		return func(d *memstore.Disk) { check(d.State.Write(pageAt(slot, "wrong"))) }
	}
	later := func(d *memstore.Disk) {
		for slot := range byte(20) {
			check(d.State.Write(pageAt(40+slot, "later")))
		}
	}
	for name, c := range map[string]struct {
		own, peer func(*memstore.Disk)
		harm      Harm
		want      error
	}{
		"the peer lacks another page":     {rot(3), rot(9), Unreadable, nil},
		"the peer has moved on":           {rot(3), later, Unreadable, nil},
		"both have a wrong page":          {garble(3), garble(9), Wrong, nil},
		"a wrong page, and it's moved on": {garble(3), later, Wrong, nil},
		"the peer lacks that page":        {rot(3), rot(3), Unreadable, ErrMismatch},
		"the peer lies":                   {rot(3), garble(3), Unreadable, ErrMismatch},
	} {
		own, peer := fullSegment(), fullSegment()
		c.own(own)
		c.peer(peer)
		if found := must(Scrub(own.State, "", 1)).Damaged; len(found) != 1 || must(Examine(own.State, found[0])) != c.harm {
			t.Fatalf("%s: the scrub found %q", name, found)
		}
		data, _ := AppendSegment(nil, peer.State, onlyID)
		err := Mend(own.State, onlyID, data)
		if left := must(Damaged(own.State)); !errors.Is(err, c.want) || (len(left) == 0) != (err == nil) {
			t.Errorf("%s: got %v, and %v is left", name, err, left)
		}
		if err == nil && !maps.Equal(contents(own.State), contents(fullSegment().State)) {
			t.Errorf("%s: the pages are wrong", name)
		}
	}
}

func TestAnAuditTrustsOnlyTheCertifiedManifest(t *testing.T) {
	certified := must(Open(fullSegment().State)).Summary()
	stray := new(store.Batch)
	stray.Set([]byte("\x02stray"), []byte("page"))
	sound := fullSegment()
	check(errors.Join(sound.State.Write(stray), sound.State.Write(pageAt(3, "wrong")), Audit(sound.State, certified)))
	status, _, err := ReadStatus(sound.State)
	if check(err); status != Whole || must(Damaged(sound.State))[onlyID] != Wrong || must(sound.State.Get([]byte("\x02stray"))) != nil {
		t.Errorf("status %d, damage %v", status, must(Damaged(sound.State)))
	}

	other := fullSegment(pageAt(3, "another checkpoint's"))
	check(Audit(other.State, certified))
	if status, _, err := ReadStatus(other.State); status != Partial || err != nil {
		t.Errorf("another manifest leaves status %d, %v", status, err)
	}
}

func TestAManifestIsMendedFromThePages(t *testing.T) {
	for name, harm := range map[string]func(b *store.Batch){
		"lost entries": func(b *store.Batch) { b.DeleteRange([]byte(prefixManifest), []byte(prefixManifest+"\x02")) },
		"an old entry": func(b *store.Batch) { storeEntry(b, prefixManifest, Segment{ID: "\x01\x00\x00", Size: 5}) },
		"a junk entry": func(b *store.Batch) { storeEntry(b, prefixManifest, Segment{ID: "\x09\x00", Size: 5}) },
	} {
		disk := randomDisk(rand.New(rand.NewPCG(1, 1))).State
		certified, pages := must(Open(disk)).Summary(), contents(disk)
		var b store.Batch
		harm(&b)
		check(errors.Join(disk.Write(&b), Relist(disk, certified), Audit(disk, certified)))
		if status, _, err := ReadStatus(disk); status != Whole || err != nil || len(must(Damaged(disk))) > 0 || !maps.Equal(contents(disk), pages) {
			t.Errorf("%s: status %d, damage %v, %v", name, status, must(Damaged(disk)), err)
		}
	}
}

func TestAnAuditDeletesNoPageOnTheWordOfAnUncertifiedManifest(t *testing.T) {
	disk := randomDisk(rand.New(rand.NewPCG(1, 1))).State
	summary, pages := must(Open(disk)).Summary(), contents(disk)
	var b store.Batch
	b.DeleteRange([]byte(prefixManifest), endOf(prefixManifest))
	check(errors.Join(disk.Write(&b), Audit(disk, Summary{})))
	if left := contents(disk); !maps.Equal(left, pages) || must(openManifest(disk)).Summary() != summary {
		t.Errorf("%d of %d pages are left, or they are not listed", len(left), len(pages))
	}
}
