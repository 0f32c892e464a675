package workload

import (
	"testing"
	"time"
)

func TestPoolsRunDownToOneCoinAndAddUp(t *testing.T) {
	pools, total := Pools(30_000_000, Skewed(10_000, 1e8)), int64(0)
	for _, coins := range pools {
		total += coins
	}
	if total != 30_000_000 || pools[0] < 1_000_000 || pools[len(pools)-1] != 1 {
		t.Errorf("%d coins, in pools from %d to %d", total, pools[0], pools[len(pools)-1])
	}
}

func TestAllPayInOrderAmongOtherRows(t *testing.T) {
	rates := make([]float64, 700)
	rates[0] = 20
	w, err := Generate(Spec{Rates: rates, Duration: time.Second, Burst: 5, BurstAt: 700 * time.Millisecond, AllPay: true, AllPayAt: time.Second / 2})
	if err != nil {
		t.Fatal(err)
	}
	var last time.Duration
	paying := map[int]bool{}
	for row, err := range w.Withdrawals {
		if err != nil || row.At < last || row.At >= 3*time.Second/2 {
			t.Fatalf("a row at %v follows one at %v: %v", row.At, last, err)
		}
		last, paying[row.Treasury] = row.At, true
	}
	if len(paying) != len(rates) {
		t.Errorf("%d treasuries pay", len(paying))
	}
}

func TestBurstsComeFromOneTreasuryAndKeepItsRate(t *testing.T) {
	const seconds = 200
	rates := []float64{900, 100}
	w, err := Generate(Spec{Rates: rates, Duration: seconds * time.Second, Bursty: 0.5, Seed: 3})
	if err != nil {
		t.Fatal(err)
	}
	var sent [2]float64
	together, most := map[time.Duration]int{}, 0
	for row, err := range w.Withdrawals {
		if err != nil {
			t.Fatal(err)
		}
		if sent[row.Treasury]++; row.Treasury == 1 {
			together[row.At]++
			most = max(most, together[row.At])
		}
	}
	for treasury, rate := range rates {
		if got := sent[treasury] / seconds; got < 0.85*rate || got > 1.15*rate {
			t.Errorf("treasury %d sends %.0f a second, want about %.0f", treasury, got, rate)
		}
	}
	if most < largestBurst/2 {
		t.Errorf("the quiet treasury sends at most %d at once", most)
	}
}
