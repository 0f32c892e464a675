package notary

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter/chartertest"
)

const (
	size     = 7
	recorded = 2 * MaxRecords
	transit  = time.Millisecond
)

var secrets = chartertest.New(5, size)

// record is the truth about a number.
func record(number uint64) request.Record {
	r := request.Record{Number: number, Requester: "shop", ID: fmt.Sprint("id", number), Script: []byte{0, 1, 7}, Amount: 1000}
	switch {
	case number == 0 || number > recorded:
		return request.Record{}
	case number%3 == 0:
		r.Status, r.Refusal = request.Refused, request.CodeAmountLimit
	case number%3 == 1:
		r.Status, r.TxID[0] = request.Confirmed, byte(number)
	default:
		r.Status = request.Received
	}
	return r
}

func records(first, n uint64) (list []request.Record) {
	for i := range n {
		list = append(list, record(first+i))
	}
	return list
}

type member struct {
	*Notary
	group         *group
	behind        atomic.Bool
	reads, signed atomic.Int64
}

type group struct {
	*testing.T
	members  [size]*member
	notaries order.Set
	mute     order.Set     // they are listed, and say nothing
	readCost time.Duration // of the loop, for each record
	queries  atomic.Int64
}

func (m *member) Notaries() order.Set { return m.group.notaries }

func (m *member) Send(to int, data []byte) {
	if data[0] == tagStatement {
		m.signed.Add(1)
	} else if to == 1 {
		m.group.queries.Add(1)
	}
	if !m.group.notaries.Has(to) {
		m.group.Errorf("member %d got a message that it doesn't know", to)
	}
	if !m.group.mute.Has(m.self) {
		time.AfterFunc(transit, func() { m.group.members[to].Receive(m.self, data) })
	}
}

func (m *member) Read(_ context.Context, numbers []uint64) (page Page, err error) {
	m.reads.Add(int64(len(numbers)))
	for _, number := range numbers {
		r := record(number)
		if m.behind.Load() && r.Status == request.Confirmed {
			r.Status = request.Submitted
		}
		page.Records, page.Took = append(page.Records, r), page.Took+m.group.readCost
	}
	return page, nil
}

func run(t *testing.T, notaries, mute order.Set, test func(*group)) {
	synctest.Test(t, func(t *testing.T) {
		g := &group{T: t, notaries: notaries, mute: mute}
		for i := range g.members {
			m := &member{group: g}
			m.Notary, g.members[i] = New(secrets.Committee.NewVerifier(), i, secrets.Keys[i].Identity, m), m
			defer m.Start()()
		}
		test(g)
	})
}

// prove asks member 0, and checks whatever receipts come.
func (g *group) prove(list []request.Record) error {
	proofs, err := g.members[0].Prove(g.Context(), replica.Caller{}, list)
	if err != nil {
		return err
	}
	left := len(list)
	for _, covered := range receipt.Cover(proofs) {
		var facts []receipt.Fact
		for _, i := range covered.Items {
			facts, left = append(facts, list[i].Fact()), left-1
		}
		r, err := receipt.Decode(covered.Receipt.Append(nil))
		if err == nil {
			err = secrets.Committee.NewVerifier().Check(r, facts)
		}
		if err != nil {
			g.Error(err)
		}
	}
	if left != 0 {
		g.Errorf("%d records have no receipt", left)
	}
	return nil
}

func TestThreeSignersProveAnyRecord(t *testing.T) {
	for notaries := 2; notaries <= 5; notaries++ {
		run(t, order.Everyone(notaries), 0, func(g *group) {
			began := time.Now()
			if err := g.prove(records(1, 100)); (err == nil) != (notaries >= 3) || time.Since(began) > 2*transit {
				g.Errorf("%d signers: %v after %v", notaries, err, time.Since(began))
			}
		})
	}
}

func TestNoHonestSignerVouchesForAFalsehood(t *testing.T) {
	for name, lie := range map[string]func(*request.Record){
		"confirmed": func(r *request.Record) { r.Status = request.Confirmed },
		"refused":   func(r *request.Record) { r.Status, r.Refusal = request.Refused, request.CodeAmountLimit },
		"amount":    func(r *request.Record) { r.Amount++ },
		"unknown":   func(r *request.Record) { *r = request.Record{Number: recorded + 1, Status: request.Received} },
	} {
		run(t, order.Everyone(size), 0, func(g *group) {
			list := records(1, 2)
			if lie(&list[1]); g.prove(list) == nil {
				g.Errorf("%s: it is proved", name)
			}
			if signed := g.members[1].signed.Load(); signed > 0 && (name == "confirmed" || name == "unknown") {
				g.Errorf("%s: a signer signed what the query claims", name)
			}
		})
	}
}

func TestSignersThatAreBehindAreAskedAgain(t *testing.T) {
	run(t, order.Everyone(size), order.Everyone(size)&^order.Everyone(3), func(g *group) {
		for _, m := range g.members {
			m.behind.Store(true)
			time.AfterFunc(askAgain/2, func() { m.behind.Store(false) })
		}
		if err := g.prove(records(1, 1)); err != nil {
			g.Error(err)
		}
	})
}

func TestLiarsCannotSpoilAReceipt(t *testing.T) {
	run(t, order.Everyone(size), order.Everyone(size)&^order.Everyone(3), func(g *group) {
		list := records(1, 3)
		heads := newGathering([]*call{{records: list}}, size).heads
		forged, unbound := g.members[5].verifier.Alone(5, heads), &receipt.Statement{Member: 6, Heads: heads}
		time.AfterFunc(transit/2, func() {
			for range 2 * size {
				g.members[0].Receive(5, encodeStatement(forged))
				g.members[0].Receive(5, encodeStatement(forged)[:50])
				g.members[0].Receive(6, encodeStatement(unbound))
				g.members[0].Receive(6, encodeStatement(g.members[1].verifier.Alone(1, heads)))
			}
		})
		if err := g.prove(list); err != nil {
			g.Error(err)
		}
	})
}

func TestCallsShareQueries(t *testing.T) {
	run(t, order.Everyone(size), 0, func(g *group) {
		const calls = 200
		var work sync.WaitGroup
		for i := range uint64(calls) {
			work.Go(func() {
				if err := g.prove(records(1+25*i, 30)); err != nil {
					g.Error(err)
				}
			})
		}
		if work.Wait(); g.queries.Load() > 3*maxOpen {
			g.Errorf("%d calls made %d queries", calls, g.queries.Load())
		}
	})
}

func TestAFloodOfQueriesTakesATenthOfTheLoop(t *testing.T) {
	run(t, order.Everyone(2), 0, func(g *group) {
		const readCost = 100 * time.Microsecond
		g.readCost = readCost
		var q query
		for i := range uint64(MaxRecords) {
			q[receipt.Outcomes] = append(q[receipt.Outcomes], 1+i)
		}
		const length = 20 * time.Second
		for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			g.members[0].Receive(1, q.encode())
		}
		if took := time.Duration(g.members[0].reads.Load()) * readCost; took == 0 || took > length/rest+MaxRecords*readCost {
			g.Errorf("it took %v of %v", took, length)
		}
		if q[receipt.Confirmations] = []uint64{1}; decode(q.encode()) != nil {
			g.Error("a query over the limit is read")
		}
	})
}
