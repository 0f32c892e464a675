package replica

import (
	"log/slog"
	"testing"
	"time"
	"unsafe"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/catchup"
	"quorate/internal/core/ledger"
	"quorate/internal/core/order"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter/chartertest"
)

var start = time.Unix(1_800_000_000, 0)

// founded returns signer 0 of a new group.
func founded(t *testing.T, g *chartertest.Group) *Replica {
	disk := memstore.New().Disk
	if err := Found(disk, g.Charter, nil); err != nil {
		t.Fatal(err)
	}
	return opened(t, g, disk)
}

// opened starts signer 0 on a disk.
func opened(t *testing.T, g *chartertest.Group, disk store.Disk) *Replica {
	r, err := Open(start, Config{
		Charter: g.Charter, Identity: g.Keys[0].Identity, Workers: 1, Limits: DefaultLimits(), Log: slog.New(slog.DiscardHandler),
	}, disk)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestFetchesOfOnePeerAreRateLimited(t *testing.T) {
	r := founded(t, group)
	b, err := r.parser.decodeBlock(blockWith(t, group.Charter.Address()).Bytes)
	if err != nil {
		t.Fatal(err)
	}
	r.Receive(start, 2, b)
	answers := func(now time.Time, peer int, m Message) int {
		r.out.Send = nil
		for range 20_000 {
			r.Receive(now, peer, m)
		}
		return len(r.out.Send)
	}
	limit := int(fetchCredit / fetchBlockCost)
	for peer, m := range []Message{Fetch{b.Ref}, FetchSince(1)} {
		first, again, later := answers(start, peer+1, m), answers(start, peer+1, m), answers(start.Add(time.Second), peer+1, m)
		if first < limit/2 || first > limit || again != 0 || later != first {
			t.Errorf("%T: %d answers, then %d, and %d a second later", m, first, again, later)
		}
	}
}

func TestHistoryOutlastsASnapshot(t *testing.T) {
	r := founded(t, group)
	usual := r.cfg.Limits.HistoryBytes
	r.Receive(start, 1, catchup.Query{Subject: catchup.Offer})
	if kept := r.transfer.historyBytes(); kept != usual+pinnedHistory {
		t.Errorf("%d bytes are kept during the snapshot", kept)
	}
	if _, err := r.Advance(start.Add(time.Hour)); err != nil {
		t.Fatal(err)
	}
	if kept := r.transfer.historyBytes(); kept != usual {
		t.Errorf("%d bytes are kept after it", kept)
	}
}

func TestABlockIsChargedItsDecodedSize(t *testing.T) {
	const spans = 1000
	c := &Content{Payload: &treasury.Payload{Reports: []treasury.Report{{Confirmed: make([]treasury.Span, spans)}}}}
	b := &order.Block{Format: 1, Payload: c.Append(nil)}
	if err := NewParser(group.Charter).decodeContent(b); err != nil {
		t.Fatal(err)
	}
	if least := spans * int(unsafe.Sizeof(treasury.Span{})); b.Decoded < least {
		t.Errorf("%d bytes decode to at least %d, and count as %d", len(b.Payload), least, b.Decoded)
	}
}

// With three votes in the order, two diverged signers would count their own as well, and tell their
// clients that the epoch is committed. A read here must not show less.
func TestAReadWaitsForWhatADivergedSignerMayHaveCommitted(t *testing.T) {
	r := founded(t, group)
	apply := func(epoch uint64, p *treasury.Payload, authors ...int) {
		var in []treasury.Input
		for _, author := range authors {
			in = append(in, treasury.Input{Author: author, Payload: p})
		}
		if _, err := r.running.treasury.Apply(epoch, in); err != nil {
			t.Fatal(err)
		}
	}
	b, err := r.parser.decodeBlock(blockWith(t, group.Charter.Address()).Bytes)
	if err != nil {
		t.Fatal(err)
	}
	apply(1, content(b).Payload, 2)
	vote := &treasury.Payload{Vote: r.running.treasury.Vote()}
	apply(2, vote, 0, 1, 2)

	read := &call{view: func(time.Time, *treasury.Treasury) error { return nil }, done: func(error) {}}
	r.running.answerer.ordered(start, &proposal{controlCalls: []*call{read}}, 2, nil)
	g := r.running.answerer.gates[0]
	if g.fresh = order.Everyone(7); r.running.answerer.pass(start, g, false) {
		t.Fatal("the read ran with three votes")
	}
	if apply(3, vote, 3, 4); !r.running.answerer.pass(start, g, false) {
		t.Fatal("the read still waits with five votes")
	}
}

// A group that was restored from a backup must not sign while the ledger holds a payment that it has
// forgotten, whatever becomes of that payment while the signer is looking into it.
func TestAnUnknownSpendCannotSlipPastTheBarrier(t *testing.T) {
	forgotten := []bitcoin.TxID{{1}}
	connect := func(r *Replica) {
		r.FollowFrom()
		r.Observe(start, ledger.Update{Mempool: forgotten, Current: true})
	}
	for name, meanwhile := range map[string]func(*Replica){
		"it is confirmed": func(r *Replica) {
			r.Observe(start, ledger.Update{Entries: []ledger.Entry{{Position: 1, Spends: forgotten}}, Current: true})
		},
		"the stream is replaced": connect,
	} {
		r := founded(t, group)
		r.recovery.stage = sound
		connect(r)
		r.running.follow(start)
		meanwhile(r)
		r.running.follow(start)
		if err := r.running.intake.reads[0].view(start, r.running.treasury); err != nil || r.running.readiness.signing() {
			t.Errorf("%s: signing is %v (error: %v)", name, r.running.readiness.signing(), err)
		}
	}
}
