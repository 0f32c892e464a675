package payouts

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"quorate/client"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// resultsOf pays a file, and returns its results.
func (g *fakeGroup) resultsOf(t *testing.T, text string, s Statement, earlier string) string {
	t.Helper()
	plan, err := g.run(t, text, s, earlier)
	if err != nil {
		t.Fatal(err)
	}
	var results strings.Builder
	if err := plan.WriteResults(&results); err != nil {
		t.Fatal(err)
	}
	return results.String()
}

// withoutPayers returns results as release 0.6.0 wrote them.
func withoutPayers(results string) string {
	return regexp.MustCompile(`(?m),[^,\n]*$`).ReplaceAllString(results, "")
}

// expectRepeats wants a file to be paid with this number of repeats, and with no other.
func (g *fakeGroup) expectRepeats(t *testing.T, n int, text, results string) {
	t.Helper()
	before := g.sends
	for _, wrong := range []int{0, n - 1, n + 1} {
		if n == 0 {
			break
		}
		if _, err := g.run(t, text, Statement{Repeats: wrong}, results); err == nil || !strings.HasSuffix(err.Error(), fmt.Sprint("--repeats ", n)) || g.sends > before {
			t.Errorf("%q with --repeats %d: %v", text, wrong, err)
		}
	}
	if _, err := g.run(t, text, Statement{Repeats: n}, results); err != nil || g.sends == before {
		t.Errorf("%q with --repeats %d: %v", text, n, err)
	}
}

func TestARowThatWasTickedOffIsARepeatAfterAnyHistory(t *testing.T) {
	for _, id := range []string{"invoice-1", "1001", "550e8400-e29b-41d4-a716-446655440000"} {
		for _, mark := range []string{"DONE %s", "x %s", "* %s", "; %s", "%s (paid)", "%s paid 8 Jan", "[%s]", "erledigt:%s", "%s_ok"} {
			for _, long := range []bool{false, true} {
				g := newFakeGroup()
				g.resultsOf(t, fileOf(id), Statement{}, "")
				g.long = long && !hasManyOriginals(fmt.Sprintf(mark, id))
				g.expectRepeats(t, 1, fileOf(fmt.Sprintf(mark, id), "later"), "")
			}
		}
	}
}

func TestARowThatTookThePlaceOfASentOneIsARepeatUnderAnyID(t *testing.T) {
	for n, ids := range map[int][][]string{
		0: {{"jan-1", "jan-2", "extra"}},
		1: {{"PAID", "jan-2"}, {"jan-3", "jan-2"}, {"x"}, {"--"}},
		2: {{"INV/a", "INV/b"}, {"JAN-01", "JAN-02"}},
	} {
		for _, ids := range ids {
			g := newFakeGroup()
			g.expectRepeats(t, n, fileOf(ids...), g.resultsOf(t, fileOf("jan-1", "jan-2"), Statement{}, ""))
		}
	}
}

func TestNextMonthsPayrollPassesEvenUnderTheSameFileName(t *testing.T) {
	months := strings.Fields("Jan Feb March April May June July Aug Sept Oct Nov Dec")
	for _, form := range []string{"pay-2027-%02[1]d-%[2]d", "pay-%[2]d-%[1]d", "%[3]s-%[2]d", "salary_%[3]s2027_%[2]d", "%[1]d%03[2]d", "2027-%02[1]d-%[2]d"} {
		g, results := newFakeGroup(), ""
		for m, name := range months {
			var ids []string
			for n := range 12 {
				ids = append(ids, fmt.Sprintf(form, m+1, n+1, name))
			}
			results = g.resultsOf(t, fileOf(ids...), Statement{}, results)
		}
		if g.sends != 144 {
			t.Errorf("%s: %d payments", form, g.sends)
		}
	}
}

func TestAListThatIsNumberedAnewWhileItIsBeingPaidIsARepeat(t *testing.T) {
	g := newFakeGroup()
	results := g.resultsOf(t, fileOf("run-1"), Statement{}, "")
	r := g.known["run-1"]
	r.Status = client.Received
	g.known["run-1"] = r
	g.expectRepeats(t, 1, fileOf("run-2"), results)
}

