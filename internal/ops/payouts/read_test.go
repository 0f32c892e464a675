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
	"quorate/internal/lab/knownbug"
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
		"formulas":        "id;address;amount\n=\"007\";=\"$A\";=\"1500000\"\n =\"B 2\" ;\"$B\" ;600\n",
		"Windows-1252":    "Zahlungen f\xfcr Mai\nid,address,amount,Empf\xe4nger\n007,$A,1500000,Zo\xeb\nB 2,$B,600,Caf\xe9 \xe0 5\x80\n",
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
		"id,address,amount (BTC)\na,$A,1000":    `row 1: the column "amount (BTC)" may not be in satoshis`,
		"id,address,amount ($)\na,$A,1500.00":   `row 1: the column "amount ($)" may not be in satoshis`,
		"id,address,amount (₿)\na,$A,1000":      `row 1: the column "amount (₿)" may not be in satoshis`,
		"id,address,amount ('000)\na,$A,1000":   `row 1: the column "amount ('000)" may not be in satoshis`,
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

func TestUnitsOtherThanSatoshisAreRefused(t *testing.T) {
	const plain, named = "id,address,amount,", "id,address,amount (sats),"
	for text, want := range map[string]string{
		plain + "Currency\na,$A,2500.00,USD":           `row 2: column 4 ("currency") gives the unit as "USD"`,
		plain + "unit\na,$A,700,sat\nb,$A,700,mBTC":    `row 3: column 4 ("unit") gives the unit as "mBTC"`,
		plain + "asset\na,$A,700,BTC":                  `as "BTC"`,
		plain + "Währung\na,$A,700,Taler":              `as "Taler"`,
		plain + "\na,$A,700,SEK":                       `as "SEK"`,
		plain + "kind\na,$A,700,€":                     `as "€"`,
		plain + "note\na,$A,700,dollars":               `as "dollars"`,
		named + "currency\na,$A,700,EUR":               `as "EUR"`,
		"May, in USD\n" + plain + "\na,$A,700":         "row 1: the title says that the amounts are in USD",
		"\nCurrency:,EUR\n" + plain + "\na,$A,700":     "row 2: the title says that the amounts are in EUR",
		"Payouts (thousands)\n" + plain + "\na,$A,700": "in thousands",
		"id,address,USD amount\na,$A,700":              `the column "USD amount" may not be in satoshis`,

		"id,address,amount (\x80)\na,$A,700":                "not UTF-8",
		"id,address,amount (?)\na,$A,700":                   "may not be in satoshis",
		"Payouts, \xa3\n" + plain + "\na,$A,700":            "not UTF-8",
		plain + "sign\na,$A,700,\xa5":                       "not UTF-8",
		plain + "W\xe4hrung\na,$A,700,Taler":                `as "Taler"`,
		plain + "kind\na,$A,700,=\"USD\"":                   "gives the unit",
		plain + "Settlement currency\na,$A,700,Swiss Franc": `as "Swiss Franc"`,
		plain + "currencyCode\na,$A,700,sek":                `as "sek"`,
		"USD payouts for May\n" + plain + "\na,$A,700":      "in USD",
		"Payouts (pln)\n" + plain + "\na,$A,700":            "in pln",
		",,EUR\n" + plain + "\na,$A,700":                    "in EUR",
		"Amounts in cowries\n" + plain + "\na,$A,700":       "row 1: the title speaks of a unit",
		"Currency: Baht\n" + plain + "\na,$A,700":           "row 1: the title speaks of a unit",

		plain + "totalSats\na,$A,1500,3500000":            `row 1: the column "total sats" is in satoshis`,
		plain + "sat\na,$A,1500,3500000":                  `row 2: the column "sat" has 3500000`,
		plain + "Net of fee (sats)\na,$A,1500,900":        `row 1: the column "net of fee sats" is in satoshis`,
		plain + "note\na,$A,1500.00,ALL":                  `as "ALL"`,
		plain + "name\na,$A,1500,TOP":                     `as "TOP"`,
		"TOP\n" + plain + "\na,$A,1500.00":                "TOP in the title may be a unit",
		plain + "fee (sats)\na,$A,1500.00,300":            "row 2: amount: \"1500.00\" has decimals",
		"Payouts in cowries\n" + plain + "\na,$A,1500.00": "cowries in the title may be a unit",
		"Payouts in naira\n" + plain + "\na,$A,1500":      "in naira",
		"Payouts ('000)\n" + plain + "\na,$A,1500":        "in '000",
		plain + " USD\na,$A,1500":                         `the empty column "usd"`,
		plain + "language,Sat\na,$A,1500,fr,8":            "",
		plain + "kind\na,$A,1500,ALL":                     `as "ALL"`,
		"Payouts (k\x80)\n" + plain + "\na,$A,1500":       "not UTF-8",
		plain + "note\na,$A,1500.00,\xa3":                 "not UTF-8",
		plain + "\na,$A,1500,Rs":                          `as "Rs"`,

		plain + "fee (sats),country,name,note,concurrency\na,$A,1500,300,KR,Yuan,\x96,3":                         "",
		"ALL PAYOUTS \x96 to be paid in March\nPrepared by: Bob\nAcme Asset Management\n" + plain + "\na,$A,700": "",
		"All amounts are in satoshis\n" + plain + "\na,$A,700":                                                   "",
		named + "business unit\na,$A,700,Sales":                                                                  "",
		plain + "unit\na,$A,700,Satoshis\nb,$A,700,\n":                                                           "",
		plain + "name,USD value\na,$A,700,Bob,0.42":                                                              "",
		named + "asset\na,$A,700,BTC\n":                                                                          "",
		named + "invoiced in\na,$A,700,USD":                                                                      "",
		"Bitcoin payouts in Europe\n" + plain + "\na,$A,700":                                                     "",
		"Invoices in USD\n" + named + "\na,$A,700":                                                               "",
	} {
		expectRead(t, text, want)
	}
}

