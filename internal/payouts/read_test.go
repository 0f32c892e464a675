package payouts

import (
	"bytes"
	"encoding/csv"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"quorate/client"
	"quorate/internal/bitcoin"
	"quorate/internal/charter/chartertest"
	"quorate/internal/request"
)

var addressA, addressB = chartertest.New(2, 2).Charter.Address(), chartertest.New(2, 3).Charter.Address()

// withAddresses puts real addresses for $A and $B.
var withAddresses = strings.NewReplacer("$A", addressA, "$B", addressB).Replace

func read(text string) ([]Row, error) {
	return Read(strings.NewReader(withAddresses(text)), bitcoin.Regtest)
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
		"other columns":   "Note,Amount (sats),Address,Id\n\"x,\ny\",\"1,500,000\",$A,'007\n,600,$B,\"=\"\"B 2\"\"\"\n",
	} {
		rows, err := read(text)
		var got []client.Withdrawal
		for _, row := range rows {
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
		"a,$A,1000\n" + start:                   "row 1: an address comes before",
		"id,address,amount (BTC)\na,$A,1000":    "row 2: an address comes before",
		"id,address,amount ($)\na,$A,1500.00":   "row 2: an address comes before",
		"id,address,amount (₿)\na,$A,1000":      "row 2: an address comes before",
		"id,address,amount ('000)\na,$A,1000":   "row 2: an address comes before",
		"id,address,amount,Amount\n":            "two columns for the amount",
		start + "first,$A,1000":                 `row 4: the id "first" is also in row 2`,
		start + `b,$A,"1,234"`:                  `row 4: amount: "1,234" is ambiguous`,
		start + "b,$A,600,000":                  "row 4: has 4 cells",
		"id,address,amount,note\nb,$A,600,000":  "row 2: amount: 600,000 could be",
		start + "b,$A":                          "row 4: has 2 cells",
		start + "b,$A,100":                      "row 4: amount:",
		start + "b,$A,-1000":                    "row 4: amount:",
		start + "b,$Aq,1000":                    "row 4: address:",
		start + "Total,,1000":                   "row 4: address:",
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
	for _, id := range []string{"1.23457E+11", "1,2E+15", "1E+05", "1001.0", "1,001", "2-Jan", "Mar-24", "1/2/2024", "02.01.2024", "#NAME?", "####"} {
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

func TestTextCell(t *testing.T) {
	for _, id := range []string{"order-17", "1001", "550e8400-e29b-41d4-a716-446655440000", "a=b"} {
		if got := TextCell(id); got != id {
			t.Errorf("%q needs no mark, and became %q", id, got)
		}
	}
	for _, id := range []string{"007", "123456789012", "1e5", "1-2", "MARCH1", "true", "12:30", "5%", "=1+1", "+a", "-a", "@a", "'a", " a", "a "} {
		if got := TextCell(id); got != "'"+id {
			t.Errorf("%q needs a mark, and became %q", id, got)
		}
	}
}

func FuzzIDSurvivesExport(f *testing.F) {
	for _, id := range []string{"a", "007", `="x"`, `"`, "'", " ", "a,b;c", "1/2/2024", "err:502"} {
		f.Add(id)
	}
	f.Fuzz(func(t *testing.T, id string) {
		if request.CheckID(id) != nil {
			return
		}
		var file bytes.Buffer
		if err := csv.NewWriter(&file).WriteAll([][]string{{"id", "address", "amount"}, {TextCell(id), addressA, "1000"}}); err != nil {
			t.Fatal(err)
		}
		if rows, err := Read(&file, bitcoin.Regtest); err != nil || rows[0].ID != id {
			t.Errorf("%q came back as %v, %v", id, rows, err)
		}
	})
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