func TestAFileThatAnotherKeySentIsARepeat(t *testing.T) {
	results := newFakeGroup().resultsOf(t, fileOf("a-1", "a-2"), Statement{}, "")
	newFakeGroup().expectRepeats(t, 2, fileOf("a-1", "a-2", "a-3"), results)
	newFakeGroup().expectRepeats(t, 2, fileOf("a-1", "done"), results)
	newFakeGroup().expectRepeats(t, 2, withoutPayers(results), "")
	if plan, err := newFakeGroup().run(t, "id,address,amount\nb,$B,700\n", Statement{}, results); err != nil || !plan.Foreign {
		t.Errorf("another key's results would be replaced: %v", err)
	}
}

func TestARefusedRowMayBeSentUnderAChangedID(t *testing.T) {
	g := newFakeGroup()
	g.expectRepeats(t, 0, "id,address,amount\nbig again,$A,2000000\n", g.resultsOf(t, "id,address,amount\nbig,$A,2000000\n", Statement{}, ""))
}

func TestARowThatIsNowLeftOutKeepsItsResult(t *testing.T) {
	g := newFakeGroup()
	first := g.resultsOf(t, fileOf("a"), Statement{}, "")
	second := g.resultsOf(t, "id,address,amount,paid\na,$A,1000,x\nb,$A,1000,\nc,$A,1000,x\n", Statement{Only: []string{"paid="}}, first)
	if !strings.Contains(second, "tx-a") || !strings.Contains(second, "tx-b") || g.sends != 2 {
		t.Errorf("after %d sends:\n%s", g.sends, second)
	}
}

// closedGroup answers every withdrawal with an error that records nothing.
type closedGroup struct{ *fakeGroup }

func (closedGroup) Send(_ context.Context, w client.Withdrawal, progress func(client.Result, error)) {
	progress(client.Result{ID: w.ID}, &client.Error{Code: client.CodeClosed})
}

func (g closedGroup) SendTogether(ctx context.Context, list []client.Sending) {
	for _, s := range list {
		g.Send(ctx, s.Withdrawal, s.Progress)
	}
}

func TestAnAnswerThatIsNotFinalLeavesARowOpenAndSaysWhy(t *testing.T) {
	g := newFakeGroup()
	file, _ := load(fileOf("a"), Statement{})
	plan, err := Prepare(t.Context(), closedGroup{g}, g.sender(), file, func(int64) {})
	if err != nil {
		t.Fatal(err)
	}
	plan.Pay(t.Context(), client.Confirmed, func(int) {})
	var results strings.Builder
	if err := plan.WriteResults(&results); err != nil || !strings.HasSuffix(results.String(), ",1000,unknown,,closed,,,,,"+g.payer()+"\n") || plan.Tally() != (Tally{Unknown: 1}) {
		t.Errorf("%s%v", &results, err)
	}
	g.expectRepeats(t, 0, fileOf("a"), results.String())
}

func TestOrderNumbersNeedOnlyTheEndOfALongHistory(t *testing.T) {
	g := newFakeGroup()
	g.resultsOf(t, fileOf("000456"), Statement{}, "")
	g.long = true
	if _, err := g.pay(t, fileOf("456", "457")); err == nil || !strings.HasSuffix(err.Error(), "--repeats 1") {
		t.Error(err)
	}
	if pages := g.pages.Load(); pages < 100 || pages > 300 {
		t.Errorf("read %d pages", pages)
	}
}

func TestARowThatRespellsAPaidOneThatIsLeftOutIsARepeat(t *testing.T) {
	g := newFakeGroup()
	g.resultsOf(t, fileOf("000456", "rent"), Statement{}, "")
	const text = "id,address,amount,paid\n000456,$A,1000,x\nrent,$A,1000,x\n456,$A,1000,\nrent-2,$A,1000,\n"
	if _, err := g.run(t, text, Statement{Only: []string{"paid="}}, ""); err == nil || !strings.HasSuffix(err.Error(), "--repeats 1") {
		t.Error(err)
	}
}