func TestACurrencyByItsNameInATitleIsRefused(t *testing.T) {
	for _, name := range []string{"dong", "Tenge", "hryvnias", "dinars", "cedis", "Vietnamese dong", "Kuwaiti Dinar", "Czech koruna"} {
		expectRead(t, "Payouts in "+name+"\nid,address,amount\na,$A,1500", "the title says that the amounts are in")
	}
	expectRead(t, "Payouts in Europe, by Dong Lari\nid,address,amount\na,$A,1500", "")
}

func TestAUnitBesideTheHeaderOrAMultipleOfSatoshisIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		"id,address,amount,,Currency:,EUR\na,$A,1500.00,,,\n":      "names another unit",
		"id,address,amount,,All amounts in USD\na,$A,1500.00,,\n":  "names another unit",
		"id,address,amount,amount_btc\na,$A,1500.00,0.035\n":       "names another unit",
		"id,address,amount,amount_btc\na,$A,1500,0.000015\n":       "",
		"id,address,amount,\na,$A,1500.00,nok\n":                   "gives the unit",
		"Amounts in thousand sats\nid,address,amount\na,$A,1500\n": "multiples",
		"Payouts (k sats)\nid,address,amount\na,$A,1500\n":         "multiples",
		"Satoshis × 1,000\nid,address,amount\na,$A,1500\n":         "multiples",
		"Budget of 2 million sats\nid,address,amount\na,$A,1500\n": "",
	} {
		expectRead(t, text, want)
	}
}

func TestAnUnlistedUnitAboveWholeNumbersIsRefused(t *testing.T) {
	knownbug.Expect(t, `<nil>; want "unit"`)
	expectRead(t, "Payouts in cowries\nid,address,amount\na,$A,1500", "unit")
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
		"5\" pipe,$A,700\nid,address,amount\nb,$A,800":                       "row 1: an address comes before",
		"id,address,amount,note\na,$A,700,\"1 High St, Bath,\nEngland, UK\"": "",
		"id,address,amount,note,ref\na,$A,70000\nb,$A,70000,flat,,":          "",

		"id,address,note,amount,ref\na,$A,flat,70000":                                "row 2: has 4 cells, and the header has 5, so a stray",
		"id,address,name,date,amount,ref,note\na,$A,Smith,John,20240117,50000,,":     "row 2: has 8 cells",
		"id,address,name,date,amount,note\na,$A,Smith, John,20240117,50000":          `row 2: "Smith, John" could be one cell or two`,
		"address,amount,id,note\n$A,700,a,b,":                                        "row 2: has 5 cells",
		"address,amount,id,note\n$A,600,000,a":                                       "row 2: amount: 600,000 could be",
		"id,address,amount,note\na,$A,600,000 ":                                      "row 2: amount: 600,000 could be",
		"id,address,amount,note\na,$A,600,000 sats":                                  "row 2: amount: 600,000 sats could be",
		"id,address,amount,note\na,$A,1500,95,":                                      "row 2: amount: 1500,95 could be",
		"id,address,amount,note\na,$A,1500,95\nb,$A,700":                             "row 2: amount: 1500,95 could be",
		"id,address,amount,fee\na,$A,1500,95":                                        "",
		"date;id;note;address;amount\n\";a\";Smith; John;$A;700":                     "row 2: a cell begins with a quote and a separator",
		"id,address,amount,note\na,$A,700,\"\nb,$A\u00a0,800,\"":                     swallowed,
		"id,address,amount,note\na,$A,700,\"\nb,to follow,800,\"":                    swallowed,
		"a,$A\u00a0,700\nid,address,amount\nb,$A,800":                                "row 1: an address comes before",
		"a,to follow,700\nid,address,amount\nb,$A,800":                               "row 1: it has a figure in the amount's column",
		"a,,700\nid,address,amount\nb,$A,800":                                        "row 1: it has a figure in the amount's column",
		"a,\"two\nlines\",to follow,700\nid,note,address,amount\nb,,$A,800":          "row 1: it has a figure in the amount's column",
		"id,address,name,date,amount,note\na,$A,Smith,John,20240117,50000":           `row 2: "Smith,John" could be one cell or two`,
		"id, address, name, date, amount, note\na, $A, Smith, John, 20240117, 50000": "could be one cell or two",
		"id,address,amount,\na,$A,1500,95":                                           "row 2: amount: 1500,95 could be",
		"id,address,amount,notea,$A,700,x\nb,$A,800,y":                               "row 1: the header has an address in it",
		"id,address,amount,postal\na,$A,700,\"1 Main St\nSpringfield, IL, 62704\"":   "",
		"id,address,name,amount,fee\na, $A, Jo, 50000, 900\nb,$A,Jo,  7000,900":      "",
		"address,amount,id,note\n$A,700,a, rent\n$A,700,b,\t\"x, y\"":                "",
		"Period,January,2027\nSubtotal,,800\nid,address,amount\nb,$A,800":            "",
		"id,amount,note,address\na,700,\",to follow\nb,800,\",$A":                    swallowed,
		"Total,,800\nid,address,amount\nb,$A,800":                                    "",
	} {
		expectRead(t, text, want)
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
