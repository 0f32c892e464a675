package workload

import (
	"iter"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
)

func collect[T any](t *testing.T, rows iter.Seq2[T, error]) (all []T) {
	t.Helper()
	for row, err := range rows {
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, row)
	}
	return all
}

func generate(t *testing.T, s Spec) *Workload {
	t.Helper()
	w, err := Generate(s)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func open(t *testing.T, files map[string]string) (*Workload, error) {
	t.Helper()
	dir := t.TempDir()
	for _, table := range []table{coinsTable, withdrawalsTable, faultsTable} {
		text := strings.Join(table.columns, ",") + "\n" + files[table.file]
		if err := os.WriteFile(filepath.Join(dir, table.file), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	return Open(dir)
}

func TestGeneratedLoadIsUneven(t *testing.T) {
	const rate, seconds, burst = 10_000, 20, 5000
	w := generate(t, Spec{Rates: Divide(rate, Skewed(3, 4)), Duration: seconds * time.Second, Burst: burst, BurstAt: time.Second, Seed: 1})
	first, addresses, atBurst := map[string]Withdrawal{}, map[string]int{}, 0
	var amounts []int64
	var retries, conflicts, out, in float64
	var byTreasury [3]float64
	rows := collect(t, w.Withdrawals)
	for i, row := range rows {
		if _, err := bitcoin.ParseAddress(bitcoin.Regtest, row.Address); err != nil || i > 0 && row.At < rows[i-1].At {
			t.Fatalf("row %d is %+v: %v", i, row, err)
		}
		if before, seen := first[row.ID]; seen && before.Amount == row.Amount {
			retries++
		} else if seen {
			conflicts++
		} else {
			first[row.ID], amounts = row, append(amounts, row.Amount)
			addresses[row.Address]++
			byTreasury[row.Treasury]++
			out += float64(row.Amount)
		}
		if row.At == time.Second {
			atBurst++
		}
	}
	for _, c := range collect(t, w.Deposits) {
		in += float64(c.Amount * c.Count)
	}
	slices.Sort(amounts)
	n := float64(len(amounts))
	for name, c := range map[string]struct{ got, want, slack float64 }{
		"withdrawals":       {n, rate*seconds + burst, 0.03},
		"burst":             {float64(atBurst), burst, 0.05},
		"median":            {float64(amounts[len(amounts)/2]), 1_743_500, 0.05},
		"p99":               {float64(amounts[len(amounts)*99/100]), 306_515_200, 0.05},
		"retries":           {retries / n, retryShare, 0.1},
		"conflicts":         {conflicts / n, conflictShare, 0.3},
		"new addresses":     {float64(len(addresses)) / n, 1 - busyShare, 0.02},
		"skew":              {byTreasury[0] / byTreasury[2], 4, 0.05},
		"deposits to spend": {in / out, 1, 0.06},
	} {
		if math.Abs(c.got/c.want-1) > c.slack {
			t.Errorf("%s: got %g, want about %g", name, c.got, c.want)
		}
	}
}

func TestFilesRoundTrip(t *testing.T) {
	w := generate(t, Spec{Rates: []float64{500, 100}, Duration: 2 * time.Second, Coins: 100, Seed: 2})
	w.Faults = []Fault{
		{Action: Kill, Ledger: true},
		{Action: Backup, Signers: []int{1, 6}},
		{At: time.Second, Action: Partition, Sides: [][]int{{0, 1, 2}, {3, 4}}},
		{At: time.Second, Action: Cut, Signers: []int{3, 0}},
		{At: time.Second, Action: Delay, Signers: []int{2}, Delay: 200 * time.Millisecond},
		{At: time.Minute, Action: Heal},
	}
	dir := t.TempDir()
	if err := w.Write(dir); err != nil {
		t.Fatal(err)
	}
	back, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	rows := func(w *Workload) []any {
		return []any{w.Treasuries, w.Faults, collect(t, w.Opening(0, 1)), collect(t, w.Opening(1, 2)), collect(t, w.Deposits), collect(t, w.Withdrawals)}
	}
	if !reflect.DeepEqual(rows(w), rows(back)) {
		t.Fatal("the workload changed on its way through the files")
	}
}

func TestIDsAreTakenExactly(t *testing.T) {
	w, err := open(t, map[string]string{"withdrawals.csv": "0,0,\" a,\"\"b\"\" \",x,1,all\r\n0,2,=1+1,x,-1,6\r\n"})
	if err != nil {
		t.Fatal(err)
	}
	want := []Withdrawal{{ID: ` a,"b" `, Address: "x", Amount: 1, Via: ViaAll}, {Treasury: 2, ID: "=1+1", Address: "x", Amount: -1, Via: 6}}
	if got := collect(t, w.Withdrawals); !slices.Equal(got, want) || w.Treasuries != 3 {
		t.Fatalf("got %+v for %d treasuries", got, w.Treasuries)
	}
}

func TestBadRowsAreNamed(t *testing.T) {
	for _, c := range []struct{ file, rows, want string }{
		{"coins.csv", "0,0,0,1\n", `line 2: amount "0"`},
		{"coins.csv", "0,-1,5,1\n", `line 2: treasury "-1"`},
		{"coins.csv", "5,0,5,1\n4,0,5,1\n", "line 3: at_ms 4 comes after 5"},
		{"withdrawals.csv", "0,0,a,x,1.5,\n", `line 2: amount "1.5"`},
		{"withdrawals.csv", "0,0,a,x,1,7\n", `line 2: via "7"`},
		{"withdrawals.csv", "0,0,a,x,1\n", "record on line 2: wrong number of fields"},
		{"faults.csv", "0,explode,1,\n", `line 2: action "explode"`},
		{"faults.csv", "0,wipe,ledger,\n", `line 2: target "ledger"`},
		{"faults.csv", "0,cut,0 3,\n", `line 2: target "0 3"`},
		{"faults.csv", "0,partition,0 1|1 2,\n", `line 2: target "0 1|1 2": signer 1 is named twice`},
		{"faults.csv", "0,delay,0,\n", `line 2: arg ""`},
		{"faults.csv", "0,backup,1,\n0,restore,1 2,\n", "line 3: target: signer 2 has no backup"},
	} {
		if _, err := open(t, map[string]string{c.file: c.rows}); err == nil || !strings.Contains(err.Error(), c.file+": "+c.want) {
			t.Errorf("%q: got %v, want %s", c.rows, err, c.want)
		}
	}
}

func FuzzParseFault(f *testing.F) {
	f.Add("partition", "0 1|2", "")
	f.Add("cut", "0>3", "")
	f.Add("stall", "0>3", "200")
	f.Add("delay", "1 2", "200")
	f.Fuzz(func(t *testing.T, action, target, arg string) {
		fault, err := parseFault(0, action, target, arg)
		if err != nil {
			return
		}
		if again, err := parseFault(0, action, fault.target(), fault.arg()); err != nil || !reflect.DeepEqual(fault, again) {
			t.Fatalf("%+v reads back as %+v: %v", fault, again, err)
		}
	})
}

func BenchmarkGenerate(b *testing.B) {
	Spec{Rates: []float64{80_000}, Duration: time.Hour}.withdrawals(func(Withdrawal, error) bool { return b.Loop() })
}
