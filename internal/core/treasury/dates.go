package treasury

import (
	"math"
	"sort"

	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
)

const datesInPage = 1024

// dates gives a time to each of a series of things, numbered from 0. Times never fall. Things with the same time
// share a run, so a busy second takes a few bytes, and one read finds any thing's time.
type dates struct {
	store *paged.Store
	key   paged.Key
	first uint64    // those before it have no time
	count uint64    // those from it on have none yet
	last  []dateRun `state:"shared"` // the runs of the page that count falls in
	dirty bool
	cache *pageCache[[]dateRun] `state:"shared"`
}

// A dateRun lasts until the next begins.
type dateRun struct {
	start uint16 // in its page
	time  request.Time
}

func newDates(s *paged.Store, part uint16, first uint64) dates {
	return dates{store: s, key: paged.Key{Space: spaceBooks, Part: part}, first: first, count: first, cache: new(pageCache[[]dateRun])}
}

// extend gives a time to all that have none, of the first so many.
func (d *dates) extend(count uint64, time request.Time) {
	for d.count < count {
		if n := len(d.last); n == 0 || d.last[n-1].time != time {
			d.last, d.dirty = append(d.last, dateRun{uint16(d.count % datesInPage), time}), true
		}
		page := d.count / datesInPage
		if d.count = min(count, (page+1)*datesInPage); d.count%datesInPage == 0 {
			d.write(page)
			d.last = nil
		}
	}
}

// of returns a thing's time, or 0.
func (d *dates) of(n uint64) request.Time {
	if n < d.first || n >= d.count {
		return 0
	}
	runs := d.last
	if page := n / datesInPage; page != d.count/datesInPage {
		runs = d.cache.get(page, d.read)
	}
	return runs[max(sort.Search(len(runs), func(i int) bool { return uint64(runs[i].start) > n%datesInPage }), 1)-1].time
}

// before returns how many things are earlier than a time, or will never have one.
func (d *dates) before(time request.Time) uint64 {
	return d.first + uint64(sort.Search(int(d.count-d.first), func(i int) bool { return d.of(d.first+uint64(i)) >= time }))
}

func (d *dates) write(page uint64) {
	d.store.Write(d.key.Plus(page), func(dst []byte) []byte {
		dst = codec.AppendInt(dst, len(d.last))
		var previous dateRun
		for _, run := range d.last {
			dst, previous = appendNumbers(dst, uint64(run.start-previous.start), uint64(run.time-previous.time)), run
		}
		return dst
	})
	d.dirty = false
}

func (d *dates) read(page uint64) (runs []dateRun) {
	d.store.Read(d.key.Plus(page), func(r *codec.Reader) {
		var run dateRun
		runs = readList(r, datesInPage, 2, func(r *codec.Reader) dateRun {
			run = dateRun{run.start + uint16(r.Int(datesInPage)), run.time + readTime(r)}
			return run
		})
		if len(runs) == 0 {
			r.Fail("no dates")
		}
	})
	return runs
}

func (d *dates) save(dst []byte) []byte {
	if d.dirty {
		d.write(d.count / datesInPage)
	}
	return appendNumbers(dst, d.first, d.count)
}

func (d *dates) load(r *codec.Reader) {
	if d.first, d.count = r.Uvarint(), r.Uvarint(); d.count > d.first && d.count%datesInPage != 0 {
		d.last = d.read(d.count / datesInPage)
	}
}

func readTime(r *codec.Reader) request.Time { return request.Time(r.Int(math.MaxUint32)) }

// A pageCache keeps a few decoded pages that never change. Only reads use it, so no trial can put a false one in.
type pageCache[T any] [8]struct {
	number uint64 // plus one
	page   T
}

func (c *pageCache[T]) get(number uint64, read func(uint64) T) T {
	slot := &c[number%uint64(len(c))]
	if slot.number != number+1 {
		slot.page = read(number) // first, since it may not return
		slot.number = number + 1
	}
	return slot.page
}

// appendStep stores a number as its distance from another, in either direction.
func appendStep(dst []byte, n, from uint64) []byte {
	step := int64(n - from)
	return codec.AppendUvarint(dst, uint64(step<<1^step>>63))
}

func readStep(r *codec.Reader, from uint64) uint64 {
	step := r.Uvarint()
	return from + (step>>1 ^ -(step & 1))
}
