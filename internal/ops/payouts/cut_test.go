package payouts

import (
	"strings"
	"testing"
)

func TestAFileThatIsCutOffElsewhereIsRefused(t *testing.T) {
	expect(t, "id,address,amount\na,$A,1500", Statement{}, "row 2: it has no line end, so the file may be cut off")
}

func TestTheBooksShowEveryCutThatChangesAPayment(t *testing.T) {
	whole := withAddresses("id,address,amount\na,$A,70000\nb,$B,150000")
	for size := range len(whole) {
		for _, end := range []string{"", "\n"} {
			if _, err := load(whole[:size]+end, books(220000, 2)); err == nil {
				t.Errorf("%q passed", whole[:size]+end)
			}
		}
	}
	expect(t, whole, books(220000, 2), "")
}

func TestARowWhoseIDWasCutIsNotPaidAgainFromTheWholeFile(t *testing.T) {
	for _, rows := range []string{"$A,700,rent-may", "$A,700,998\n$A,700,999\n$A,700,1000\n$B,900,1001", "$A,700,a-1\n$A,700,a-12\n$A,800,'b 2 c"} {
		whole := withAddresses("address,amount,id\n" + rows + "\n")
		want := strings.Count(whole, "\n") - 1
		for size := range len(whole) {
			g := newFakeGroup()
			_ = payTo(t, g, whole[:size]+"\n", Statement{}) // saved again; it may be refused
			if err := payTo(t, g, whole, Statement{}); g.sends > want || err == nil && g.sends != want {
				t.Errorf("after %q: %d payments, %v", whole[:size], g.sends, err)
			}
		}
	}
	const first = "address,amount,id\n$A,700,rent-1\n"
	for _, second := range []string{first + "$A,700,rent-10\n", "address,amount,id\n$A,701,rent-10\n", "id,address,amount\nrent-10,$A,700\n"} {
		if err := payInTurn(t, first, second); err != nil {
			t.Errorf("%q: %v", second, err)
		}
	}
}

// Wherever such a file is cut, what is left asks for no payment that the whole file doesn't.
func TestNoCutChangesAnIDOrDropsAMarkOrAUnit(t *testing.T) {
	for _, file := range []string{
		"address,amount,id\n$B,700,tax\n$A,900,rent-may\n",
		"address,amount,id,note\n$A,900,rent-may\n$A,900,rent-june,x\n",
		"id,address,amount,status\na,$A,700,new\nb,$A,800,paid\n",
		"id,address,amount,note,result\na,$A,700\nb,$A,800,\"x\",settled\n",
		"id,address,amount,receipt\nb,$A,800," + strings.Repeat("0a", 32) + "\n",
		"id,address,amount,unit\na,$A,700\nb,$A,800,USD\n",
	} {
		whole := withAddresses(file)
		for size := range len(whole) {
			if _, err := load(whole[:size], Statement{Ignore: []string{"note", "status", "result", "receipt", "unit"}}); err == nil && whole[size-1] != '\n' && whole[size] != '\n' {
				t.Errorf("%q passed for a whole file", whole[:size])
			}
		}
	}
	expect(t, "address,amount,id\n$A,900,rent-ma", Statement{}, "may be cut off")
	expect(t, "address,amount,id\n$A,900,\"rent-may\"", Statement{}, "")
}

func TestACutIDThatWasSavedAgainIsFoundBehindARowThatWasNotSent(t *testing.T) {
	const header = "address,amount,id\n"
	if payInTurn(t, header+"$A,900,rent-ma\n", header+"$B,700,tax\n$A,900,rent-may\n") == nil {
		t.Error("it was paid again")
	}
}
