package payouts

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

// expect wants an error with this text, or none.
func expect(t *testing.T, text string, s Statement, want string) {
	t.Helper()
	if _, err := load(text, s); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
		t.Errorf("%q: got %v; want %q", text, err, want)
	}
}

func TestAFileThatLeavesNoDoubtNeedsNoStatement(t *testing.T) {
	for _, text := range []string{
		"id,address,amount\na,$A,1500000\n",
		"\ufeffsep=;\r\n;;\r\nID;Address;Amount;\r\na;$A;1.500.000;\r\n;;;",
		"id,address,amount,note\na,$A,1500000.00,\n",
		"Payouts for May\nid,address,Amount (sats)\na,$A,1 500 000\n",
		"id,amount,address\na,1500000,$A",
		`id,address,amount` + "\n" + `"a","$A","1500000"`,
	} {
		expect(t, text, Statement{}, "")
		expect(t, text, books(1500000, 1), "")
		expect(t, text, Statement{Total: new(int64(1500001))}, "don't come to --total-sats 1500001")
		expect(t, text, Statement{Rows: new(int64(0))}, "is not --rows 0")
	}
}

func TestTheBooksSettleADoubtAndNoErrorGivesThemAway(t *testing.T) {
	const header, rows = "id,address,amount\n", "a,$A,150000\nb,$B,70000\n"
	for text, cause := range map[string]string{
		"BTC payouts March\n" + header + rows:                    "row 1: a title may name another unit",
		"Total,,220000\nid,address,satoshis\n" + rows:            "row 1: it is like a payout",
		"From $A\nid,address,satoshis\n" + rows:                  "row 1: it is like a payout",
		"id,address,amount,,Currency:,EUR\n" + rows:              `row 1: "Currency:" may name another unit`,
		"id,address,amount, USD\n" + rows:                        `row 1: "USD" may name another unit`,
		header + strings.TrimSpace(rows):                         "row 3: it has no line end",
		header + "a,$A,\"150,000\"\nb,$B,70.000\n":               `row 3: amount: "70.000" is ambiguous`,
		header + rows + "Total,,220000\n":                        "row 4: it may be the total",
		header + rows + "\n,Summe,\"220,000\"\nPrinted by Ada\n": "row 6: it may be a note",
	} {
		expect(t, text, books(220000, 2), "")
		for _, s := range []Statement{{}, {Total: new(int64(220000))}, {Rows: new(int64(2))}, books(220, 2), books(220000, 3)} {
			expect(t, text, s, cause)
			if _, err := load(text, s); err == nil || regexp.MustCompile(`220.?000`).MatchString(err.Error()) || !strings.Contains(err.Error(), " --") {
				t.Errorf("%q: %v", text, err)
			}
		}
	}
	expect(t, header+rows+"Total,,230000\n", books(220000, 2), "row 4: address: missing, and the amount is not the total")
	expect(t, header+"a,$A,700\nb,,700\n", books(1400, 2), "not as stated")
	expect(t, header+"c,,700\n"+rows, books(220000, 2), "row 2: address")
}

func TestAnUnlistedUnitAboveWholeNumbersIsRefused(t *testing.T) {
	for _, title := range []string{"Payouts in cowries", "Currency:,EUR", ",,EUR", "Payouts ('000)", "Payouts, \xa3", "Amounts in thousand sats"} {
		expect(t, title+"\nid,address,amount\na,$A,1500\n", Statement{}, "unit")
		expect(t, title+"\nid,address,amount\na,$A,1500\n", books(1500000, 1), "unit")
	}
	for _, name := range []string{"USD amount", "amount (\x80)", "amount (?)"} {
		expect(t, "id,address,"+name+"\na,$A,1500\n", books(1500, 1), "may not be in satoshis")
	}
}

