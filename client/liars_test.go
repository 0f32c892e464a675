package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
)

// stallLimit is how long any lie may hold a caller, on the world's clock.
const stallLimit = 2 * time.Second

// errands use the client, and fail unless it tells the truth. Each lists the paths to lie on.
var errands = map[string]struct {
	paths []string
	run   func(context.Context, *world)
}{
	"withdraw":   {[]string{"withdrawals", "confirmations", "requester", "balance"}, withdrawSome},
	"paused":     {[]string{"withdrawals"}, withdrawInAPause},
	"unlisted":   {[]string{"withdrawals", "balance"}, useAnUnlistedKey},
	"status":     {[]string{"status"}, readStatuses},
	"balance":    {[]string{"balance"}, readBalance},
	"list":       {[]string{"withdrawals"}, readList},
	"newest":     {[]string{"withdrawals"}, readNewest},
	"statement":  {[]string{"statement"}, readStatement},
	"events":     {[]string{"events"}, readEvents},
	"bad cursor": {[]string{"events"}, readEventsFromTheFuture},
	"rules":      {[]string{"rules", "approvals"}, approveAndReadRules},
}

// TestEveryLie has the signers that are asked first lie, one alone or two alike.
func TestEveryLie(t *testing.T) {
	t.Parallel()
	c := &corpus{values: map[string]map[string]bool{}, fields: map[string]map[string]bool{}}
	c.add([]byte(`[{"error":{"code":"overloaded","retry_after_ms":9223372036854775807}},{"error":{"code":"cursor_expired","final":true}}]`))
	honest := map[string]map[string][][]byte{}
	for name := range errands {
		honest[name] = overhear(t, name, c)
	}
	for name, e := range errands {
		for _, path := range e.paths {
			t.Run(name+" "+path, func(t *testing.T) {
				t.Parallel()
				lies := c.lies(path, honest[name][path])
				if t.Log(len(lies), "lies"); len(honest[name][path]) == 0 {
					t.Fatal("the errand makes no such call")
				}
				for _, l := range lies {
					endure(t, name, l, 1)
					endure(t, name, l, 2)
				}
			})
		}
	}
}

// overhear runs an errand among honest signers, and returns their lines by path.
func overhear(t *testing.T, errand string, c *corpus) map[string][][]byte {
	var mu sync.Mutex
	lines := map[string][][]byte{}
	runErrand(t, errand, "no lie", func(path string, _ int, line []byte) []byte {
		mu.Lock()
		defer mu.Unlock()
		c.add(line)
		lines[path] = append(lines[path], slices.Clone(line))
		return line
	})
	return lines
}

func endure(t *testing.T, errand string, l lie, liars int) {
	runErrand(t, errand, fmt.Sprintf("%d liars: %v", liars, l), func(path string, rank int, line []byte) []byte {
		if path == l.path && rank < liars {
			return l.tell(line)
		}
		return line
	})
}

func runErrand(t *testing.T, errand, label string, tamper tamper) {
	calmly(t, tamper, func(w *world) {
		defer func() {
			if w.Failed() {
				w.Log(label)
			}
		}()
		ctx, cancel := context.WithTimeout(w.Context(), stallLimit)
		defer cancel()
		errands[errand].run(ctx, w)
	})
}

func resultOf(r request.Record) Result {
	if r.Status == Unknown {
		return Result{ID: r.ID}
	}
	out := Result{
		ID: r.ID, Status: r.Status, Address: bitcoin.FormatAddress(bitcoin.Regtest, r.Script), Amount: int64(r.Amount),
		Requester: r.Requester, Number: r.Number, Fee: int64(r.Fee), ReceivedAt: r.ReceivedAt.UTC(), ConfirmedAt: r.ConfirmedAt.UTC(),
	}
	if r.Status == Refused {
		out.Error = wire.NewError(request.Refusal(r.Refusal))
	} else if r.Status != Received {
		out.TxID, out.Vout = r.TxID.String(), r.Vout
	}
	return out
}

// expect compares a result with the truth. A liar may keep back a receipt or a reason to wait, but not
// supply its own.
func (w *world) expect(got, want Result) {
	w.Helper()
	if err := CheckReceipt(w.group.Charter(), got); got.Receipt != "" && !errors.Is(err, verdictOn(want)) {
		w.Fatalf("the receipt of %+v gives %v", got, err)
	}
	if got.Status == Committed && strings.HasPrefix(got.Waiting, "its transaction is being signed") {
		got.Waiting = ""
	}
	(&word{figures: figuresOf(&want)}).fill(&want) // those of its status
	if figuresOf(&got) == (figures{}) {            // it rests on a receipt
		new(word).fill(&want)
	}
	if got.Receipt, got.Retry = "", false; !reflect.DeepEqual(got, want) {
		w.Errorf("got %+v %+v, want %+v %+v", got, got.Error, want, want.Error)
	}
}

