package replica

import (
	"log/slog"
	"testing"
	"time"
	"unsafe"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/group"
	"quorate/internal/core/ledger"
	"quorate/internal/core/order"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter/chartertest"
)

var start = time.Unix(1_800_000_000, 0)

// founded returns signer 0 of a new group.
func founded(t *testing.T, g *chartertest.Group) *Replica {
	return foundedOn(t, g, 0, start, memstore.New().Disk)
}

func foundedOn(t *testing.T, g *chartertest.Group, member int, now time.Time, disk store.Disk) *Replica {
	must(t, Found(disk, g.Charter, nil, nil))
	r, err := Open(now, Config{
		Committee: g.Committee, Identity: g.Keys[member].Identity, Workers: 1, Limits: DefaultLimits(), Log: slog.New(slog.DiscardHandler),
	}, disk)
	must(t, err)
	return r
}

// recovered returns signer 0 of a new group that has run without a ledger for a moment, until start.
func recovered(t *testing.T, g *chartertest.Group) *Replica {
	now, signers := start.Add(-300*time.Millisecond), make([]*Replica, g.Charter.Size())
	for member := range signers {
		signers[member] = foundedOn(t, g, member, now, memstore.New().Disk)
	}
	for ; now.Before(start); now = now.Add(time.Millisecond) {
		for from, r := range signers {
			out, err := r.Advance(now)
			must(t, err)
			for _, sync := range out.Sync {
				r.Synced(now, sync, sync.Run())
			}
			for _, sent := range out.Send {
				m, err := r.parser.Decode(sent.Data)
				must(t, err)
				signers[sent.Peer].Receive(now, from, m)
			}
		}
	}
	if stage := signers[0].running.standing.Stage(); stage != group.Sound {
		t.Fatalf("signer 0 is at stage %d", stage)
	}
	return signers[0]
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestABlockIsChargedItsDecodedSize(t *testing.T) {
	const spans = 1000
	c := &Content{Payload: &treasury.Payload{Reports: []treasury.Report{{Confirmed: make([]treasury.Span, spans)}}}}
	b := &order.Block{Format: order.BlockFormat, Payload: c.Append(nil)}
	if err := (contents{seven.Charter}).Decode(b); err != nil {
		t.Fatal(err)
	}
	if least := spans * int(unsafe.Sizeof(treasury.Span{})); b.Decoded < least {
		t.Errorf("%d bytes decode to at least %d, and count as %d", len(b.Payload), least, b.Decoded)
	}
}

// With three votes in the order, two diverged signers would count their own as well, and tell their
// clients that the epoch is committed. A read here must not show less.
func TestAReadWaitsForWhatADivergedSignerMayHaveCommitted(t *testing.T) {
	r := founded(t, seven)
	apply := func(epoch uint64, p *treasury.Payload, authors ...int) {
		var in []treasury.Input
		for _, author := range authors {
			in = append(in, treasury.Input{Author: author, Payload: p})
		}
		if _, err := r.running.plan.Apply(epoch, in); err != nil {
			t.Fatal(err)
		}
	}
	b := blockWith(t, seven.Charter.Address())
	must(t, contents{seven.Charter}.Decode(b))
	apply(1, content(b).Payload, 2)
	vote := &treasury.Payload{Vote: r.Status().Vote}
	apply(2, vote, 0, 1, 2)

	read := &call{view: func(time.Time) error { return nil }, done: func(error) {}}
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
		r := recovered(t, seven)
		connect(r)
		r.running.follow(start)
		meanwhile(r)
		r.running.follow(start)
		if err := r.running.intake.reads[0].view(start); err != nil || r.running.readiness.signing() {
			t.Errorf("%s: signing is %v (error: %v)", name, r.running.readiness.signing(), err)
		}
	}
}
