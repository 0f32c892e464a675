package order

import (
	"encoding/binary"
	"slices"
	"time"

	"quorate/internal/base/codec"
)

const (
	soundEvery = 200 * time.Millisecond
	// A round trip is the least of so many samples, since a busy signer reads late and would seem far away.
	keptTrips = 12
	// Of a peer that is far anyway, only so many count. The cohort waits for a link that has slowed until its figure shows that.
	keptFarTrips = 3
	// staleSounding is when a sounding has been held too long to be echoed: two clocks' rates differ.
	staleSounding = 2 * time.Second
	// farthest caps what anybody reports, and so the waits that a liar can add.
	farthest = 2 * maxRoundTime
	// notice is how many rounds ahead a signer announces new figures. All then change their cohort in the same round,
	// and no slot is supported by some and not by the rest.
	notice = 3
)

// Sounding measures the round trip between two signers, and tells the sender's other measurements. Signers send them
// only beside their blocks, so an idle group stays silent. Only timing rests on them.
type Sounding struct {
	Peer  int    // to whom it goes, or from whom it came
	Stamp uint64 // the sender's clock, in microseconds
	Echo  uint64 // the peer's last stamp, plus the time that the sender has held it; or zero
	Survey
}

// Survey is what one signer has measured. It changes a figure only when that has moved well away, so that all
// signers work with the same figures nearly all the time.
type Survey struct {
	From  uint64          // the top round from which it counts
	Write time.Duration   // from signing a block until it may leave
	Trips []time.Duration // by peer; zero if unknown
}

// sounder keeps every signer's last [Survey].
type sounder struct {
	self      int
	measured  Survey   // the signer's own, as it stands
	announced []Survey // by signer
	surveys   []Survey // those that count
	changes   uint64   // of those

	origin time.Time // of the stamps
	sentAt time.Time
	write  time.Duration // smoothed
	peers  []sounded
}

// sounded is the exchange with one peer.
type sounded struct {
	stamp   uint64
	heardAt time.Time
	trips   []time.Duration // the latest samples
}

func newSounder(size, self int) *sounder {
	blank := slices.Repeat([]Survey{{Trips: make([]time.Duration, size)}}, size)
	return &sounder{
		self: self, measured: Survey{Trips: make([]time.Duration, size)}, announced: blank, surveys: slices.Clone(blank),
		peers: make([]sounded, size),
	}
}

func (s Survey) sameFigures(other Survey) bool {
	return s.Write == other.Write && slices.Equal(s.Trips, other.Trips)
}

// advance lets the surveys count whose round has come.
func (s *sounder) advance(top uint64) {
	for signer, next := range s.announced {
		if next.From != s.surveys[signer].From && next.From <= top {
			s.adopt(signer)
		}
	}
}

func (s *sounder) adopt(signer int) {
	s.surveys[signer] = s.announced[signer]
	s.changes++
}

// stamp runs by the monotonic clock. It begins at the wall clock, so that no echo from an earlier run looks recent.
func (s *sounder) stamp(now time.Time) uint64 {
	if s.origin.IsZero() {
		s.origin = now
	}
	return uint64(s.origin.UnixMicro() + now.Sub(s.origin).Microseconds())
}

func (s *sounder) Soundings(now time.Time, top uint64) (due []Sounding) {
	if since := now.Sub(s.sentAt); 0 <= since && since < soundEvery {
		return nil
	}
	s.sentAt = now
	own := s.announced[s.self]
	if own.From <= top && !own.sameFigures(s.measured) {
		s.adopt(s.self)
		own = Survey{From: top + notice, Write: s.measured.Write, Trips: slices.Clone(s.measured.Trips)}
		s.announced[s.self] = own
	}
	for peer := range Everyone(len(s.peers)).Without(s.self).All() {
		m, p := Sounding{Peer: peer, Stamp: s.stamp(now), Survey: own}, s.peers[peer]
		if held := now.Sub(p.heardAt); 0 <= held && held < staleSounding {
			m.Echo = p.stamp + uint64(held.Microseconds())
		}
		due = append(due, m)
	}
	return due
}

func (s *sounder) Hear(now time.Time, m Sounding) {
	if last := s.announced[m.Peer]; last.From != m.From || !last.sameFigures(m.Survey) {
		s.adopt(m.Peer) // it announces nothing new before the last counts
		s.announced[m.Peer] = m.Survey
	}
	p, stamp := &s.peers[m.Peer], s.stamp(now)
	// What a stalled link has held comes all at once. That is one sample, or the cohort would change just when the stall is over.
	bunched := now.Sub(p.heardAt) < soundEvery/2
	p.stamp, p.heardAt = m.Stamp, now
	if m.Echo == 0 || m.Echo > stamp {
		return
	}
	trip := time.Duration(min(stamp-m.Echo, uint64(farthest.Microseconds()))) * time.Microsecond
	if last := len(p.trips) - 1; bunched && last >= 0 {
		trip, p.trips = min(trip, p.trips[last]), p.trips[:last]
	}
	p.trips = append(p.trips[max(len(p.trips)+1-keptTrips, 0):], max(trip, time.Millisecond))
	least := slices.Min(p.trips)
	if least >= farFrom {
		least = slices.Min(p.trips[max(len(p.trips)-keptFarTrips, 0):])
	}
	report(&s.measured.Trips[m.Peer], least)
}

// noteWrite takes the time that one of the signer's own blocks has waited for its disk.
func (s *sounder) noteWrite(took time.Duration) {
	s.write += (min(max(took, 0), farthest) - s.write) / 16
	report(&s.measured.Write, s.write)
}

// report changes one of the signer's own figures, if it is out by enough. It rounds as the encoding does.
func report(figure *time.Duration, measured time.Duration) {
	measured = measured.Truncate(time.Millisecond)
	if (measured-*figure).Abs() > *figure/16+2*time.Millisecond || *figure == 0 && measured > 0 {
		*figure = measured
	}
}

// trip returns the round trip between two signers, by the one that has found it longer.
func (s *sounder) trip(a, b int) time.Duration {
	if a == b {
		return 0
	}
	if trip := max(s.surveys[a].Trips[b], s.surveys[b].Trips[a]); trip > 0 {
		return trip
	}
	return unmeasured
}

// unmeasured is longer than any trip that is known.
const unmeasured = 100 * farthest

// hop returns the mean time from one signer's signing a block until the other has it, over both directions.
func (s *sounder) hop(a, b int) time.Duration {
	return (s.trip(a, b) + s.surveys[a].Write + s.surveys[b].Write) / 2
}

// Append appends the encoding of m, without its peer.
func (m Sounding) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, m.Stamp), m.Echo)
	dst = codec.AppendInt(binary.AppendUvarint(dst, m.From), int(m.Write.Milliseconds()))
	for _, trip := range m.Trips {
		dst = codec.AppendInt(dst, int(trip.Milliseconds()))
	}
	return dst
}

// ReadSounding reads what [Sounding.Append] wrote.
func (g *Group) ReadSounding(r *codec.Reader) Sounding {
	figure := func() time.Duration { return time.Duration(r.Int(int(farthest.Milliseconds()))) * time.Millisecond }
	m := Sounding{Stamp: r.Uvarint(), Echo: r.Uvarint(), Survey: Survey{From: ReadRound(r), Write: figure()}}
	for range g.size() {
		m.Trips = append(m.Trips, figure())
	}
	return m
}
