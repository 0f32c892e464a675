package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"quorate/internal/base/invariant"
	"quorate/internal/base/objects"
	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
)

const (
	// After a failure the stream rests for between these, longer the more often it has failed within forgetFailures.
	shortestRest, longestRest, forgetFailures = 100 * time.Millisecond, time.Second, time.Minute
	// A stream saves its state at least every saveEvery, which reads some old objects back.
	saveEvery = time.Hour
	// lazyBytes of records are worth an entry though nothing waits for it.
	lazyBytes = 1 << 20
	// maxEntry bounds the bytes of records in an entry, unless it has only one. A store may lower that: see [Stream.Done].
	maxEntry = 8 << 20
	// maxQueued bounds the bytes of records that gather behind a write that hangs.
	maxQueued = 64 << 20
	// A stream keeps an entry's memory for the next, unless that is over maxSpare and was mostly unused.
	maxSpare = 64 << 10
	// entryCost is what an entry counts for beside its records, so that a log's objects are bounded as well as its bytes.
	entryCost = 4 << 10
)

// Source is what a stream asks of the signer.
type Source interface {
	// Needs returns the lowest keys of blocks and of history that a start from the disk's state reads.
	Needs() (round, epoch uint64)
	// Admit says why a run must leave a backup alone, or returns nil. It gets what [Stream.Found] has returned.
	Admit(*Last) error
	// Bridge reports whether a run may go on from an entry with some facts, and returns the epochs that lie between
	// that and the disk's state. See bridge.go. An error is the disk's.
	Bridge(facts store.Changes) (epochs []Epoch, ok bool, err error)
	// Describe is called for each whole entry. It returns the facts of a disk that is restored from that, and the
	// last round in which the signer may have signed a block.
	Describe() (facts store.Changes, round uint64)
	// Packs reports whether a save may write packs, which release 0.6.0 can't read.
	Packs() bool
	// Reached reports whether at has come, and otherwise has [Stream.Advance] called then.
	Reached(now, at time.Time) bool
}

// Stream writes a disk to its backup. It is for one goroutine, which also makes all appends to the disk's logs. It
// reads no clock, and leaves all calls of the store to jobs.
//
// Invariants: the newest whole entry in the store always makes a disk, so nothing that it needs is deleted before a
// later one is written. At most one job works on the log, and one on the state, or a sweep could delete what a
// save counts on.
type Stream struct {
	place      Place
	key        ed25519.PrivateKey
	disk       store.Disk
	logBytes   int
	entryBytes int    // see maxEntry
	packBytes  int    // see maxPack
	used       bool   // the place is the one in the disk's factPlace
	origin     []byte // the disk's factOrigin

	lossy bool // see factLossy

	run        *run // nil between runs
	busy       [lanes]*Job
	problems   [lanes]error
	asked, has uint64 // see [Stream.Ask]

	archived []checkpoint.Segment // see [Stream.TakeArchived]
	packs    catalog              // see [saver.known]; only a save's job uses it

	headAt   time.Time // when the head may last have been written
	failedAt time.Time
	rest     time.Duration
}

// run is an unbroken chain of entries. It begins with what the disk's logs hold, and saves a checkpoint of its own. Until
// then it may name an earlier run's: see bridge.go.
type run struct {
	surveyed
	open     bool // the queue takes the logs' records
	previous [32]byte
	idleFrom time.Time

	queue  []byte
	spare  []byte // the last entry's memory, for the next queue
	limit  int    // of the queue's length
	queued span   // of the queue
	spans  []span // of the entries from first on

	checkpoint *saved // the latest
	bridged    bool   // that is an earlier run's
	first      uint64 // the first entry that it needs
	named      uint64 // the ask with which an entry names it
	swept      bool
	savedAt    time.Time
	logged     int // the cost of the entries since the last save began
	whole      bool
	head       nextHead

	written             uint64 // the number of the last entry that the store has
	checked             uint64 // the same, at the last check
	checkedAt, listedAt time.Time
}

// span bounds the keys in an entry from above, for each log.
type span struct {
	number uint64
	ends   [logCount]uint64
}

type lane int

const (
	logLane lane = iota
	stateLane
	headLane
	checkLane
	lanes
)