// expectError wants a code, with the honest signers' words or with the client's.
func (w *world) expectError(err error, code Code, words string) {
	w.Helper()
	e, _ := errors.AsType[*Error](err)
	if e == nil || e.Code != code || e.RetryAfter != 0 || !strings.HasPrefix(e.Message, words) && !strings.HasPrefix(e.Message, "signers agree") {
		w.Errorf("got %v, want %s", err, code)
	}
}

// sendTogether sends one batch, and returns all that each withdrawal heard.
func (w *world) sendTogether(ctx context.Context, ws ...Withdrawal) [][]notice {
	c, heard := w.client, make([][]notice, len(ws))
	c.anyBatcher = &batcher{signer: anySigner, filled: make(chan struct{}, 1)}
	var done sync.WaitGroup
	done.Add(len(ws))
	for i, item := range ws {
		c.Send(ctx, item, func(r Result, err error) {
			if heard[i] = append(heard[i], notice{result: r, err: err}); err != nil || r.Status == Confirmed {
				done.Done()
			}
		})
	}
	c.workers.Go(func() { c.runBatcher(c.ctx, c.anyBatcher, maxBatch) })
	done.Wait()
	return heard
}

func withdrawSome(ctx context.Context, w *world) {
	w.group.Hold(true)
	time.AfterFunc(100*time.Millisecond, func() { w.group.Hold(false) })
	ws := []Withdrawal{
		withdrawal("a", 1000), withdrawal("b", 2000), withdrawal("big", apitest.MaxAmount+1),
		withdrawal("no", 1000), withdrawal("paid", 2000), withdrawal("old", 1000),
	}
	codes := []Code{"", "", CodeAmountLimit, CodeConflict, CodeConflict, ""}
	for i, heard := range w.sendTogether(ctx, ws...) {
		last, want := heard[len(heard)-1], w.truth(ws[i].ID)
		if codes[i] == CodeConflict {
			if want.Error != nil {
				want.Refusal = want.Error.Code
			}
			want.Error = wire.NewError(request.Refusal(CodeConflict))
		}
		if w.expect(last.result, want); codeOf(last.err) != codes[i] {
			w.Errorf("%s: got %v, want %q", ws[i].ID, last.err, codes[i])
		}
		if first := heard[0].result; len(heard) > 1 && first.Status == Received {
			want.Status, want.TxID, want.Vout = Received, "", 0
			w.expect(first, want)
		} else if len(heard) > 1 {
			want.Status = Committed
			w.expect(first, want)
		}
	}
}

func withdrawInAPause(ctx context.Context, w *world) {
	w.group.Change(charter.Change{Action: charter.Pause})
	ctx, cancel := context.WithTimeout(ctx, stallLimit/8)
	defer cancel()
	heard := w.sendTogether(ctx, withdrawal("new", 1000), withdrawal("paid", 1000))
	w.expectError(heard[0][0].err, CodePaused, "")
	w.expect(heard[1][0].result, w.truth("paid"))
}

func useAnUnlistedKey(ctx context.Context, w *world) {
	c := w.connect(Config{Key: chartertest.Key("stranger")})
	_, err := c.Withdraw(ctx, withdrawal("a", 1000), Received)
	w.expectError(err, CodeKeyNotListed, "the policy doesn't list")
	_, err = c.Balance(ctx)
	w.expectError(err, CodeUnknownRequester, "the key belongs to no")
}

func readStatuses(ctx context.Context, w *world) {
	w.group.Hold(true)
	w.submit(withdrawal("held", 1000))
	ids := []string{"paid", "no", "held", "none", "old"}
	got, err := w.client.Status(ctx, ids...)
	w.must(err)
	for i, id := range ids {
		w.expectItemized(got[i], w.truth(id))
	}
}

func (w *world) summary() (s treasury.Summary) {
	w.must(w.group.View(w.Context(), func(t *plan.View) error { s = t.Summary(); return nil }))
	return s
}

func readBalance(ctx context.Context, w *world) {
	before := w.summary()
	got, err := w.client.Balance(ctx)
	w.must(err)
	s, err := w.group.SummaryAt(ctx, 0, got.Epoch)
	w.must(err)
	want := Balance{
		Balance: int64(s.Balance), Available: int64(s.Available), Pending: int64(s.Pending), Owed: int64(s.Owed), Spendable: int64(s.Spendable),
		Admissible: int64(s.Admissible), FeeRate: int64(s.FeeRate), Coins: s.Coins, Waiting: s.Waiting, InFlight: s.InFlight,
		Epoch: s.Epoch, Position: s.Position, Cursor: s.Cursor,
	}
	if got != want || got.Epoch <= before.Epoch {
		w.Errorf("got %+v, want %+v, after epoch %d", got, want, before.Epoch)
	}
}

