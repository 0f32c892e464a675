package catchup

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"quorate/internal/order"
	"quorate/internal/store"
	"quorate/internal/store/memstore"
)

var start = time.Unix(1_800_000_000, 0)

// behaviour is how a peer answers: h honestly, l with a lie, w with the right hash but no bytes,
// b with the right hash but other bytes, n that it has nothing, and s not at all.
type behaviour byte

func (b behaviour) reply(q Query) (Reply, bool) {
	chunk := []byte("truth")
	if b == 'l' {
		chunk = []byte("lie")
	}
	p := Reply{ID: q.ID, Have: b != 'n', Hash: sha256.Sum256(chunk)}
	if b == 'b' {
		chunk = []byte("lie")
	}
	if q.WantBody && b != 'w' && b != 'n' {
		p.Body = chunk
	}
	return p, b != 's'
}

func inquire(peers string) (outcome Outcome, body []byte, asked int) {
	n := NewInquirer(6, 7, 3, 1)
	n.Start(start, Query{}, order.Everyone(6))
	for now := start; now.Before(start.Add(time.Minute)); {
		asks, outcome, again := n.Advance(now)
		if outcome != Pending {
			return outcome, n.Body(), asked
		}
		for _, ask := range asks {
			if p, ok := behaviour(peers[ask.Peer]).reply(ask.Query); ok {
				n.Receive(ask.Peer, p)
			}
		}
		if asked += len(asks); len(asks) == 0 {
			now = again
		}
	}
	return Pending, nil, asked
}

func TestHealthyPeersAreAskedOnce(t *testing.T) {
	if outcome, _, asked := inquire("hhhhhh"); outcome != Vouched || asked != 3 {
		t.Fatalf("outcome %d after %d queries", outcome, asked)
	}
}

// TestEveryMixOfPeers tries all ways for six peers to behave, with at most two liars among them.
func TestEveryMixOfPeers(t *testing.T) {
	const kinds = "hlwbns"
	for i := range 6 * 6 * 6 * 6 * 6 * 6 {
		peers := make([]byte, 6)
		for j := range peers {
			peers[j], i = kinds[i%6], i/6
		}
		count := func(kind string) int { return bytes.Count(peers, []byte(kind)) }
		if count("l")+count("w")+count("b") > 2 {
			continue
		}
		outcome, body, _ := inquire(string(peers))
		// An inquiry ends, unless nobody at all answers: then it keeps asking through the outage.
		if outcome == Vouched && string(body) != "truth" || outcome != Vouched && count("h") >= 3 ||
			(outcome == Pending) != (count("s") == 6) {
			t.Fatalf("peers %s: outcome %d, body %q", peers, outcome, body)
		}
	}
}

func run(t *testing.T, s *Server, q Query) Reply {
	t.Helper()
	q.WantBody = true
	task := s.Ask(start, 1, q)
	reply, err := task.Run()
	if s.Done(start, task); err != nil {
		t.Fatal(err)
	}
	return reply
}

func TestHistoryWithRepeatsAndAGap(t *testing.T) {
	disk := memstore.New()
	for _, round := range []uint64{1, 2, 3, 2, 3, 4, 9} {
		e := order.Epoch{Round: round, Blocks: []*order.Block{{Ref: order.Ref{Round: round}, Payload: []byte{byte(round)}}}}
		if err := disk.History.Append(round, AppendEpoch(nil, e)); err != nil {
			t.Fatal(err)
		}
	}
	s := NewServer(2, disk.History, 1<<20)
	g := &order.Group{Keys: make([]ed25519.PublicKey, 2), Depth: 8}
	epochs, err := ReadEpochs(g, run(t, s, Query{Epoch: 2, End: 5}).Body)
	if err != nil || len(epochs) != 3 || epochs[2].Round != 4 || epochs[2].Blocks[0].Payload[0] != 4 {
		t.Fatalf("got %+v, %v", epochs, err)
	}
	for _, q := range []Query{{Epoch: 2, End: 10}, {Epoch: 6, End: 10}, {Epoch: 9, End: 11}} {
		if run(t, s, q).Have {
			t.Errorf("epochs %d to %d are served across a gap", q.Epoch, q.End)
		}
	}
}

func TestSnapshotCopiesThePinnedReplicatedKeys(t *testing.T) {
	from, to := memstore.New(), memstore.New()
	write := func(kv store.KV, batch *store.Batch) {
		if err := kv.Write(batch); err != nil {
			t.Fatal(err)
		}
	}
	var before, after store.Batch
	before.Set([]byte("\x00private"), []byte("x"))
	for i := range 100 {
		before.Set(fmt.Appendf(nil, "\x10%03d", i), []byte("before"))
		after.Set(fmt.Appendf(nil, "\x10%03d", i), []byte("after"))
	}
	write(from.State, &before)
	s := NewServer(2, from.History, 64)
	s.Wish(1, 7)
	if err := s.Pin(start, 7, func() (store.Snapshot, error) { return from.State.Snapshot(), nil }); err != nil {
		t.Fatal(err)
	}
	write(from.State, &after)

	for key := []byte(FirstKey); len(key) > 0; {
		var batch store.Batch
		var err error
		if key, err = ReadState(run(t, s, Query{Snapshot: true, Epoch: 7, Key: key}).Body, &batch); err != nil {
			t.Fatal(err)
		}
		write(to.State, &batch)
	}
	copied := 0
	err := to.State.Scan(nil, nil, func(key, value []byte) bool {
		if copied++; string(value) != "before" {
			t.Errorf("key %q holds %q", key, value)
		}
		return true
	})
	if err != nil || copied != 100 {
		t.Fatalf("copied %d keys: %v", copied, err)
	}
	for _, q := range []Query{{Epoch: 7, Key: []byte{0}}, {Epoch: 8, Key: []byte(FirstKey)}} {
		if q.Snapshot = true; run(t, s, q).Have {
			t.Errorf("served %+v", q)
		}
	}
}

func TestSnapshotsForOnePeerAreRateLimited(t *testing.T) {
	disk := memstore.New()
	s, frozen := NewServer(3, disk.History, 64), 0
	wish := func(now time.Time, peer int, epoch uint64) {
		s.Wish(peer, epoch)
		if err := s.Pin(now, epoch, func() (store.Snapshot, error) { frozen++; return disk.State.Snapshot(), nil }); err != nil {
			t.Fatal(err)
		}
	}
	const span = 10 * time.Second
	for ms := range span.Milliseconds() {
		wish(start.Add(time.Duration(ms)*time.Millisecond), 1, uint64(ms+1))
	}
	if steady := int(span / PinInterval); frozen < steady || frozen > steady+PinBurst+1 {
		t.Errorf("%d snapshots in %v", frozen, span)
	}
	if wish(start.Add(span), 2, 1<<20); s.Pinned(2) != 1<<20 {
		t.Error("one peer used up another's credit")
	}
}

func TestAnInquiryEndsSoonAfterAnOutage(t *testing.T) {
	n, healed := NewInquirer(6, 7, 3, 1), start.Add(time.Minute)
	n.Start(start, Query{}, order.Everyone(6))
	for now := start; !now.After(healed.Add(firstPatience)); now = now.Add(10 * time.Millisecond) {
		asks, _, _ := n.Advance(now)
		for _, ask := range asks {
			if p, _ := behaviour('h').reply(ask.Query); !now.Before(healed) {
				n.Receive(ask.Peer, p)
			}
		}
	}
	if n.outcome != Vouched || string(n.Body()) != "truth" {
		t.Fatalf("outcome %d, body %q", n.outcome, n.Body())
	}
}
