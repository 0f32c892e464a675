package group

import (
	"crypto/ed25519"
	"encoding/binary"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/crypto/edsig"
	"quorate/internal/identity/charter"
)

// factLapses holds the latest [Lapse] of each member that has had one.
const factLapses store.Fact = "group/lapses"

// A Lapse is a member's signed word that it may go on without its backup. From then on, a backup of that member may
// be behind unless it claims this number. A member's numbers rise.
type Lapse struct {
	Member    int
	Number    uint64
	Signature [ed25519.SignatureSize]byte
}

func (l Lapse) signed(c *charter.Charter) []byte {
	group := c.Fingerprint()
	return binary.AppendUvarint(codec.AppendInt(append(codec.AppendBytes(nil, "quorate lapse"), group[:]...), l.Member), l.Number)
}

func appendLapses(dst []byte, list []Lapse) []byte {
	dst = codec.AppendInt(dst, len(list))
	for _, l := range list {
		dst = append(binary.AppendUvarint(codec.AppendInt(dst, l.Member), l.Number), l.Signature[:]...)
	}
	return dst
}

func readLapses(r *codec.Reader, size int) (list []Lapse) {
	for range r.Count(size, ed25519.SignatureSize) {
		l := Lapse{Member: r.Int(size - 1), Number: r.Uvarint()}
		r.Fill(l.Signature[:])
		list = append(list, l)
	}
	return list
}

// BackupStatus is the part of a [PeerStatus] that is about backups.
type BackupStatus struct {
	Lapses   []Lapse // all that the sender knows
	Recorded uint64  // the peer's last lapse that the sender would still know after a restore
	Knew     uint64  // the peer's last lapse that it knows of; only release 0.5.0 reads it
	Records  bool    // it expects to record another in time
}

func (s BackupStatus) append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(appendLapses(dst, s.Lapses), s.Recorded), s.Knew)
	// With the last two, earlier releases let a restored backup pass for current.
	return codec.AppendBool(codec.AppendBool(codec.AppendBool(dst, s.Records), false), false)
}

func readBackupStatus(r *codec.Reader, size int) BackupStatus {
	s := BackupStatus{Lapses: readLapses(r, size), Recorded: r.Uvarint(), Knew: r.Uvarint(), Records: r.Bool()}
	_, _ = r.Bool(), r.Bool()
	return s
}

// lapses keeps every member's latest lapse.
type lapses struct {
	*env
	latest   []Lapse // by member; the number is zero for none
	changed  bool    // since they were stored
	storedAt time.Time
}

func newLapses(e *env) lapses {
	ls := lapses{env: e, latest: make([]Lapse, e.cfg.Charter.Size())}
	for _, l := range readLapses(codec.NewReader(e.disk.Facts.Get(factLapses)), len(ls.latest)) {
		if ls.genuine(l) { // a retired identity's says nothing of its successor's backup
			ls.latest[l.Member] = l
		}
	}
	return ls
}

func (ls *lapses) genuine(l Lapse) bool {
	return edsig.Verify(ls.parser.Group.Keys[l.Member], l.signed(ls.cfg.Charter), l.Signature[:])
}

func (ls *lapses) own() uint64 { return ls.latest[ls.self].Number }

func (ls *lapses) list() (list []Lapse) {
	for _, l := range ls.latest {
		if l.Number > 0 {
			list = append(list, l)
		}
	}
	return list
}

// hear takes a peer's list, up to the first forgery.
func (ls *lapses) hear(list []Lapse) {
	for _, l := range list {
		if l.Number <= ls.latest[l.Member].Number {
			continue
		}
		if !ls.genuine(l) {
			return
		}
		ls.latest[l.Member], ls.changed = l, true
	}
}

// sign makes the member's next lapse. Its number follows the clock, since an emptied disk may not know the last one.
func (ls *lapses) sign(now time.Time) {
	l := Lapse{Member: ls.self, Number: max(ls.own()+1, uint64(max(now.UnixMilli(), 0)))}
	copy(l.Signature[:], ed25519.Sign(ls.cfg.Identity, l.signed(ls.cfg.Charter)))
	ls.latest[ls.self], ls.changed = l, true
}

// store writes any changes, and reports whether it did. It is paced, since a liar can sign any number of lapses.
func (ls *lapses) store(now time.Time) bool {
	if !ls.changed || !ls.Reached(now, ls.storedAt.Add(probeInterval)) || !ls.put(factLapses, appendLapses(nil, ls.list())) {
		return false
	}
	ls.changed, ls.storedAt = false, now
	return true
}
