package peer

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/openfiles"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/identity/tlsid"
)

func TestMessagesArriveWholeAndInOrder(t *testing.T) {
	t.Parallel()
	source := rand.NewChaCha8([32]byte{})
	for _, lane := range []Lane{Live, Bulk} {
		// Only one side can dial, and each in turn is the first to want the lane.
		for first := range 2 {
			x, y := newHost(t), newHost(t)
			ends := []*member{x.join(t, treasury(0), 0, ""), y.join(t, treasury(0), 1, x.Addr())}
			eventually(t, "both connect", func() bool { return ends[0].connected.Load() > 0 && ends[1].connected.Load() > 0 })
			var msgs [][]byte
			total := 0
			for _, size := range []int{1, 0, maxPiece - 1, maxPiece, maxPiece + 1, lane.MaxMessage(), 7} {
				msg := make([]byte, size)
				_, _ = source.Read(msg)
				msgs, total = append(msgs, msg), total+size
			}
			for _, from := range []int{first, 1 - first} {
				ends[from].Send(1-from, lane, msgs...)
				for _, want := range msgs {
					if d := ends[1-from].next(t); d.from != from || d.lane != lane || !bytes.Equal(d.msg, want) {
						t.Fatalf("got %d bytes from %d on lane %d, want %d", len(d.msg), d.from, d.lane, len(want))
					}
				}
			}
			if got, want := ends[0].other(), (PeerState{true, true, "", uint64(total), uint64(total)}); got != want {
				t.Errorf("got %+v, want %+v", got, want)
			}
		}
	}
}

func TestGroupsShareOneLinkAndComeAndGoAlone(t *testing.T) {
	t.Parallel()
	x, y := newHost(t), newHost(t)
	var ends [][2]*member
	for i := range 20 {
		ends = append(ends, [2]*member{x.join(t, treasury(i), 0, y.Addr()), y.join(t, treasury(i), 1, x.Addr())})
	}
	for i, both := range ends {
		talk(t, both[0], both[1], string(rune('a'+i)))
	}
	x.awaitTicks(t, 3)
	eventually(t, "one link is left", func() bool { return x.linkCount() == 1 && y.linkCount() == 1 })

	before := ends[1][0].connected.Load()
	ends[0][1].Leave()
	eventually(t, "the peer is told", func() bool { return strings.Contains(ends[0][0].other().Problem, "is not serving") })
	talk(t, ends[0][0], y.join(t, treasury(0), 1, x.Addr()), "again")
	if x.awaitTicks(t, 3); ends[1][0].connected.Load() != before {
		t.Error("a neighbour was reconnected")
	}
	if _, err := x.Join(treasury(1).Committee, treasury(1).Keys[0].Identity, make([]string, 3), nil); err == nil {
		t.Error("joined a group twice")
	}
}

func TestOneKeyOnManyHostsAndManyKeysOnOne(t *testing.T) {
	t.Parallel()
	x, y, z := newHost(t), newHost(t), newHost(t)
	pairs := [][2]*member{
		{x.join(t, treasury(0), 0, y.Addr()), y.join(t, treasury(0), 1, x.Addr())},
		{x.join(t, treasury(1), 0, z.Addr()), z.join(t, treasury(1), 1, x.Addr())},
		{y.join(t, treasury(2), 0, x.Addr()), x.join(t, treasury(2), 1, y.Addr())},
		{x.join(t, treasury(3), 0, x.Addr()), x.join(t, treasury(3), 1, x.Addr())},
	}
	for i, both := range pairs {
		talk(t, both[0], both[1], string(rune('a'+i)))
	}
}

