package payouts

import (
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter/chartertest"
)

var addressA, addressB = chartertest.New(2, 2).Charter.Address(), chartertest.New(2, 3).Charter.Address()

// withAddresses puts real addresses for $A and $B.
var withAddresses = strings.NewReplacer("$A", addressA, "$B", addressB).Replace

// others are the further columns of these tests' files.
var others = []string{"note", "name", "date", "ref", "reference", "fee", "from", "to", "postal"}

func load(text string, s Statement) (*File, error) {
	return Load(strings.NewReader(withAddresses(text)), bitcoin.Regtest, s)
}

// read loads a whole file with no control figures.
func read(text string) ([]Row, error) {
	f, err := load(text+"\n", Statement{Ignore: others})
	if err != nil {
		return nil, err
	}
	return f.Rows, nil
}

func books(total, rows int64, ignore ...string) Statement {
	return Statement{Total: &total, Rows: &rows, Ignore: ignore}
}

func TestSpreadsheetFormsReadAlike(t *testing.T) {
	const clean = "id,address,amount\n007,$A,1500000\nB 2,$B,600\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(withAddresses(strings.ReplaceAll(clean, ",", "\t")))
	if err != nil {
		t.Fatal(err)
	}
	want := []client.Withdrawal{{ID: "007", Address: addressA, Amount: 1500000}, {ID: "B 2", Address: addressB, Amount: 600}}
	for name, text := range map[string]string{
		"clean":           clean,
		"byte-order mark": "\ufeff" + clean,
		"CRLF":            strings.ReplaceAll(clean, "\n", "\r\n"),
		"CR":              strings.ReplaceAll(clean, "\n", "\r"),
		"no last newline": strings.TrimSpace(clean),
		"UTF-16 and tabs": utf16,
		"semicolons":      "sep=;\nID;Address;AMOUNT\n007;$A;1.500.000\nB 2;$B;600,00\n",
		"empty rows":      "\n,,\nid,address,amount\n\n007,$A,1500000\n,,\n , ,\nB 2,$B,600\n,,\n",
		"title":           "Payouts for \"May\",,\n\n" + clean,
		"padding":         " id , address , amount \n 007 , $A , 1500000 \nB 2, \"$B\",600,,\n",
		"formulas":        "id;address;amount\n=\"007\";=\"$A\";=\"1500000\"\n =\"B 2\" ;\"$B\" ;600\n",
		"Windows-1252":    "Zahlungen f\xfcr Mai\nid,address,amount,Empf\xe4nger\n007,$A,1500000,Zo\xeb\nB 2,$B,600,Caf\xe9 \xe0 5\x80\n",
		"other columns":   "Note,Amount (sats),Address,Id\n\"x,\ny\",\"1,500,000\",$A,'007\n,600,$B,\"=\"\"B 2\"\"\"\n",
	} {
		f, err := load(text, map[string]Statement{ // the others need none
			"no last newline": books(1500600, 2), "title": books(1500600, 2), "Windows-1252": books(1500600, 2, "4"), "other columns": {Ignore: []string{"note"}},
		}[name])
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		var got []client.Withdrawal
		for _, row := range f.Rows {
			got = append(got, row.Withdrawal)
		}
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: %v, %v", name, got, err)
		}
	}
}

