package payouts

import (
	"fmt"
	"strings"
	"testing"

	"quorate/internal/base/sheet"
)

// fileOf asks for one payment under each id, exactly as written.
func fileOf(ids ...string) string {
	var file strings.Builder
	out := sheet.New(&file, []string{"id", "address", "amount"})
	for _, id := range ids {
		out.Row(sheet.Text(id), addressA, "1000")
	}
	_ = out.Flush() // a builder can't fail
	return file.String()
}

// payInTurn returns the error of the second file.
func payInTurn(t *testing.T, first, second string) error {
	t.Helper()
	g := newFakeGroup()
	plan, err := g.pay(t, first)
	if err != nil {
		t.Fatal(err)
	}
	if _, err = g.pay(t, second); err != nil && g.sends != plan.New {
		t.Errorf("rows were sent in spite of %v", err)
	}
	return err
}

func TestAnIDThatASpreadsheetChangedIsNotPaidAgainEitherWay(t *testing.T) {
	for _, pair := range [][2]string{
		{"000456", "456"}, {"0456", "00456"}, {"00", "0"}, {strings.Repeat("0", 60) + "7", "7"},
		{"1e5", "100000"}, {"12e3", "1.20E+04"}, {"1.10", "1.1"}, {"1001.0", "1001"}, {"1,001", "1001"}, {"1.001", "1001"}, {"1 001", "1001"},
		{"+5", "5"}, {"$5", "5"}, {"(5)", "-5"}, {"500%", "5"}, {"5%", "5.00%"}, {"5.", "5"},
		{"1234567890123456789", "1234567890123450000"}, {"1234567890123456789", "1234567890123460000"},
		{"9999999999999999", "10000000000000000"}, {"123456789012", "1.23457E+11"}, {"1234567890123456789", "1.23456789012346E+018"},
		{"7+", "7"}, {"0007am", "07:00:00 AM"}, {"1999:", "1999:00:00"}, {"$456.123", "$456.12"}, {"1007,007", "1007007"},
		{"true", "TRUE"}, {"=1+1", "2"}, {"-1+3", "2"}, {"=1=1", "TRUE"}, {`="abc"`, "abc"}, {"'abc", "abc"},
		{"2024-1-2", "2024-01-02"}, {"2024-01-02", "1/2/24"}, {"1-2", "2-Jan"}, {"1/2", "2027-01-02"}, {"MARCH1", "1-Mar"},
		{"2024-03", "Mar-24"}, {"2024-01-02", "45293"}, {"13:30", "01:30:00 PM"}, {"2024-01-02T10:30:00", "2024-01-02 10:30"},
		{"2024-01-17T10:30:00.123456", "2024-01-17T10:30:00.123"}, {"2024-01-19T10:30:00,123", "2024-01-19T10:30:00.123"}, {"1:2.5", "01:02.50"},
		{"2024-01-17T24:00:00", "2024-01-18T00:00:00"}, {"10:75:00", "11:15:00"}, {"1042-11-5", "1042-11-05"}, {"Wed 2024-01-17", "2024-01-17"},
		{"1990-07-08 14:08", "1990-07-08 14:08:00"}, {"15 79/42", "16 7/8"}, {"wahr", "TRUE"}, {"2024-10", "Okt 24"}, {" abc", "abc"}, {"abc   ", "abc"},
		{"1.5", "15"}, {"a-01", "a-1"}, {"abc", "ABC"},
	} {
		for _, ids := range [][2]string{pair, {pair[1], pair[0]}} {
			if _, err := newFakeGroup().pay(t, fileOf(ids[:]...)); err == nil {
				t.Errorf("%q were both paid from one file", ids)
			}
			err := payInTurn(t, fileOf(ids[0]), fileOf("other", ids[1]))
			if want := fmt.Sprintf("row 3: the id %q may be %q", ids[1], ids[0]); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %s", err, want)
			}
		}
	}
}

func TestAnIDThatLostItsMarkOrPaddingIsFoundAfterALongHistory(t *testing.T) {
	for _, pair := range [][2]string{{"abc ", "abc"}, {" abc", "abc"}, {"'abc", "abc"}, {"  abc", "  abc"}, {"abc  ", "abc  "}, {"'abc", "'abc"}} {
		g := newFakeGroup()
		g.long = true
		_, first := g.pay(t, fileOf(pair[0]))
		if _, err := g.pay(t, "id,address,amount\n"+pair[1]+",$A,1000"); first != nil || err == nil || g.sends != 1 {
			t.Errorf("%q: %v, then %v", pair, first, err)
		}
	}
}

func TestOnePaymentMayRecurUnderIDsThatDiffer(t *testing.T) {
	for _, pair := range [][2]string{
		{"456", "457"}, {"456", "4560"}, {"0456", "0457"}, {"45293", "45294"},
		{"1234567890123456781", "1234567890123456782"}, {"123456789012", "123456789013"},
		{"2024-01", "2024-02"}, {"2024-01-02", "2024-02-01"}, {"1-12", "12-1"}, {"2024-001", "2024-002"}, {"may-001", "jun-001"}, {"=1+1", "=1+2"},
		{"10:30", "11:30"}, {"10:30:00", "10:31:00"}, {"2024-01-02T10:30:00Z", "2024-01-03T10:30:00Z"}, {"2024-12", "2024-100"}, {"7:1001", "7:1002"},
		{"2024-01-02T10:30:00.123456", "2024-02-02T10:30:00.654321"}, {"out-9", "out-10"}, {"77:1", "77:2"}, {"Wed 2024-01-17", "Thu 2024-01-18"}, {"12-345-678", "1001"},
	} {
		if err := payInTurn(t, fileOf(pair[0]), fileOf(pair[1])); err != nil {
			t.Error(err)
		}
		if err := payInTurn(t, fileOf("first"), fileOf(pair[:]...)); err != nil {
			t.Error(err)
		}
	}
}

func TestEveryRowOfALongFileIsChecked(t *testing.T) {
	ids := make([]string, 5000)
	for i := range ids {
		ids[i] = fmt.Sprint(i + 1)
	}
	for _, id := range []string{"2", "999", "5000"} {
		err := payInTurn(t, fileOf("0"+id), fileOf(ids...))
		if want := fmt.Sprintf("the id %q may be %q", id, "0"+id); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
		if payInTurn(t, fileOf(ids...), fileOf("0"+id)) == nil {
			t.Errorf("0%s was paid after a long history with %s", id, id)
		}
	}
}

func TestTwinsInOneFileAreRefused(t *testing.T) {
	if _, err := newFakeGroup().pay(t, fileOf("007", "x", "7")); err == nil || !strings.Contains(err.Error(), `row 4: the id "7" may be "007" of row 2`) {
		t.Error(err)
	}
}

func TestIDsWithAWordNeedNoReadingOfALongHistory(t *testing.T) {
	g := newFakeGroup()
	g.long = true
	if _, err := g.pay(t, "id,address,amount\npayout-001,$A,1000\nmay-001,$A,1000\n550e8400-e29b-41d4-a716-446655440000,$A,1000"); err != nil || g.listed.Load() {
		t.Errorf("%v; listed: %v", err, g.listed.Load())
	}
}

func TestAnIDThatLostTwoSpacesIsFoundAfterALongHistory(t *testing.T) {
	g := newFakeGroup()
	g.long = true
	_, first := g.pay(t, fileOf("abc  "))
	if _, err := g.pay(t, fileOf("abc")); first == nil && err == nil {
		t.Error("it was paid again")
	}
}