// Job is some calls of the store. Hand it back to [Stream.Done].
type Job struct {
	// CPU, unless zero, is the most that a step needs. The remainder of its time is a wait for the store.
	CPU time.Duration

	run  *run
	lane lane
	size int // of the records that it writes
	work func(ctx context.Context, rest func()) error
	done func(now time.Time)    // after a success, if the run has not ended
	end  func(time.Time, error) // see [Aside]
	pace pace
}

// Run may be called in any goroutine. It reads the disk, which must stay open. For as long as the job is in no
// hurry, it calls rest after each short step.
func (j *Job) Run(ctx context.Context, rest func()) error {
	return j.work(ctx, func() {
		if j.pace.ahead() {
			rest()
		}
	})
}

// Paced reports whether the job stops resting when it falls behind the log.
func (j *Job) Paced() bool { return j.lane == stateLane }

// Appends reports whether the job works on the log. Such a job doesn't read the disk.
func (j *Job) Appends() bool { return j.lane == logLane || j.lane == headLane }

// NewStream returns a stream, and the disk to use from then on. The stream saves a checkpoint after logBytes of
// entries, or more while checkpoints are large: see pace.go.
func NewStream(p Place, key ed25519.PrivateKey, disk store.Disk, logBytes int) (*Stream, store.Disk) {
	s := &Stream{place: p, key: key, disk: disk, logBytes: logBytes, entryBytes: maxEntry, packBytes: maxPack}
	s.used, s.origin = bytes.Equal(disk.Facts.Get(factPlace), p.hash()), originOf(disk)
	s.lossy = disk.Facts.Get(factLossy) != nil
	disk.Blocks, disk.History = tap{disk.Blocks, s, blocksLog}, tap{disk.History, s, historyLog}
	return s, disk
}

// tap shows the stream every record, even those that the log goes on to forget. The backup's state is older than
// the disk's, and needs them.
type tap struct {
	store.Log
	stream *Stream
	log    int
}

func (t tap) Append(key uint64, record []byte) error {
	if s, r := t.stream, t.stream.run; r != nil && r.open {
		if r.add(t.log, key, record); len(r.queue) > r.limit {
			s.run, s.problems[logLane] = nil, errors.New("it doesn't keep up with the signer")
		}
	}
	return t.Log.Append(key, record)
}

func (r *run) add(log int, key uint64, record []byte) {
	if need := len(r.queue) + len(record); need > cap(r.queue) && !r.open { // by quarters, tens of MiB would be copied five times
		r.queue = slices.Grow(r.queue, need)
	}
	r.queue, r.queued.ends[log] = appendRecord(r.queue, log, key, record), max(r.queued.ends[log], key+1)
}

// Ask returns a number that [Stream.Has] reaches once the backup has all records and facts so far.
func (s *Stream) Ask() uint64 {
	s.asked++
	return s.asked
}

// Asked returns the last ask.
func (s *Stream) Asked() uint64 { return s.asked }

// Has returns the last ask that was met. It only rises.
func (s *Stream) Has() uint64 { return s.has }

// Whole reports whether the present run has written a whole entry.
func (s *Stream) Whole() bool { return s.run != nil && s.run.whole }

// Begun reports whether the present run has read the store, and found it not to be ahead of the disk.
func (s *Stream) Begun() bool { return s.run != nil && s.run.open }

// Problem returns the last failure that no success has made up for.
func (s *Stream) Problem() error {
	return cmp.Or(s.problems[:]...)
}

// Break ends the run, because the logs no longer lead on from the backup's state to the disk's.
func (s *Stream) Break() { s.run = nil }

// Abandon ends the run as if a write had failed.
func (s *Stream) Abandon(now time.Time, cause error) { s.fail(now, logLane, cause) }

// Done takes the result of [Job.Run].
func (s *Stream) Done(now time.Time, j *Job, err error) {
	invariant.Assert(s.busy[j.lane] == j, "a job is handed back once")
	s.busy[j.lane] = nil
	if j.lane == headLane {
		s.headAt = now
	}
	if j.size > 0 && errors.Is(err, objects.ErrTooLarge) {
		s.entryBytes = j.size / 2
	}
	if refused, ok := errors.AsType[overfull](err); ok {
		s.packBytes = refused.packBytes
	}
	switch {
	case j.run != s.run:
	case err != nil:
		s.fail(now, j.lane, err)
	default:
		j.done(now)
	}
}

