package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/core/catchup"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/replica"
)

// The liar has the lowest number, so it is asked first. Without the laggard there is no quorum.
const slowLiar, lateSigner, deadSigner = 0, 6, 5

// slowSource is a liar that gives a laggard only true history and state, but as little as it can.
type slowSource struct {
	*calm
	padding     int           // bytes of made-up links in each certificate
	delay       time.Duration // of its replies
	honestDelay time.Duration // of the others' replies
	lostUntil   time.Duration // the others' replies are lost until then
	nudges      bool          // while a query is open, it shows the laggard one more round of old blocks
}

func newCalmWithManyCheckpoints(t *testing.T) *calm {
	c := newCalm(t, 1, 1000)
	c.limits.CheckpointEpochs = 128
	c.keepDown(0, 1, 2, 3, 4, 5, 6)
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	c.play(time.Second)
	return c
}

// newSlowSource leaves the laggard down and far behind. Only the liar is sure to keep all history.
func newSlowSource(t *testing.T, missed time.Duration, historyBytes int64) *slowSource {
	c := newCalmWithManyCheckpoints(t)
	c.limits.HistoryBytes = historyBytes
	c.keepDown(1, 2, 3, 4, 5, lateSigner)
	c.bringUp(1, 2, 3, 4, 5)
	c.payFor(missed)
	c.play(4 * time.Second)
	c.keepDown(deadSigner)
	c.nodes[slowLiar].liar = newQuietLiar(c.nodes[slowLiar])
	return &slowSource{calm: c}
}

// cutChunk cuts a chunk of history down to just over size bytes, with a certificate that still holds.
func (s *slowSource) cutChunk(chunk []byte, size int) (cut []byte) {
	r := codec.NewReader(chunk)
	var links []receipt.Hash
	for data := r.Bytes(len(chunk)); len(data) > 0; data = r.Bytes(len(chunk)) {
		record, err := catchup.DecodeRecord(s.parser.Group, data)
		must(err)
		if len(cut) <= size {
			cut = codec.AppendBytes(cut, data)
		} else {
			links = append(links, receipt.Node(record.Facts, record.Context(s.parser.Group.ID)))
		}
	}
	certificate := receipt.ReadCertificate(r)
	certificate.Links = slices.Concat(links, certificate.Links, make([]receipt.Hash, s.padding/len(receipt.Hash{})))
	return certificate.Append(codec.AppendBytes(cut, ""))
}

func (s *slowSource) shorten(subject catchup.Subject, body []byte) []byte {
	switch {
	case len(body) == 0 || subject == catchup.Offer:
		return body
	case subject == catchup.Epochs:
		return s.cutChunk(body, 0)
	}
	return body[:1]
}

func (s *slowSource) showRound(round uint64) {
	for author := range lateSigner {
		if b := s.rounds[round][author]; b != nil {
			s.show(b, lateSigner)
		}
	}
}

func (s *slowSource) run() {
	subjects := map[uint64]catchup.Subject{}
	s.setScript(func(from *node, to int, m replica.Message) replica.Message {
		switch m := m.(type) {
		case *order.Block:
			if from.member == slowLiar {
				return nil
			}
		case catchup.Query:
			subjects[m.ID] = m.Subject
			if s.nudges && from.member == lateSigner {
				s.showRound(s.report(lateSigner).Round + 1)
			}
		case catchup.Reply:
			p, delay := s.nodes[to].process, s.honestDelay
			if from.member == slowLiar {
				m.Body, delay = s.shorten(subjects[m.ID], m.Body), s.delay
			}
			if from.member == slowLiar || s.now >= s.lostUntil {
				p.after(delay, func(now time.Time) { p.replica.Receive(now, from.member, m) })
			}
			return nil
		}
		return m
	})
	s.bringUp(lateSigner)
	s.play(max(s.lostUntil-s.now, 0))
	began := s.now
	if _, paid := s.pay(); !paid || s.now-began > 5*time.Second {
		s.t.Errorf("paid is %v after %v (%v):\n%s", paid, s.now-began, s.Err, s.describe())
	}
}

func TestPaddedHistoryDoesNotKeepALaggardFromCopying(t *testing.T) {
	s := newSlowSource(t, 4*time.Second, 1)
	s.padding, s.delay = s.limits.ChunkSize, 200*time.Millisecond
	s.run()
}

func TestAnEpochDecidedMeanwhileDoesNotVoidAChunk(t *testing.T) {
	s := newSlowSource(t, 1500*time.Millisecond, 1<<30)
	s.nudges, s.delay, s.honestDelay = true, 100*time.Millisecond, 100*time.Millisecond
	s.run()
}

