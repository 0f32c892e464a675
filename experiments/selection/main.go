// Selection compares the treasury's coin selection with other rules, on total fees, inputs for each
// payment and the pool that is left.
//
//	QUORATE_DATA=folder go run ./experiments/selection         # replays moneypot.csv
//	go run ./experiments/selection -coins 1000000 -payments 7200000
//	QUORATE_DATA=folder go run ./experiments/selection -spikes 200
//	go run ./experiments/selection -coins 1000000 -payments 7200000 -share 100
//
// The row "treasury" is the real one, with its admission and upkeep. The other rules run on a plain
// pool in memory, in which change can be spent at once and a transaction takes any number of inputs.
// All pay 2 satoshis a vbyte from a 5-of-7 wallet, and none spends a coin at a loss.
//
// With -spikes, only the treasury runs, and its fee rate moves between 2 and that peak.
// With -share, only the treasury runs, and that many withdrawals at a time share a transaction.
package main

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"iter"
	"log"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// A scenario is a pool and what happens to it: deposits are positive, and withdrawals negative.
type scenario struct {
	opening  iter.Seq[bitcoin.Amount]
	events   iter.Seq[bitcoin.Amount]
	perEpoch int     // withdrawals; 0 lets each one confirm before the next
	peak     float64 // the highest fee rate
	share    int
}

type result struct {
	payments, inputs, coins uint64
	fees                    bitcoin.Amount
	value, small            bitcoin.Amount // of the pool, and of its coins below smallCoin
	left                    bitcoin.Amount // what spending the pool would lose of its value, at 2 satoshis a vbyte
}

// rate returns the fee rate for the nth withdrawal. In a fifth of each 1,000, it climbs from 2 to
// the peak and falls back.
func (s scenario) rate(n int) bitcoin.Amount {
	nearness := max(1-math.Abs(float64(n%1000-500))/100, 0)
	return bitcoin.Amount(2 * math.Pow(s.peak/2, nearness))
}

// inputFee is for spending one coin at 2 satoshis a vbyte.
const inputFee = 388

// smallCoin is a tenth-percentile withdrawal. A smaller coin pays for hardly anything by itself.
const smallCoin = 100_000

// count notes that a coin has joined the pool, or with a sign of -1 that it has left.
func (r *result) count(coin, sign bitcoin.Amount) {
	r.coins, r.left = r.coins+uint64(sign), r.left+sign*min(coin, inputFee)
	if r.value += sign * coin; coin < smallCoin {
		r.small += sign * coin
	}
}

func main() {
	coins := flag.Int("coins", 0, "generate traffic like MoneyPot's on a pool of this many coins")
	payments := flag.Int("payments", 1_000_000, "how many payments to generate")
	peak := flag.Float64("spikes", 2, "the fee rate's peak")
	share := flag.Int("share", 0, "the policy's share_up_to")
	flag.Parse()
	s := generated(*coins, *payments)
	if *coins == 0 {
		var err error
		if s, err = moneyPot(os.Getenv("QUORATE_DATA")); err != nil {
			log.Fatal(err)
		}
	}
	s.peak, s.share = *peak, *share
	if s.peak != 2 || s.share > 0 {
		rivals = nil
	}
	names, results := []string{"treasury"}, make([]result, 1+len(rivals))
	var running sync.WaitGroup
	running.Go(func() { results[0] = runTreasury(s) })
	for i, rival := range rivals {
		names, results[1+i] = append(names, rival.name), runRival(s, rival.make())
	}
	running.Wait()

	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	table := "rule\tpaid\tfees\twith the pool spent\tinputs a payment\tfinal coins\tvalue in small coins\t\n"
	for i, r := range results {
		table += fmt.Sprintf("%s\t%d\t%d\t%d\t%.3f\t%d\t%.2f%%\t\n", names[i], r.payments, r.fees, r.fees+r.left,
			float64(r.inputs)/float64(r.payments), r.coins, 100*float64(r.small)/float64(r.value))
	}
	if _, err := out.Write([]byte(table)); errors.Join(err, out.Flush()) != nil {
		os.Exit(1)
	}
}

func moneyPot(folder string) (scenario, error) {
	if folder == "" {
		return scenario{}, errors.New("set QUORATE_DATA to the folder that holds moneypot.csv, or give -coins")
	}
	text, err := os.ReadFile(filepath.Join(folder, "moneypot.csv"))
	if err != nil {
		return scenario{}, err
	}
	var events []bitcoin.Amount
	for row := range strings.FieldsSeq(string(text)) {
		amount, err := strconv.ParseInt(row, 10, 64)
		if err != nil {
			return scenario{}, fmt.Errorf("moneypot.csv, row %d: %w", len(events)+1, err)
		}
		events = append(events, bitcoin.Amount(amount))
	}
	// The replay overdraws by almost 9.9 bitcoins at its lowest point, before fees.
	return scenario{opening: treasurytest.Coins(1, 1_100_000_000), events: slices.Values(events)}, nil
}

// generated is 2,000 withdrawals a second, with deposits that keep the pool's value level.
func generated(coins, payments int) scenario {
	return scenario{opening: treasurytest.MoneyPotCoins(coins), perEpoch: 10, events: func(yield func(bitcoin.Amount) bool) {
		load, more := treasurytest.NewLoad(1), true
		for i := 0; i < payments && more; i++ {
			amount := load.Next(func(deposit bitcoin.Amount) { more = more && yield(deposit) })
			more = more && yield(-amount)
		}
	}}
}

func runTreasury(s scenario) (r result) {
	w := treasurytest.New(memstore.New().State, s.opening, func(c *charter.Charter) { c.Policy.ShareUpTo = s.share })
	if s.perEpoch == 0 {
		w.SubmitAfter, w.ConfirmAfter = 1, 2
	}
	for coin := range s.opening {
		r.count(coin, +1)
	}
	w.Planned = func(_ uint64, t *bitcoin.Template) {
		for _, c := range t.Inputs {
			r.count(c.Amount, -1)
		}
		for _, o := range t.Outputs {
			if !bytes.Equal(o.Script, treasurytest.Payee) {
				r.count(o.Amount, +1)
			}
		}
	}
	n := 0
	for amount := range s.events {
		if amount > 0 {
			w.Deposit(amount)
			r.count(amount, +1)
			continue
		}
		n++
		w.FeeRate = s.rate(n)
		w.Withdraw(strconv.Itoa(n), -amount)
		switch {
		case n%max(s.share, s.perEpoch, 1) != 0:
		case s.perEpoch == 0:
			w.Settle(10_000)
		default:
			w.Step()
		}
	}
	if !w.Settle(100_000) {
		log.Fatalf("the treasury did not settle: %+v", w.Summary())
	}
	totals := w.Summary().Totals
	r.payments, r.inputs, r.fees = totals.Confirmed, totals.Inputs, totals.Fees
	return r
}