func readList(ctx context.Context, w *world) {
	q := Query{Limit: 2}
	for _, ids := range [][]string{{"old", "paid"}, {"no"}} {
		page, err := w.client.List(ctx, q)
		w.must(err)
		if q.After += uint64(len(ids)); len(page.Results) != len(ids) || page.Next != q.After || page.More != (len(ids) == 2) {
			w.Fatalf("got %+v, want %q", page, ids)
		}
		for i, id := range ids {
			w.expectItemized(page.Results[i], w.truth(id))
		}
	}
}

func (w *world) expectItemized(got, want Result) {
	w.Helper()
	if w.expect(got, want); got.Status != Unknown && got.ReceivedAt.IsZero() {
		w.Errorf("%+v lacks its figures", got)
	}
}

func readNewest(ctx context.Context, w *world) {
	q := Query{Limit: 2, Newest: true}
	for _, ids := range [][]string{{"no", "paid"}, {"old"}} {
		page, err := w.client.List(ctx, q)
		w.must(err)
		if q.After = page.Next; len(page.Results) != len(ids) || page.More != (len(ids) == 2) {
			w.Fatalf("got %+v, want %q", page, ids)
		}
		for i, id := range ids {
			w.expectItemized(page.Results[i], w.truth(id))
		}
	}
}

func readStatement(ctx context.Context, w *world) {
	s, err := w.client.Statement(ctx, Period{After: 30}) // the first deposits
	w.must(err)
	balance, paid := s.Opening, w.truth("paid")
	for _, row := range s.Rows {
		balance += row.Change
	}
	listed := slices.ContainsFunc(s.Rows, func(r Row) bool { return r.ID == paid.ID && r.TxID == paid.TxID && r.Fee == paid.Fee })
	if want := int64(w.summary().Available); balance != want || s.Closing != want || !listed || s.More {
		w.Errorf("got %+v, want it to lead to %d", s, want)
	}
}

func readEvents(ctx context.Context, w *world) {
	const after = 28 // the last two of the first deposits, and all since
	var due []treasury.Event
	w.must(w.group.View(ctx, func(t *plan.View) (err error) {
		due, _, err = t.Events(after, t.Cursor(), treasury.Filter{Statuses: 1<<Confirmed | 1<<Refused, Deposits: true}, math.MaxInt)
		return err
	}))
	passed, end, enough := uint64(after), w.summary().Cursor, errors.New("enough")
	err := w.client.Events(ctx, after, Filter{Statuses: []Status{Confirmed, Refused}, Deposits: true}, func(e Event) error {
		switch {
		case e.Cursor != nil && *e.Cursor == end && len(due) == 0:
			return enough
		case len(due) == 0 && e.Cursor == nil, e.Cursor != nil && (*e.Cursor < passed || *e.Cursor > end || len(due) > 0 && *e.Cursor >= due[0].Cursor):
			return fmt.Errorf("got %s with %d events to come", encode(e), len(due))
		case e.Cursor != nil:
			return nil
		case e.Request != nil:
			w.expectItemized(*e.Request, resultOf(due[0].Record))
		case due[0].Deposit == nil || *e.Deposit != Deposit{
			TxID: due[0].Deposit.TxID.String(), Index: due[0].Deposit.Index, Amount: int64(due[0].Deposit.Amount),
			Address: w.group.Charter().Address(), Origin: "outside", ConfirmedAt: due[0].Deposit.ConfirmedAt.UTC(),
		}:
			return fmt.Errorf("got %+v, want %+v", e.Deposit, due[0])
		}
		passed, due = due[0].Cursor, due[1:]
		return nil
	})
	if err != enough {
		w.Error(err)
	}
}

func readEventsFromTheFuture(ctx context.Context, w *world) {
	err := w.client.Events(ctx, w.summary().Cursor+1, Filter{}, func(Event) error { return errors.New("an event came") })
	w.expectError(err, CodeCursorAhead, "the group has not come")
}

func approveAndReadRules(ctx context.Context, w *world) {
	change := charter.Change{Action: charter.Pause}
	a, err := w.group.Committee().Approve(w.group.Secrets.Keys[4].Identity, change, time.Now().Add(time.Hour))
	w.must(err)
	w.must(w.client.Approve(ctx, a))
	got, err := w.client.Rules(ctx)
	w.must(err)
	want := Rules{
		SolePayer: true,
		Policy: Policy{
			Requesters: []wire.Requester{{Name: "exchange", Key: fmt.Sprintf("%x", w.group.Secrets.Requester.Public())}},
			MaxAmount:  apitest.MaxAmount, Allow: []string{}, Deny: []string{},
			MinFeeRate: int64(w.group.Charter().Policy.MinFeeRate), MaxFeeRate: int64(w.group.Charter().Policy.MaxFeeRate), MaxFeePercent: 10,
		},
		Pending: []wire.PendingChange{{Action: "pause", Digest: fmt.Sprintf("%x", change.Digest()), ApprovedBy: []string{"signer4"}}},
	}
	if fmt.Sprint(got) != fmt.Sprint(want) {
		w.Errorf("got %+v, want %+v", got, want)
	}
}
