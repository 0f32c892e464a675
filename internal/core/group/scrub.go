package group

import (
	"encoding/binary"
	"errors"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
)

var keyScrub = []byte("\x00replica/scrub") // when the last pass ended, and the segment at which this one stands

// Upkeep describes the state's health on the disk.
type Upkeep struct {
	Damaged    int       // segments that wait for a peer's copy
	Mended     uint64    // segments, in this run
	Scrubbed   uint64    // bytes that were checked in this run
	Scrubbing  bool      // a pass has begun and not ended
	ScrubbedAt time.Time // when the last pass ended; zero if none has
}

// scrubber keeps the place of the scrub, which reads the whole state in passes, so that damage to old pages
// is mended before it gathers. It has no pace of its own: the caller decides when to take a step.
type scrubber struct {
	next    string
	endedAt time.Time
	bytes   uint64
}

func readScrubber(stored []byte) (s scrubber) {
	in := codec.NewReader(stored)
	if seconds := in.Uvarint(); seconds > 0 {
		s.endedAt = time.Unix(int64(seconds), 0)
	}
	s.next = string(in.Bytes(checkpoint.MaxKey))
	return s
}

func (s *scrubber) append(dst []byte) []byte {
	return codec.AppendBytes(binary.AppendUvarint(dst, uint64(max(s.endedAt.Unix(), 0))), s.next)
}

// Scrub is one step of the scrub.
type Scrub struct {
	disk  store.Disk
	epoch uint64 // of the stored checkpoint
	from  string
	bytes uint64
	done  checkpoint.Scrubbed
}

// Scrub returns the next step, which reads about the given number of bytes. Hand it back to
// [Member.Scrubbed] before asking for another.
func (m *Member) Scrub(bytes uint64) *Scrub {
	return &Scrub{disk: m.disk, epoch: NeededHistory(m.disk.Facts), from: m.scrubber.next, bytes: bytes}
}

// Run does the disk work. It may run in any goroutine. A pass ends with the parts of the logs that a start needs.
func (s *Scrub) Run() (err error) {
	frozen := store.AtLeisure(s.disk.State).Snapshot()
	defer func() { _ = frozen.Close() }()
	if s.done, err = checkpoint.Scrub(frozen, s.from, s.bytes); err != nil || s.done.Next != "" {
		return err
	}
	// Only a start reads these. Damage to them must not gather until a power loss starts all signers at once.
	each := func(uint64, []byte) bool { return true }
	return errors.Join(s.disk.Blocks.Read(0, each), s.disk.History.Read(s.epoch, each))
}

// Scrubbed takes the result of [Scrub.Run].
func (m *Member) Scrubbed(now time.Time, step *Scrub, err error) {
	if !m.OK(err) {
		return
	}
	for _, id := range step.done.Damaged {
		m.repairer.examine(id)
	}
	s := &m.scrubber
	if s.next, s.bytes = step.done.Next, s.bytes+step.done.Bytes; s.next == "" {
		s.endedAt = now
		_, _, _ = checkpoint.ReadStatus(m.disk.State) // the store lists a bad certificate
	}
	if s.next == "" || m.state == nil || !m.state.mayBeWriting() { // or the loop would wait for that write; a later step notes the place
		m.set(keyScrub, s.append(nil))
	}
}

// Upkeep describes the state's health on the disk.
func (m *Member) Upkeep() Upkeep {
	s := &m.scrubber
	return Upkeep{len(m.repairer.damaged), m.repairer.mended, s.bytes, s.next != "", s.endedAt}
}
