package payouts

import (
	"os"
	"sort"
	"strings"
	"testing"

	"quorate/client"
)

func TestResultsThatALaterRunKnowsLessOfAreKept(t *testing.T) {
	for name, forget := range map[string]func(*client.Result){
		"nothing":  nil,
		"the fee":  func(r *client.Result) { r.Fee = 0 },
		"the txid": func(r *client.Result) { r.Status, r.TxID = client.Refused, "" },
	} {
		a, _ := twoClerks(t)
		a.pays(fileOf("jan-1"), func(p *Plan) { p.Results[0].Fee = 4321 })
		known := a.known["jan-1"]
		if known.Fee = 4321; forget != nil {
			forget(&known)
		}
		a.known["jan-1"] = known
		a.pays(fileOf("jan-1"), hearAll)
		kept, _ := os.ReadFile(stem(a.results) + ".1.csv")
		if strings.Contains(string(kept), "tx-jan-1,,0,4321") != (forget != nil) {
			t.Errorf("without %s, it kept %q", name, kept)
		}
	}
}

func TestAFilesMarginCoversTheLargerInputsOfItsTreasury(t *testing.T) {
	leastFunds := func(number uint32, addresses uint32) int {
		return sort.Search(1e6, func(spendable int) bool {
			g := newFakeGroup()
			g.number, g.rules.Policy.Addresses, g.balance.Spendable = number, addresses, int64(spendable)
			_, err := g.run(t, fileOf("jan-1", "jan-2"), Statement{}, "")
			return err == nil
		})
	}
	if plain, further, marked := leastFunds(0, 0), leastFunds(1, 0), leastFunds(0, 10); further <= plain || marked != further {
		t.Errorf("treasury 0 needs %d, or %d with addresses, and treasury 1 needs %d", plain, marked, further)
	}
}

func TestARunWithFewerRowsKeepsTheRecordOfTheOthers(t *testing.T) {
	for _, first := range []func(*Plan){hearAll, hearNothing} {
		a, b := twoClerks(t)
		a.pays(fileOf("jan-1")+"other,$B,700\n", first)
		a.pays(fileOf("jan-1"), hearAll)
		b.findsOneRepeat(otherPayee)
	}
}

func TestResultsThatArePaidAsAFileHaveTheRecordsOfTheirOwnFile(t *testing.T) {
	for file, want := range map[string]string{
		"d/may.csv": "", "d/results.csv": "", "d/may.results.csv": "d/may.results.csv", "d/may.results.2.csv": "d/may.results.csv",
		"d/may.results.sending-a-0f.csv": "d/may.results.csv",
	} {
		if got := ResultsBehind(file); got != want {
			t.Errorf("%s: got %q", file, got)
		}
	}
}