func TestAMarkOfPaymentInUnlistedWordsIsRefused(t *testing.T) {
	hint := regexp.MustCompile(`add --ignore "?([\pL\d, ]+)"?$`)
	for column, cell := range map[string]string{
		"paid by": "Alice", "approved": "no", "On_Hold": "TRUE", "note": "DO NOT PAY", "Status": "Paid", "txid": "3f1c", "Type": "DEPOSIT",
		"Währung": "Taler", "W\xe4hrung": "SEK", "": "USD", "Paid?": "*", "#": "1", "$(x)": "y", "2": "z", "totalSats": "3500000",
	} {
		text := column + ",id,address,amount\n,a,$A,1000\n" + cell + ",b,$A,1000\n"
		_, err := load(text, books(2000, 2))
		if err == nil || !strings.Contains(err.Error(), `"`+cell+`"`) || !hint.MatchString(err.Error()) {
			t.Fatalf("%q: %v", text, err)
		}
		expect(t, text, Statement{Ignore: hint.FindStringSubmatch(err.Error())[1:]}, "")
	}
}

func TestOnlyChoosesRows(t *testing.T) {
	const text = "id,address,amount,Approved,on hold\na,$A,1000,Yes,\nb,$A,2000,no,\nc,$A,4000, yes ,x\nd,to follow,8000,,\ne,$A,16000,ok\n"
	for want, only := range map[string][]string{
		"a c": {"approved=yes"}, "a": {"approved=yes", "on_hold="}, "a e": {"APPROVED=ok", "4=yes", "onHold="}, "b": {"id=b", "approved=no"},
	} {
		f, err := load(text, Statement{Only: only, Ignore: []string{"on hold", "absent"}})
		if err != nil || !slices.Equal(idsOf(f.Rows), strings.Fields(want)) || f.LeftOut != 5-len(f.Rows) {
			t.Errorf("%q: %+v, %v", only, f, err)
		}
	}
	for figures, want := range map[[2]int64]string{{5000, 2}: "", {31000, 5}: "", {5000, 5}: "not as stated", {31000, 2}: "not as stated"} {
		s := books(figures[0], figures[1], "on hold")
		s.Only = []string{"approved=yes"}
		expect(t, text, s, want)
	}
	expect(t, text, Statement{Only: []string{"approved=yes"}}, `add --ignore "on hold"`)
	expect(t, text, Statement{Only: []string{"aproved=yes"}}, "any of the columns")
	expect(t, text, Statement{Only: []string{"approved=true"}}, `leaves no row to pay:`+"\n"+`  column 4, "Approved", has "Yes" "no"`)
	expect(t, text+"a,$A,1000,no,\n", Statement{Only: []string{"approved=yes"}}, `row 7: the id "a" is also in row 2`)
	expect(t, "id,address,amount,name,note,hold,ref\na,$A,700,Smith, John,,x,\n", Statement{Only: []string{"hold="}, Ignore: others}, "row 2: has 8 cells")
	expect(t, text, Statement{Ignore: []string{"amount"}}, "leaves no column for the amount")
	expect(t, "id,address,amount,satoshis\na,$A,1.50,3500\n", books(3500, 1, "amount"), "")
}

func TestNoFiguresSettleACutInATestedCell(t *testing.T) {
	const start = "id,address,amount,name,state\na,$A,1000,Ada,\nb,$A,2000,Bo,due\nc,$A,4000,Cy"
	for _, c := range []struct{ only, end, want string }{
		{"state=", "", "end the line"}, {"state=due", "", "end the line"}, {"state=due", ",Du", "end the line"},
		{"state=", "\n", ""}, {"state=", ",", ""}, {"state=due", ",due", ""}, {"state=due", ",no", ""},
	} {
		s := books(7000, 3, "name")
		s.Only = []string{c.only}
		expect(t, start+c.end, s, c.want)
	}
}

func TestTheBooksSettleACountBelowTheRows(t *testing.T) {
	const text = "id,address,amount\na,$A,1000\nb,$A,2000\nTotal,,3000\nCount,,2\n"
	expect(t, text, Statement{}, "--rows N")
	expect(t, text, books(3000, 2), "")
}

func TestAUnitOverAnEmptyColumnIsADoubt(t *testing.T) {
	for _, beside := range []string{"All amounts in USD", "Currency:,EUR", "eur", "(USD)", "€", "mBTC", "in Swiss francs"} {
		text := "id, address, amount, " + beside + "\na,$A,1500.00\n"
		expect(t, text, Statement{}, "may name another unit")
		expect(t, text, books(1500, 1), "")
	}
	expect(t, "id,address,amount,REF,paid by\na,$A,1500.00,,\n", Statement{}, "")
}