func TestPeersThatOnceFailedAreTriedAgainWhileALiarTrickles(t *testing.T) {
	for name, prepare := range map[string]func(*node){"a laggard": func(*node) {}, "an empty disk": (*node).wipe} {
		t.Run(name, func(t *testing.T) {
			s := newSlowSource(t, 4*time.Second, 1)
			prepare(s.nodes[lateSigner])
			s.delay, s.lostUntil = 200*time.Millisecond, s.now+10*time.Second
			s.run()
		})
	}
}

// A chunk takes longer than a peer is first waited for, and the manifest doesn't.
func TestAStateIsCopiedOverSlowLinks(t *testing.T) {
	const perByte = time.Second / (1 << 20)
	c := newCalm(t, 1, 70_000)
	c.setScript(func(from *node, to int, m replica.Message) replica.Message {
		reply, ok := m.(catchup.Reply)
		if !ok {
			return m
		}
		p := c.nodes[to].process
		p.after(time.Duration(len(reply.Body))*perByte, func(now time.Time) { p.replica.Receive(now, from.member, m) })
		return nil
	})
	c.keepDown(0, 1)
	c.nodes[lateSigner].wipe()
	c.bringUp(lateSigner)
	if _, paid := c.pay(); !paid {
		t.Errorf("nothing is paid (%v):\n%s", c.Err, c.describe())
	}
}

// A checkpoint stays in memory until it is certified, so a replay must not run far ahead of that.
func TestALongReplayIsStoredAsItGoes(t *testing.T) {
	for name, lies := range map[string]bool{"slow honest peers": false, "a liar with late certificates": true} {
		t.Run(name, func(t *testing.T) {
			s := newSlowSource(t, 4*time.Second, 1<<30)
			s.limits.ChunkSize = 32 << 10
			s.keepDown(1, 2, 3, 4)
			s.bringUp(1, 2, 3, 4)
			if !lies {
				s.keepDown(slowLiar)
			}
			s.setScript(func(from *node, to int, m replica.Message) replica.Message {
				reply, ok := m.(catchup.Reply)
				if !ok {
					return m
				}
				p, delay := s.nodes[to].process, 280*time.Millisecond
				if from.member == slowLiar {
					reply.Body, delay = s.cutChunk(reply.Body, s.limits.ChunkSize), 20*time.Millisecond
				}
				p.after(delay, func(now time.Time) { p.replica.Receive(now, from.member, reply) })
				return nil
			})
			s.bringUp(lateSigner)
			s.readBalance(s.nodes[1])
			var unstored uint64
			level := s.playUntil(time.Minute, func() bool {
				stored, _ := replicated(s.nodes[lateSigner].disk)
				unstored = max(unstored, s.report(lateSigner).Epoch-stored)
				return s.report(lateSigner).Ready
			})
			if !level || unstored > 4*uint64(s.limits.CheckpointEpochs) {
				t.Errorf("level is %v, and %d epochs were only in memory (%v):\n%s", level, unstored, s.Err, s.describe())
			}
		})
	}
}

// A copy fails the signer's open calls, and makes it recover anew. This signer is only 40 ms from the
// others, but the liar is next to it, claims to be far ahead, and has no history.
func TestALiarCannotMakeASignerThatKeepsUpCopyTheState(t *testing.T) {
	c := newCalmWithManyCheckpoints(t)
	for peer := 1; peer < lateSigner; peer++ {
		c.net.links[peer][lateSigner].delay = 40 * time.Millisecond
	}
	c.nodes[slowLiar].liar = newQuietLiar(c.nodes[slowLiar])
	forHistory := map[uint64]bool{}
	c.setScript(func(from *node, to int, m replica.Message) replica.Message {
		if q, ok := m.(catchup.Query); ok {
			forHistory[q.ID] = q.Subject == catchup.Epochs
		}
		if from.member != slowLiar || to != lateSigner {
			return m
		}
		switch m := m.(type) {
		case group.PeerStatus:
			m.Offers = 1 << 40
			return m
		case catchup.Reply:
			if forHistory[m.ID] {
				m.Body = nil
			}
			return m
		}
		return nil
	})
	c.connect(c.nodes[slowLiar], c.nodes[lateSigner])
	c.payFor(10 * time.Second)
	if copies := c.report(lateSigner).Snapshots; copies > 0 {
		t.Errorf("it copied the state %d times", copies)
	}
}
