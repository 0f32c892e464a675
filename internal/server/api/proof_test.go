package api

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/access"
	"quorate/internal/core/plan"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
)

// proved checks an answer's receipts from its JSON alone, and compares the indexes that they cover.
func (h *harness) proved(a wire.Results, want ...int) {
	h.Helper()
	var got []int
	for _, sent := range a.Receipts {
		r, err := receipt.Decode(sent.Receipt)
		h.must(err)
		var facts []receipt.Fact
		for _, i := range sent.Results {
			result := a.Results[i]
			f := receipt.Fact{Number: result.Number, Amount: result.Amount, Requester: result.Requester, ID: result.ID, Refusal: string(result.Refusal)}
			if result.Status == request.Refused && f.Refusal == "" {
				f.Refusal = string(result.Error.Code)
			}
			f.Script, _ = bitcoin.ParseAddress(bitcoin.Regtest, result.Address)
			f.TxID, _ = bitcoin.ParseTxID(result.TxID)
			f.Vout = result.Vout
			facts = append(facts, f)
		}
		if err := h.Committee().NewVerifier().Check(r, facts); err != nil {
			h.Fatalf("a call without the header gets a receipt that proves nothing: %v", err)
		}
		got = append(got, sent.Results...)
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		h.Fatalf("receipts cover %v, want %v", got, want)
	}
}

func TestReceipts(t *testing.T) {
	h := start(t)
	h.proved(ok[wire.Results](h, h.submission(exchange, "?receipts=true", pay("a", 1000, "dust", 1, "big", apitest.MaxAmount+1, "a", 1000))), 0, 2)
	h.proved(ok[wire.Results](h, h.submission(exchange, "?receipts=true&wait=confirmed", pay("b", 1000, "a", 2000, "big", 1000))), 0, 1, 2)
	h.proved(ok[wire.Results](h, h.read(exchange, "status?receipts=true&id=none&id=big&id=a", "")), 1, 2)
	h.proved(ok[wire.Results](h, h.read(exchange, "status?id=a", "")))
	h.Forget()
	h.proved(ok[wire.Results](h, h.read(exchange, "status?receipts=true&id=a", "")), 0)
	for key, want := range map[string]string{string(shop): "shop", string(operator): ""} {
		if got := ok[wire.Name](h, h.read([]byte(key), "requester", "")); got.Name != want {
			t.Errorf("got %q, want %q", got.Name, want)
		}
	}
}

func TestConfirmations(t *testing.T) {
	h := start(t)
	next := lines[wire.Confirmations](h, h.read(exchange, "confirmations", ""), "Confirmations")
	first := next().Position
	h.expect(h.submission(shop, "?wait=confirmed", pay("other", 1000)), "other confirmed")
	h.expect(h.submission(exchange, "?wait=confirmed", pay("a", 1000, "b", 1000)), "a confirmed", "b confirmed")
	line := next()
	for len(line.Results.Results) == 0 {
		line = next()
	}
	h.same(line.Results.Results, "a confirmed", "b confirmed")
	h.proved(line.Results, 0, 1)
	from := fmt.Sprintf("confirmations?after=%d", first)
	h.same(lines[wire.Confirmations](h, h.read(operator, from+"&requester=*", ""), "Confirmations")().Results.Results, "other confirmed")
	h.Forget()
	h.refused(h.read(exchange, from, ""), 410, request.CodeCursorExpired, "after")
}

// eager is a group that gives back any position at once, as a real signer does. Its reads take longer.
type eager struct {
	Group
	given chan struct{}
}

func (g eager) Confirmations(ctx context.Context, after uint64, _ access.Scope, each func(uint64, []request.Record, bool) error) error {
	err := each(after, nil, false)
	close(g.given)
	<-ctx.Done()
	return err
}

func (g eager) View(ctx context.Context, read func(*plan.View) error) error {
	<-g.given
	return g.Group.View(ctx, read)
}

func TestTheFirstLineOfConfirmationsFollowsTheCheckOfItsStart(t *testing.T) {
	h := start(t)
	h.served = eager{h.Group, make(chan struct{})}
	if line := lines[wire.Confirmations](h, h.read(exchange, "confirmations?after=1", ""), "Confirmations")(); line.Position != 1 {
		t.Errorf("got %+v", line)
	}
}

func TestConfirmationsFromTheFutureAreRefused(t *testing.T) {
	h := start(t)
	h.served = eager{h.Group, make(chan struct{})}
	h.refused(h.read(exchange, "confirmations?after=99", ""), 400, request.CodeCursorAhead, "after")
}

// oneEntry is a group whose ledger has one entry, at position 7.
type oneEntry struct {
	Group
	records []request.Record
}

func (g oneEntry) Confirmations(_ context.Context, _ uint64, _ access.Scope, each func(uint64, []request.Record, bool) error) error {
	return each(7, g.records, false)
}