func TestBadFilesNameTheRow(t *testing.T) {
	const start = "id,address,amount\r\nfirst,$A,1000\r\n\r\n"
	for text, want := range map[string]string{
		"":                                      "no header",
		"id,address,amount\n,,\n":               "no payouts",
		"a,$A,1000\n" + start:                   "row 1: it is like a payout",
		"id,address,amount (BTC)\na,$A,1000":    `row 1: the column "amount (BTC)" may not be in satoshis`,
		"id,address,amount ($)\na,$A,1500.00":   `row 1: the column "amount ($)" may not be in satoshis`,
		"id,address,amount (₿)\na,$A,1000":      `row 1: the column "amount (₿)" may not be in satoshis`,
		"id,address,amount ('000)\na,$A,1000":   `row 1: the column "amount ('000)" may not be in satoshis`,
		"id,address,amount,Amount\n":            "two columns for the amount",
		start + "first,$A,1000":                 `row 4: the id "first" is also in row 2`,
		start + `b,$A,"1,234"`:                  `row 4: amount: "1,234" is ambiguous`,
		start + "b,$A,600,000":                  "row 4: has 4 cells",
		"id,address,amount,note\nb,$A,600,000":  `row 2: amount: "600,000" could be`,
		start + "b,$A":                          "row 4: has 2 cells",
		start + "b,$A,100":                      "row 4: amount:",
		start + "b,$A,-1000":                    "row 4: amount:",
		start + "b,$Aq,1000":                    "row 4: address:",
		start + "Total,,1000":                   "row 4: it may be the total",
		start + "Total,,1001":                   "row 4: address: missing",
		start + ",$A,1000":                      "row 4: id:",
		start + "é,$A,1000":                     "row 4: id:",
		start + "1.23457E+11,$A,1000":           "row 4: id: \"1.23457E+11\" looks like",
		start + "\"b,$A,1000\nc,$A,1000":        "row 4: extraneous or missing",
		start + strings.Repeat("b,$A,x\n", 100): "and 80 more",
	} {
		if rows, err := read(text); rows != nil || err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestParseAmount(t *testing.T) {
	for _, text := range []string{"1234000", " 1234000 ", "1,234,000", "1.234.000", "1 234 000", "1\u202f234\u202f000", "1'234'000", "1234000.00", "1234000,0", "1,234,000.00", "1.234.000,00"} {
		if got, err := ParseAmount(text); got != 1234000 || err != nil {
			t.Errorf("%q: %d, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "1,234", "1.234", "1.000", "1000.000", "0.001", "0,001,000", "1234.5", "1234.50", "1,234.000", "12,34,000",
		"1.2E+06", "1e6", "0x100", "01000", "$1000", "1000 BTC", "(1000)", "1 23", "9223372036854775808", "１０００"} {
		if got, err := ParseAmount(text); err == nil {
			t.Errorf("%q was read as %d", text, got)
		}
	}
}

func TestDamagedIDsAreRefusedUnlessMarked(t *testing.T) {
	for _, id := range []string{"1.23457E+11", "1,2E+15", "1E+05", "1001.0", "1,001", "2-Jan", "Mar-24", "1/2/2024", "02.01.2024", "#NAME?", "####", "=A7", "+B2", "$2,027.00", "-CHF 1'899.00", "1 001,00 kr", "03/01/12345"} {
		if _, err := parseID(id); err == nil {
			t.Errorf("%q passed", id)
		}
		if got, err := parseID("'" + id); got != id || err != nil {
			t.Errorf("'%s: %q, %v", id, got, err)
		}
	}
}

func TestLongIDsAreRefusedWhenMostAreRounded(t *testing.T) {
	for ids, ok := range map[string]bool{
		"1234567890123450000":                                false,
		"1234567890123450 2234567890123450 3234567890123456": false,
		"1234567890123450 2234567890123451 3234567890123456": true,
		"'1234567890123450000 may-001 123456789012340":       true,
	} {
		if _, err := read("id,address,amount\n" + strings.ReplaceAll(ids+" ", " ", ",$A,1000\n")); (err == nil) != ok {
			t.Errorf("%s: %v", ids, err)
		}
	}
}

// expectRead wants an error with this text, or none.
func expectRead(t *testing.T, text, want string) {
	t.Helper()
	if rows, err := read(text); (err == nil) != (want == "") || err != nil && (rows != nil || !strings.Contains(err.Error(), want)) {
		t.Errorf("%q: got %v, %v; want %q", text, rows, err, want)
	}
}

func TestStrayQuotesAndSeparatorsLoseNoRowAndMoveNoAmount(t *testing.T) {
	const swallowed = `row 2: a quote (") opens a cell that runs on`
	for text, want := range map[string]string{
		"id,address,amount,note\na,$A,700,\"\nb,$A,800,\"\nc,$A,900,x":       swallowed,
		"note,id,address,amount\n\",a,$A,700\n\",b,$A,800":                   swallowed,
		"id,address,note,amount\na,$A,\",700\nb,$A,\",800":                   swallowed,
		"id;address;amount;note\na;$A;700;\"rent\nb;$Aq;800;pipe, 3\"":       swallowed,
		"id\taddress\tamount\tnote\na\t$A\t700\t\"\nb\t$A\t800\t\"":          swallowed,
		"id,address,amount,note\na,$A,700,\"\nb,$A,800,x":                    "row 2: extraneous or missing",
		"id,address,from,to,amount,fee\na,$A,\",\",70000,1000":               "row 2: has 5 cells, and the header has 6, so a stray",
		"id,address,note,amount,ref\na,$A,flat,1200,70000,":                  "row 2: has 6 cells, and the header has 5, so a stray",
		"5\" pipe,$A,700\nid,address,amount\nb,$A,800":                       "row 1: it is like a payout",
		"id,address,amount,note\na,$A,700,\"1 High St, Bath,\nEngland, UK\"": "",
		"id,address,amount,note,ref\na,$A,70000\nb,$A,70000,flat,,":          "",

		"id,address,note,amount,ref\na,$A,flat,70000":                                "row 2: has 4 cells, and the header has 5, so a stray",
		"id,address,name,date,amount,ref,note\na,$A,Smith,John,20240117,50000,,":     "row 2: has 8 cells",
		"id,address,name,date,amount,note\na,$A,Smith, John,20240117,50000":          `row 2: "Smith, John" could be one cell or two`,
		"address,amount,id,note\n$A,700,a,b,":                                        "row 2: has 5 cells",
		"address,amount,id,note\n$A,600,000,a":                                       `row 2: amount: "600,000" could be`,
		"id,address,amount,note\na,$A,600,000 ":                                      `row 2: amount: "600,000" could be`,
		"id,address,amount,note\na,$A,600,000 sats":                                  `row 2: amount: "600,000 sats" could be`,
		"id,address,amount,note\na,$A,1500,95,":                                      `row 2: amount: "1500,95" could be`,
		"id,address,amount,note\na,$A,1500,95\nb,$A,700":                             `row 2: amount: "1500,95" could be`,
		"id,address,amount,fee\na,$A,1500,95":                                        "",
		"date;id;note;address;amount\n\";a\";Smith; John;$A;700":                     "row 2: a cell begins with a quote and a separator",
		"id,address,amount,note\na,$A,700,\"\nb,$A\u00a0,800,\"":                     swallowed,
		"id,address,amount,note\na,$A,700,\"\nb,to follow,800,\"":                    swallowed,
		"a,$A\u00a0,700\nid,address,amount\nb,$A,800":                                "row 1: it is like a payout",
		"a,to follow,700\nid,address,amount\nb,$A,800":                               "row 1: it is like a payout",
		"a,,700\nid,address,amount\nb,$A,800":                                        "row 1: it is like a payout",
		"a,\"two\nlines\",to follow,700\nid,note,address,amount\nb,,$A,800":          "row 1: it is like a payout",
		"id,address,name,date,amount,note\na,$A,Smith,John,20240117,50000":           "row 2: amount: it could be the next cell",
		"id, address, name, date, amount, note\na, $A, Smith, John, 20240117, 50000": "row 2: amount: it could be the next cell",
		"id,address,amount,\na,$A,1500,95":                                           `row 2: amount: "1500,95" could be`,
		"id,address,amount,notea,$A,700,x\nb,$A,800,y":                               "row 1: the header has an address in it",
		"id,address,amount,postal\na,$A,700,\"1 Main St\nSpringfield, IL, 62704\"":   "",
		"id,address,name,amount,fee\na, $A, Jo, 50000, 900\nb,$A,Jo,  7000,900":      "",
		"address,amount,id,note\n$A,700,a, rent\n$A,700,b,\t\"x, y\"":                "",
		"Period,January,2027\nSubtotal,,800\nid,address,amount\nb,$A,800":            "add --total-sats",
		"id,amount,note,address\na,700,\",to follow\nb,800,\",$A":                    swallowed,
		"Total,,800\nid,address,amount\nb,$A,800":                                    "add --total-sats",
	} {
		expectRead(t, text, want)
	}
}

func TestAProgramsRecordsMayRepeatAnID(t *testing.T) {
	text := withAddresses("id,address,amount\na,$A,700\na,$A,700\na,$B,800\n")
	if rows, err := ReadExact(strings.NewReader(text), bitcoin.Regtest); len(rows) != 3 {
		t.Errorf("%+v, %v", rows, err)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(withAddresses("title\nid;address;amount\na;$A;1 000\n\"b\";$B;2000,00\n"))
	f.Fuzz(func(t *testing.T, text string) {
		rows, _ := Read(strings.NewReader(text), bitcoin.Regtest)
		seen := map[string]bool{}
		for _, row := range rows {
			if seen[row.ID] || request.NewWithdrawal(bitcoin.Regtest, row.ID, row.Address, bitcoin.Amount(row.Amount)).Invalid != nil {
				t.Errorf("accepted %+v", row)
			}
			seen[row.ID] = true
		}
	})
}