// fail ends the run, unless the log can go on from a checkpoint that is in force.
func (s *Stream) fail(now time.Time, l lane, err error) {
	if now.Sub(s.failedAt) > forgetFailures {
		s.rest = 0
	}
	s.failedAt, s.rest = now, min(max(2*s.rest, shortestRest), longestRest)
	s.lossy = s.lossy || Lacks(err)
	if l == logLane || !s.run.whole || Lacks(err) {
		s.run, s.archived, l = nil, nil, logLane // the store may have lost those segments too
	}
	s.problems[l] = err
}

// Advance returns the jobs to start. An error is the disk's.
func (s *Stream) Advance(now time.Time, src Source) (jobs []*Job, err error) {
	if err := s.noteLossy(); err != nil {
		return nil, err
	}
	if r := s.run; r != nil && r.next > 0 && !r.open && !r.unknown {
		if err := s.open(now, src); err != nil {
			return nil, err
		}
	}
	if r := s.run; r != nil && r.checkpoint != nil && !r.whole {
		if err := s.notePlace(r); err != nil {
			return nil, err
		}
	}
	for l, next := range [lanes]func(time.Time, Source) *Job{s.logJob, s.stateJob, s.headJob, s.checkJob} {
		if s.busy[l] != nil {
			continue
		}
		if j := next(now, src); j != nil {
			j.run, j.lane, s.busy[l] = s.run, lane(l), j
			j.pace.from = s.run.logged
			jobs = append(jobs, j)
		}
	}
	if j := s.busy[stateLane]; j != nil {
		s.setPace(j)
	}
	return jobs, nil
}

// open fills the queue with what a start would read from the logs.
func (s *Stream) open(now time.Time, src Source) error {
	r := s.run
	if r.found != nil {
		if err := src.Admit(r.found); err != nil {
			s.fail(now, logLane, err)
			return nil
		}
	}
	if err := s.bridge(r, src); err != nil {
		s.run = nil
		return err
	}
	var from [logCount]uint64
	from[blocksLog], from[historyLog] = src.Needs()
	for log, l := range logsOf(s.disk) {
		if err := l.Read(from[log], func(key uint64, record []byte) bool { r.add(log, key, record); return true }); err != nil {
			s.run = nil
			return err
		}
	}
	r.open, r.limit = true, len(r.queue)+maxQueued
	return nil
}

func (s *Stream) logJob(now time.Time, src Source) *Job {
	switch r := s.run; {
	case r == nil && src.Reached(now, s.failedAt.Add(s.rest)):
		s.run = new(run)
		return s.surveyJob(s.run)
	case r == nil || !r.open:
	case len(r.queue) >= lazyBytes || r.checkpoint != nil && s.has < s.asked:
		return s.entryJob(r, src)
	case r.whole && r.head.sealed == nil && src.Reached(now, r.idleFrom.Add(checkEvery)):
		head := r.head.hash
		return &Job{work: func(ctx context.Context, _ func()) error { return s.place.checkHead(ctx, head) }, done: func(now time.Time) { r.idleFrom = now }}
	}
	return nil
}

func (s *Stream) surveyJob(r *run) *Job {
	var found surveyed
	used, origin := s.used, s.origin
	return &Job{
		work: func(ctx context.Context, _ func()) (err error) {
			found, err = s.place.survey(ctx, used, origin)
			return err
		},
		done: func(now time.Time) { r.surveyed, r.checkedAt, r.listedAt, s.headAt = found, now, now, now },
	}
}