func TestARefusalHereHidesNoPaymentElsewhere(t *testing.T) {
	paid := newFakeGroup().resultsOf(t, fileOf("000456"), Statement{}, "")
	waiting := strings.Replace(paid, "confirmed,tx-000456", "received,", 1)
	for _, c := range []struct {
		results, address string
		code             client.Code
	}{
		{paid, addressA, client.CodeCancelled},
		{waiting, "", client.CodeCancelled},
		{waiting, addressA, client.CodeInsufficientFunds},
		{waiting, addressA, client.CodeCancelled},
	} {
		for _, results := range []string{c.results, withoutPayers(c.results)} {
			g := newFakeGroup()
			g.known["000456"] = client.Result{ID: "000456", Status: client.Refused, Address: c.address, Amount: 1000, Error: wire.NewError(request.Refusal(c.code))}
			g.expectRepeats(t, 1, fileOf("456"), results)
		}
	}
}

func TestASendersOwnCancelledRowMayBeSentUnderAChangedID(t *testing.T) {
	g := newFakeGroup()
	waiting := strings.Replace(g.resultsOf(t, fileOf("000456"), Statement{}, ""), "confirmed,tx-000456", "received,", 1)
	g.recorded[0].Status, g.recorded[0].TxID, g.recorded[0].Error = client.Refused, "", wire.NewError(request.Refusal(client.CodeCancelled))
	g.known["000456"] = g.recorded[0]
	g.expectRepeats(t, 0, fileOf("456"), waiting)
}

func TestACancelHereHidesNoWaitingPaymentElsewhere(t *testing.T) {
	here, there := newFakeGroup(), newFakeGroup()
	there.number, there.requester = 1, here.requester
	waiting := strings.Replace(there.resultsOf(t, fileOf("000456"), Statement{}, ""), "confirmed,tx-000456", "received,", 1)
	if _, err := here.run(t, fileOf("456"), Statement{}, waiting); err == nil {
		t.Fatal("the results stop nothing, even without the cancel")
	}
	cancelled := wire.NewError(request.Refusal(client.CodeCancelled))
	here.known["000456"] = client.Result{ID: "000456", Status: client.Refused, Address: addressA, Amount: 1000, Error: cancelled}
	if _, err := here.run(t, fileOf("456"), Statement{}, waiting); here.sends > 0 {
		t.Errorf("both treasuries pay the row (%v)", err)
	}
}

func TestARecordedRowNeverTakesAnotherRequestsOutcome(t *testing.T) {
	theirs := newFakeGroup().resultsOf(t, fileOf("a"), Statement{}, "")
	for _, own := range []client.Result{
		{Status: client.Confirmed, Address: addressB, Amount: 1000, TxID: "another"},
		{Status: client.Confirmed, Address: addressA, Amount: 1000, TxID: "tx-z"},
		{Status: client.Refused, Address: addressA, Amount: 9e9},
	} {
		g := newFakeGroup()
		g.known["a"] = own
		plan, err := g.run(t, "id,address,amount,from\na,$A,1000,0\nb,$A,2000,1\n", Statement{Only: []string{"from=1"}}, theirs)
		if err != nil || !plan.Foreign || len(plan.kept) > 0 {
			t.Errorf("the other treasury's result gives way to %+v (%v)", own, err)
		}
	}
}

func TestARowThatRespellsAnotherSendersInTheFileIsARepeat(t *testing.T) {
	theirs := newFakeGroup().resultsOf(t, fileOf("000456", "rent"), Statement{}, "")
	const text = "id,address,amount,week\n000456,$A,1000,1\nrent,$A,1000,1\n456,$A,1000,2\nrent-2,$A,1000,2\n"
	for _, s := range []Statement{{Only: []string{"week=2"}}, {Ignore: []string{"week"}}} {
		g := newFakeGroup()
		if s.Only == nil {
			g.known["000456"], g.known["rent"] = client.Result{Status: client.Refused}, client.Result{Status: client.Refused}
		}
		if _, err := g.run(t, text, s, theirs); err == nil || !strings.HasSuffix(err.Error(), "--repeats 1") {
			t.Errorf("%+v: %v", s, err)
		}
	}
}