func TestALargeEntryComesInLinesThatAreProvedAlone(t *testing.T) {
	h := start(t)
	script, _ := bitcoin.ParseAddress(bitcoin.Regtest, apitest.Address(1))
	records := make([]request.Record, wire.MaxPage+1)
	for i := range records {
		records[i] = request.Record{ID: fmt.Sprint(i), Requester: "exchange", Script: script, Status: request.Confirmed}
	}
	apitest.Prove(h.Secrets, receipt.Confirmations, 7, records)
	h.served = oneEntry{h.Group, records}
	next := lines[wire.Confirmations](h, h.read(exchange, "confirmations?after=0", ""), "Confirmations")
	first, last := next(), next()
	if first.Position != 6 || len(first.Results.Results) != wire.MaxPage || last.Position != 7 {
		t.Fatalf("got %d at %d, and then position %d", len(first.Results.Results), first.Position, last.Position)
	}
	h.proved(last.Results, 0)
}

func TestBalanceAtAnEpoch(t *testing.T) {
	h := start(t)
	before := ok[wire.Balance](h, h.read(exchange, "balance", ""))
	h.Deposit(1, 5000)
	if got := ok[wire.Balance](h, h.read(exchange, fmt.Sprintf("balance?epoch=%d", before.Epoch), "")); got != before {
		t.Errorf("got %+v, want %+v", got, before)
	}
	h.leftOpen(h.read(exchange, "balance?epoch=999999", ""), 503, request.CodeUnavailable, "epoch")
}

func TestAnEventsSequenceResumesJustAfterIt(t *testing.T) {
	h := start(t)
	h.expect(h.submission(exchange, "?wait=confirmed", pay("a", 1000, "b", 1000)), "a confirmed", "b confirmed")
	after := uint64(0)
	for _, want := range []string{"a received", "b received", "a confirmed", "b confirmed"} {
		path := fmt.Sprintf("events?numbered=true&deposits=false&status=received,confirmed&after=%d", after)
		e := lines[wire.NumberedEvent](h, h.read(exchange, path, ""), "Event")()
		h.same([]wire.Result{*e.Request}, want)
		after = e.Sequence
	}
}

// unsure is a signer that has started without the ledger, and may have streamed more than it now shows.
type unsure struct{ Group }

func (unsure) ViewStatuses(context.Context, func(*plan.View) error) error {
	return request.Errorf(request.CodeUnavailable, "", "the ledger is out of reach")
}

func TestAnUnsureSignerCallsNoPositionAhead(t *testing.T) {
	h := start(t)
	h.served = unsure{h.Group}
	h.leftOpen(h.read(exchange, "confirmations?after=99", ""), 503, request.CodeUnavailable, "")
}

// unattested is a signer whose order has applied a confirmation that no quorum has attested yet.
type unattested struct{ Group }

func (unattested) Await(ctx context.Context, _ []request.Ref, _ request.Status) ([]request.Record, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (g unattested) Lookup(ctx context.Context, refs []request.Ref) ([]request.Record, error) {
	records, err := g.Group.Await(context.WithoutCancel(ctx), refs, request.Confirmed)
	for i := range records {
		records[i].Proof = receipt.Proof{}
	}
	return records, err
}

func TestAWaitThatTimesOutGivesNoConfirmationWithoutItsReceipt(t *testing.T) {
	h := start(t)
	h.served = unattested{h.Group}
	a := ok[wire.Results](h, h.submission(exchange, "?receipts=true&wait=confirmed&timeout_ms=10", pay("a", 1000)))
	h.proved(a, 0)
	b := ok[wire.Results](h, h.submission(exchange, "?wait=confirmed&timeout_ms=10", pay("b", 1000)))
	if a.Results[0].Status != request.Received || b.Results[0].Status != request.Confirmed {
		t.Errorf("with receipts it is %v, and without %v", a.Results[0].Status, b.Results[0].Status)
	}
}

// burst is a group that has three entries at hand after its first, and then no more.
type burst struct{ Group }

func (burst) Confirmations(ctx context.Context, _ uint64, _ access.Scope, each func(uint64, []request.Record, bool) error) error {
	for position := uint64(7); position <= 10; position++ {
		if err := each(position, nil, position < 10); err != nil {
			return err
		}
	}
	<-ctx.Done()
	return nil
}

func TestEntriesThatShareAWriteAllArriveInOrder(t *testing.T) {
	h := start(t)
	h.served = burst{h.Group}
	next := lines[wire.Confirmations](h, h.read(exchange, "confirmations?after=0", ""), "Confirmations")
	for want := uint64(7); want <= 10; want++ {
		if line := next(); line.Position != want {
			t.Fatalf("got position %d for %d", line.Position, want)
		}
	}
}