func TestAPeerRestartsOrMoves(t *testing.T) {
	t.Parallel()
	x, y := newHost(t), newHost(t)
	a := x.join(t, treasury(0), 0, y.Addr())
	talk(t, a, y.join(t, treasury(0), 1, ""), "first")

	check(t, y.Close())
	eventually(t, "the loss is seen", func() bool { return !a.other().Connected })
	y = newHostAt(t, y.Addr(), protocolVersion)
	talk(t, a, y.join(t, treasury(0), 1, ""), "restarted")

	check(t, y.Close())
	y = newHost(t)
	talk(t, a, y.join(t, treasury(0), 1, x.Addr()), "moved, and dials")

	check(t, y.Close())
	y = newHost(t)
	a.SetEndpoints([]string{"", y.Addr(), ""})
	talk(t, a, y.join(t, treasury(0), 1, ""), "moved, and is dialled")
	eventually(t, "the handler hears of each link", func() bool { return a.connected.Load() >= 4 })
}

// behindProxies returns two members that dial each other through proxies.
func behindProxies(t testing.TB, delay time.Duration) (a, b *member, x *host, proxies [2]*proxy) {
	x, y := newHost(t), newHost(t)
	proxies = [2]*proxy{newProxy(t, x), newProxy(t, y)}
	for _, p := range proxies {
		p.delay.Store(int64(delay))
	}
	a, b = x.join(t, treasury(0), 0, proxies[1].Addr().String()), y.join(t, treasury(0), 1, proxies[0].Addr().String())
	talk(t, a, b, "before")
	return a, b, x, proxies
}

func TestASilentLinkIsReplaced(t *testing.T) {
	t.Parallel()
	a, b, x, proxies := behindProxies(t, 0)
	proxies[0].era.Add(1)
	proxies[1].era.Add(1)
	eventually(t, "the silence is seen", func() bool { return a.other().Problem != "" })
	x.awaitTicks(t, 3) // so that dials hang too
	proxies[0].era.Add(1)
	proxies[1].era.Add(1)
	talk(t, a, b, "after")
}

func TestASlowLinkStaysUp(t *testing.T) {
	t.Parallel()
	a, b, x, proxies := behindProxies(t, 0)
	x.awaitTicks(t, 3)
	before := a.connected.Load()
	proxies[0].delay.Store(int64(time.Second))
	proxies[1].delay.Store(int64(time.Second))
	talk(t, a, b, "slowly")
	if x.awaitTicks(t, deadTicks); a.connected.Load() != before || a.other().Problem != "" {
		t.Errorf("reconnected %d times: %+v", a.connected.Load()-before, a.other())
	}
}

func TestASlowLinkComesUp(t *testing.T) {
	t.Parallel()
	behindProxies(t, 600*time.Millisecond) // too slow for a hasty attempt
}

func TestSignersThatDisagreeSayWhy(t *testing.T) {
	t.Parallel()
	otherPolicy := treasury(0, func(c *charter.Charter) { c.Policy.MaxAmount = 12345678 })
	replace := func(member int) *chartertest.Group {
		key := chartertest.Key("another")
		g := treasury(0, func(c *charter.Charter) { c.Members[member].Identity = key.Public().(ed25519.PublicKey) })
		g.Keys[member].Identity = key
		return g
	}
	for reason, theirs := range map[string]struct {
		group   *chartertest.Group
		version uint32
	}{
		"its charter differs":                   {otherPolicy, protocolVersion},
		"is not serving the charter":            {treasury(1), protocolVersion},
		"has this signer's identity key":        {replace(0), protocolVersion},
		"has another identity key":              {replace(1), protocolVersion},
		"version 3: it runs an earlier release": {treasury(0), 2},
		"this signer must be upgraded":          {treasury(0), protocolVersion + 1},
		"speaks protocol version 77":            {treasury(0), 77},
	} {
		x, y := newHost(t), newHostAt(t, "127.0.0.1:0", theirs.version)
		b, a := y.join(t, theirs.group, 1, x.Addr()), x.join(t, treasury(0), 0, y.Addr())
		defer func() { // so that the cases wait together
			eventually(t, reason, func() bool {
				return x.timesLogged(reason) > 0 && x.inspect(func() int { return x.now }) > 2*reportTicks
			})
			if !strings.Contains(a.other().Problem, reason) || x.timesLogged(reason) != 1 || a.connected.Load()+b.connected.Load() > 0 {
				t.Errorf("%s: got %+v, logged %d times", reason, a.other(), x.timesLogged(reason))
			}
		}()
	}
}