// entryJob writes the queue, or as much as an entry may hold. Only the entry that empties the queue can be whole.
func (s *Stream) entryJob(r *run, src Source) *Job {
	e := &entry{number: r.next, previous: r.previous}
	e.records, r.queue = splitRecords(r.queue, s.entryBytes)
	r.spans, r.logged = append(r.spans, span{r.next, r.queued.ends}), r.logged+entryCost+len(e.records)
	r.next++
	if len(r.queue) == 0 {
		r.queue, r.spare, r.queued, r.limit = r.spare, nil, span{}, maxQueued
	}
	if len(r.queue) == 0 && r.checkpoint != nil {
		e.checkpoint, e.first = r.checkpoint.hash, r.first
		e.facts, e.round = src.Describe()
		e.facts[factOrigin] = encodeOrigin(r.store)
	}
	var sealed []byte
	var headed bool
	asked, to, mustHead := s.asked, r.store, !r.headed
	return &Job{
		size: len(e.records),
		work: func(ctx context.Context, _ func()) error {
			err := s.place.checkIdentity(ctx, to)
			if err == nil {
				sealed = s.place.seal(e, s.key)
				headed, err = s.place.create(ctx, e, sealed, mustHead)
			}
			return err
		},
		done: func(now time.Time) {
			r.previous, r.written, r.idleFrom = e.hash, e.number, now
			if cap(e.records) <= max(maxSpare, min(8*len(e.records), 2*lazyBytes)) { // the store has had only the sealed copy
				r.spare = e.records[:0]
			}
			if e.whole() {
				s.has, r.whole, s.problems[logLane] = asked, true, nil
				s.lossy = false // a run that follows a loss has saved its own checkpoint
				s.noteWhole(now, e, sealed, headed)
			}
		},
	}
}

func (s *Stream) stateJob(now time.Time, src Source) *Job {
	switch r := s.run; {
	case r == nil || !r.open || !src.Reached(now, s.failedAt.Add(s.rest)):
	case r.checkpoint == nil:
		return s.saveJob(r, src)
	case s.has < r.named: // the checkpoint before is still in force
	case !r.swept && s.busy[checkLane] != nil: // which may be looking for that one's objects
	case !r.swept:
		return s.sweepJob(r)
	case r.bridged || r.logged >= s.saveAfter() || s.problems[stateLane] != nil || src.Reached(now, r.savedAt.Add(saveEvery)):
		return s.saveJob(r, src)
	}
	return nil
}

// saveJob saves the state as it is when the job runs. That may be a later one than now, which needs no more of the log.
func (s *Stream) saveJob(r *run, src Source) *Job {
	round, epoch := src.Needs()
	unneeded, first := len(r.spans), r.next
	if i := slices.IndexFunc(r.spans, func(s span) bool { return s.ends[blocksLog] > round || s.ends[historyLog] > epoch }); i >= 0 {
		unneeded, first = i, r.spans[i].number
	}
	var result *saved
	used, seed := s.used, uint64(binary.BigEndian.Uint32(r.previous[:]))
	r.logged = 0
	if r.checkpoint == nil || r.bridged { // members that start together then save in turn
		r.logged = -s.place.Member * s.logBytes / s.place.Charter.Size()
	}
	j, last, packBytes := new(Job), r.lastRoot(), 0
	if src.Packs() {
		packBytes = s.packBytes
	}
	j.work = func(ctx context.Context, rest func()) (err error) {
		frozen := store.AtLeisure(s.disk.State).Snapshot()
		saver := saver{Place: s.place, state: frozen, step: j.pace.stepper(rest), packBytes: packBytes, known: &s.packs}
		result, err = saver.save(ctx, last, used, seed)
		return errors.Join(err, frozen.Close())
	}
	j.done = func(now time.Time) {
		result.work = int(j.pace.done.Load())
		r.checkpoint, r.first, r.named, r.swept, r.savedAt = result, first, s.Ask(), false, now
		r.bridged, s.archived = false, result.archived
		r.spans, s.problems[stateLane] = slices.Delete(r.spans, 0, unneeded), nil
	}
	return j
}

// lastRoot returns the hash of the checkpoint that was saved last, by this run or an earlier one, or zero.
func (r *run) lastRoot() (hash [32]byte) {
	switch {
	case r.checkpoint != nil:
		return r.checkpoint.hash
	case r.last != nil:
		return r.last.checkpoint
	}
	return hash
}

func (s *Stream) sweepJob(r *run) *Job {
	first, last, needs, surplus := r.first, r.written, r.checkpoint.needs, slices.Clip(r.checkpoint.surplus)
	j := new(Job)
	j.work = func(ctx context.Context, rest func()) error {
		return s.place.sweep(ctx, first, last, needs, surplus, j.pace.stepper(rest))
	}
	j.done = func(now time.Time) {
		r.swept, r.checkpoint.surplus, s.problems[stateLane] = true, nil, nil
		r.checked, r.checkedAt, r.listedAt = last, now, now // the sweep has listed all
	}
	return j
}
