package payouts

import (
	"fmt"
	"strings"
	"testing"

	"quorate/internal/lab/knownbug"
)

// cutOff returns a file of this size that stops within its last amount.
func cutOff(size int) string {
	rows := withAddresses("id,address,amount\na,$A,1500")
	return strings.Repeat(" ", size-len(rows)) + rows
}

func TestAFileThatStopsInARowAtTheEndOfADiskBlockIsRefused(t *testing.T) {
	expectRead(t, cutOff(4096), "row 2: the file may be cut off")
	expectRead(t, cutOff(4095)+"\n", "")
}

// These bytes are also a whole file that asks for 1,500.
func TestAFileThatIsCutOffElsewhereIsRefused(t *testing.T) {
	knownbug.Expect(t, `<nil>; want "cut off"`)
	expectRead(t, cutOff(4000), "cut off")
}

func TestALastRowThatIsLessThanTheOthersNeedsALineEnd(t *testing.T) {
	many := "id,address,amount\n"
	for i := range amountsToJudgeBy {
		many += fmt.Sprintf("r%d,$A,%d\n", i, 20000+i*30000)
	}
	for text, want := range map[string]string{
		"id,address,amount,note\na,$A,70000,\nb,$A,800":          "row 3: the file may be cut off, since it stops in this row with fewer cells",
		"id,address,amount,status\na,$A,70000,new\nb,$A,80000":   "fewer cells",
		"id;address;amount\na;$A;700,00\nb;$A;900,00\nc;$A;8000": "lacks the others' decimals",
		"id,address,amount,note\na,$A,700,see 3f1c3f1c3f":        "the start of a txid",
		"id,address,amount,note\na,$A,700,see Ada":               "",
		many + "z,$A,9999":     "a shorter amount",
		many + "z,$A,10000":    "",
		many + `z,$A,"9999"`:   "",
		many + "z,$A,9999\n,,": "",
		"id,address,amount,note\na,$A,700,x\nb,$A,700\nc,$A,800": "",
		"id,address,amount\na,$A,700,,\nb,$A,800":                "",
		"amount,id,address\n70000,pay-001,$A\n800,x,$A":          "",
	} {
		expectRead(t, text, want)
		expectRead(t, text+"\n", "")
	}
}

func TestARowWhoseIDWasCutIsNotPaidAgainFromTheWholeFile(t *testing.T) {
	for _, rows := range []string{"$A,700,rent-may", "$A,700,998\n$A,700,999\n$A,700,1000\n$B,900,1001", "$A,700,a-1\n$A,700,a-12\n$A,800,'b 2 c"} {
		whole := withAddresses("address,amount,id\n" + rows + "\n")
		want := strings.Count(whole, "\n") - 1
		for size := range len(whole) {
			g := newFakeGroup()
			_ = payTo(t, g, whole[:size]+"\n") // saved again; it may be refused
			if err := payTo(t, g, whole); g.sends > want || err == nil && g.sends != want {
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
			if _, err := read(whole[:size]); err == nil && whole[size-1] != '\n' && whole[size] != '\n' {
				t.Errorf("%q passed for a whole file", whole[:size])
			}
		}
	}
	expectRead(t, "address,amount,id\n$A,900,rent-ma", `its "id" is whole; if the row is whole, add a line end`)
	expectRead(t, "address,amount,id\n$A,900,\"rent-may\"", "")
	expectRead(t, "id,address,amount,status,note\na,$A,700,new,x", "")
}

func TestACutIDThatWasSavedAgainIsFoundBehindARowThatWasNotSent(t *testing.T) {
	knownbug.Expect(t, "it was paid again")
	const header = "address,amount,id\n"
	if payInTurn(t, header+"$A,900,rent-ma\n", header+"$B,700,tax\n$A,900,rent-may\n") == nil {
		t.Error("it was paid again")
	}
}