// holdWrites makes writes to a socket wait until release is called.
func holdWrites(s *socket) (release func()) {
	held, done := make(chan struct{}), make(chan struct{})
	go func() {
		_ = s.raw.Write(func(uintptr) bool {
			close(held)
			<-done
			return true
		})
	}()
	<-held
	return func() { close(done) }
}

func TestAFloodIsBoundedAndTakesTurns(t *testing.T) {
	t.Parallel()
	x, y := newHost(t), newHost(t)
	flooder, quiet := x.join(t, treasury(0), 0, y.Addr()), x.join(t, treasury(1), 0, y.Addr())
	flooded := y.join(t, treasury(0), 1, "")
	talk(t, quiet, y.join(t, treasury(1), 1, ""), "hello")
	talk(t, flooder, flooded, "hello")

	// With the writer held back, both queues fill before anything is sent.
	defer holdWrites(quiet.routes[1].queues[Live].link.socket)()
	for range 100 {
		flooder.Send(1, Live, make([]byte, Live.MaxMessage()))
	}
	quiet.Send(1, Live, []byte("urgent"))
	x.inspect(func() int {
		q := &flooder.routes[1].queues[Live]
		if q.size > Live.maxQueue() || len(q.messages) == 0 {
			t.Errorf("%d bytes are queued", q.size)
		}
		if at := bytes.Index(q.link.gather(nil), []byte("urgent")); at < 0 || at > 2*maxPiece {
			t.Errorf("the neighbour's message is at byte %d of the next write", at)
		}
		return 0
	})
}

// dialAsMember returns a link to the host that is not started, so that a test can write to it.
func dialAsMember(t testing.TB, to *host) *link {
	g := treasury(0)
	certificate := tlsid.Certificate(g.Keys[1].Identity)
	l, err := (&Network{version: protocolVersion}).call(context.Background(), patience,
		target{pair{remote: key(g.Charter.Members[0].Identity)}, to.Addr()}, &certificate, Live)
	check(t, err)
	t.Cleanup(func() { _ = l.socket.Close() })
	return l
}

func TestABadFrameDropsTheLink(t *testing.T) {
	t.Parallel()
	for _, h := range []header{
		{kind: messageFrame, size: uint32(Live.MaxMessage()) + 1}, {kind: offerFrame, size: maxControl + 1},
		{kind: messageFrame, channel: 9}, {kind: withdrawFrame, channel: 9}, {kind: offerFrame}, {kind: 99},
	} {
		x := newHost(t)
		x.join(t, treasury(0), 0, "")
		l := dialAsMember(t, x)
		_, err := l.conn.Write(h.append(l.control))
		check(t, err)
		_, _ = io.Copy(io.Discard, l.conn)
		eventually(t, "the reason is logged", func() bool { return x.timesLogged(errProtocol.Error()) == 1 })
	}
}

