package payouts

import (
	"errors"
	"strings"
	"testing"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// oneOfSeveral returns a requester's view of a group that could have another payer.
func oneOfSeveral() *fakeGroup {
	g := newFakeGroup()
	g.rules.SolePayer = false
	return g
}

func paidBy(payer string) string { return "id,address,amount,payer\nrent,$A,1000," + payer + "\n" }

func wantProblems(t *testing.T, err error, words string) {
	t.Helper()
	if _, mend := errors.AsType[*Problems](err); !mend || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v, and not a refusal that says %q", err, words)
	}
}

func TestNewRowsNameTheirPayerWhereThereCouldBeAnother(t *testing.T) {
	g := oneOfSeveral()
	for _, text := range []string{fileOf("rent"), paidBy(""), paidBy(g.payer()) + "wages,$B,700,\n", paidBy(g.payer()) + "wages,$B,700\n"} {
		_, err := g.run(t, text, Statement{Ignore: []string{"payer"}, Repeats: 1}, "")
		wantProblems(t, err, "with this in every row: "+g.payer())
	}
	if g.sends > 0 {
		t.Fatal("a row was sent")
	}
	results := g.resultsOf(t, paidBy(g.payer()), Statement{}, "")
	for _, again := range []string{paidBy(g.payer()), fileOf("rent"), results, withoutPayers(results)} {
		if plan, err := g.run(t, again, Statement{}, results); err != nil || plan.Foreign || g.sends != 1 {
			t.Errorf("%q again: %v, after %d sends", again, err, g.sends)
		}
	}
}

// The copies share no records, and nothing has been sent yet, so it doesn't matter when each is checked.
func TestOnlyTheNamedPayerSendsACopy(t *testing.T) {
	named := oneOfSeveral()
	other := chartertest.New(3, 4).Charter
	for name, sender := range map[string]Sender{
		"requester": {fakeCharter, 0, "other"}, "case": {fakeCharter, 0, strings.ToUpper(named.requester)},
		"treasury": {fakeCharter, 1, named.requester}, "both": {fakeCharter, 1, "other"}, "group": {other, 0, named.requester},
	} {
		t.Run(name, func(t *testing.T) {
			for _, s := range []Statement{{}, {Repeats: 1}, {Ignore: []string{"payer"}}, {Ignore: []string{"4"}}, {Only: []string{"payer=" + named.payer()}}} {
				file, err := load(paidBy(named.payer()), s)
				if err == nil {
					_, err = Prepare(t.Context(), newFakeGroup(), sender, file, func(int64) {})
				}
				wantProblems(t, err, "row 2: payer: it is")
			}
		})
	}
}

func TestResultsArePaidAsAFileOnlyByTheirSender(t *testing.T) {
	_, err := newFakeGroup().run(t, newFakeGroup().resultsOf(t, fileOf("rent"), Statement{}, ""), Statement{Repeats: 1}, "")
	wantProblems(t, err, "row 2: payer: it is")
}

func TestSuccessorsPayTheirAncestorsFilesAndNotTheReverse(t *testing.T) {
	succeed := func(old *charter.Charter, threshold int) *charter.Charter {
		return chartertest.New(threshold, 4, func(c *charter.Charter) {
			c.PlanVersion, c.Predecessor = charter.FirstSalvagePlan, charter.Predecessor{Address: old.Address(), Earlier: old.Predecessor.Lineage()}
		}).Charter
	}
	second := succeed(fakeCharter, 3)
	line := []*charter.Charter{fakeCharter, second, succeed(second, 4)}
	for named := range line {
		for asked := range line {
			file, err := load(paidBy(Sender{line[named], 0, "shop"}.payers()[0]), Statement{})
			if err != nil {
				t.Fatal(err)
			}
			if _, err = Prepare(t.Context(), oneOfSeveral(), Sender{line[asked], 0, "shop"}, file, func(int64) {}); (err == nil) != (named <= asked) {
				t.Errorf("group %d, with a file for group %d: %v", asked, named, err)
			}
		}
	}
}

func TestOneFileMayHoldSeveralPayersRows(t *testing.T) {
	a, b := oneOfSeveral(), oneOfSeveral()
	text := paidBy(a.payer()) + "wages,$B,700," + b.payer() + "\n"
	_, err := a.run(t, text, Statement{}, "")
	wantProblems(t, err, "row 3: payer: it is")
	results := a.resultsOf(t, text, Statement{Only: []string{"payer=" + a.payer()}}, "")
	b.resultsOf(t, text, Statement{Only: []string{"payer=" + b.payer()}}, results)
	if len(a.recorded) != 1 || a.recorded[0].ID != "rent" || len(b.recorded) != 1 || b.recorded[0].ID != "wages" {
		t.Errorf("they paid %+v and %+v", a.recorded, b.recorded)
	}
}

func TestThePayersColumnIsReadAsPeopleSaveIt(t *testing.T) {
	for _, form := range []string{
		"Payer ;ID;Address;Amount\r\n $P ;rent;$A;1000\r\n", "id,address,payer,amount\nrent,$A,\"$P\",1000\n",
		"id\taddress\tamount\tPAYER\nrent\t$A\t1000\t$P", "id,address,amount,payer\nrent,$A,1000,=\"$P\"\n",
	} {
		g := oneOfSeveral()
		if _, err := g.run(t, strings.ReplaceAll(form, "$P", g.payer()), Statement{}, ""); err != nil || g.known["rent"].Amount != 1000 {
			t.Errorf("%q: %v", form, err)
		}
	}
	if _, err := load("id,address,amount,payer,Payer\nrent,$A,1000,a,b\n", Statement{Ignore: []string{"5"}}); err == nil || !strings.Contains(err.Error(), "two columns for the payer") {
		t.Errorf("with two such columns: %v", err)
	}
}

func TestAFileThatIsCutInItsPayerIsPaidByNobody(t *testing.T) {
	g := newFakeGroup()
	whole := strings.TrimSuffix(paidBy(g.payer()), "\n")
	for lost := 1; lost <= len(g.payer()); lost++ {
		if _, err := g.run(t, whole[:len(whole)-lost], Statement{}, ""); err == nil {
			t.Errorf("it was paid without its last %d bytes", lost)
		}
	}
}