// fill opens connections that say nothing.
func fill(t *testing.T, x *host, n int) (strangers []net.Conn) {
	for range n {
		conn, err := net.Dial("tcp", x.Addr())
		check(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		strangers = append(strangers, conn)
	}
	return strangers
}

// answers reports whether the host still holds a stranger's connection, and so ends it: a TLS
// message of no known type gets an alert. Waiting for the close would not do, because the
// handshake's timeout closes every connection in the end.
func answers(conn net.Conn) bool {
	_, _ = conn.Write([]byte{22, 3, 1, 0, 4, 99, 0, 0, 0})
	n, _ := conn.Read(make([]byte, 1))
	return n > 0
}

func TestConnectionsAreBounded(t *testing.T) {
	t.Parallel()
	x := newHost(t)
	a := x.join(t, treasury(0), 0, "")
	const room = 256
	x.listener.Resize(openfiles.Room{Strangers: room})
	strangers := fill(t, x, room+20)
	dialAsMember(t, x) // it is accepted last, and takes one more stranger's place
	for i, conn := range strangers {
		if held := answers(conn); held != (i > 20) {
			t.Fatalf("stranger %d of %d is held: %t, in room for %d", i, len(strangers), held, room)
		}
	}
	eventually(t, "they are dropped for want of room", func() bool { return x.timesLogged("too many connections") == 1 })
	fill(t, x, room)
	for i := range 20 {
		l := dialAsMember(t, x)
		_, err := l.conn.Write(hello{Version: protocolVersion, Instance: instance{byte(i)}}.encode())
		check(t, err)
	}
	talk(t, a, newHost(t).join(t, treasury(0), 1, x.Addr()), "through the crowd")
	if x.linkCount() > int(lanes)+spareLinks {
		t.Errorf("%d links", x.linkCount())
	}
}

func TestDialsToASilentPeerAreBounded(t *testing.T) {
	t.Parallel()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	const spare = 2
	x := newHost(t)
	x.inspect(func() int { x.spareDials = spare; return 0 })
	x.join(t, treasury(0), 0, silent.Addr().String())
	most := 0
	for range 2 * spare * overlapTicks {
		x.awaitTicks(t, 1)
		most = max(most, x.inspect(func() (attempts int) {
			for _, d := range x.dialers {
				attempts += d.attempts
			}
			return attempts
		}))
	}
	if most != 1+spare {
		t.Errorf("%d attempts at once", most)
	}
	check(t, silent.Close())
	eventually(t, "the spare dials are back", func() bool { return x.inspect(func() int { return x.spareDials }) == spare })
}

func FuzzFrames(f *testing.F) {
	g := treasury(0)
	fingerprint := g.Charter.Fingerprint()
	offered := append(header{offerFrame, 1, 32, 0}.append(nil), fingerprint[:]...)
	f.Add(header{kind: withdrawFrame, channel: 1}.append(append(header{messageFrame, 1, 2, 0}.append(offered), "hi"...)))
	x := newHost(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		m := x.join(t, g, 0, "")
		defer m.Leave()
		m.inbox = make(chan delivery, len(data))
		l := &link{net: x.Network, pair: m.routes[1].pair, offers: map[uint32]*offer{}, byCharter: map[[32]byte]*offer{}}
		if err := l.readFrames(bytes.NewReader(data)); !errors.Is(err, errProtocol) && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatalf("got %v", err)
		}
		if m.other().Received > uint64(len(data)+maxPiece) {
			t.Fatal("received more than was sent")
		}
	})
}

// BenchmarkRoundTrip sends a block's worth of bytes there and back. It counts both sides' work.
func BenchmarkRoundTrip(b *testing.B) {
	x, y := newHost(b), newHost(b)
	here, there := x.join(b, treasury(0), 0, y.Addr()), y.join(b, treasury(0), 1, "")
	eventually(b, "both connect", func() bool { return here.other().Connected && there.other().Connected })
	msg := make([]byte, 2<<10)
	b.ReportAllocs()
	for b.Loop() {
		here.Send(1, Live, msg)
		there.Send(0, Live, (<-there.inbox).msg)
		<-here.inbox
	}
}

// BenchmarkHeal measures from the end of a partition until a message has gone each way.
func BenchmarkHeal(b *testing.B) {
	here, there, _, proxies := behindProxies(b, 0)
	rng := rand.New(rand.NewPCG(1, 1))
	var worst time.Duration
	for b.Loop() {
		b.StopTimer()
		proxies[0].era.Add(1)
		proxies[1].era.Add(1)
		time.Sleep(time.Second + time.Duration(rng.Int64N(int64(6*time.Second))))
		proxies[0].era.Add(1)
		proxies[1].era.Add(1)
		b.StartTimer()
		healed := time.Now()
		talk(b, here, there, healed.String())
		worst = max(worst, time.Since(healed))
	}
	b.ReportMetric(worst.Seconds()*1e3, "max-ms")
}
