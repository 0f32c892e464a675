package treasury_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/base/uptime"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

func fullPayload(g *chartertest.Group) *treasury.Payload {
	var body request.Body
	body.Add("a", bitcoin.FormatAddress(bitcoin.Regtest, treasurytest.Payee), 5000)
	signature := request.Sign(g.Requester, g.Charter.Address(), body.Bytes())
	return &treasury.Payload{
		Uptime: uptime.Reading{Boot: 7, Millis: 1e9},
		Speaks: treasury.Version, View: treasury.View{Epoch: 1, Head: 8}, Clock: 1e12, FeeRate: 3, Vote: treasury.Vote{Epoch: 4, Hash: [32]byte{5}},
		Batches:     []*request.Batch{must(request.ParseFor(0, bitcoin.Regtest, [32]byte(g.Requester[32:]), signature, body.Bytes()))},
		SecondLooks: []treasury.SecondLook{{Batch: 0, First: 3}},
		Submitted:   []treasury.Span{{From: 6, To: 9}, {From: 0, To: 2}},
		Reports: []treasury.Report{{
			Position: 2, Confirmed: []treasury.Span{{From: 0, To: 1}}, Deposits: bitcoin.PackCoins(bitcoin.Coin{Amount: 7}),
			Hash: [32]byte{9}, Facts: [32]byte{10},
		}},
		Approvals: []*charter.Approval{must(g.Committee.Approve(g.Keys[1].Identity, charter.Change{Action: charter.Pause}, time.UnixMilli(2e12)))},
	}
}

func TestPayloadRoundTripAndVerify(t *testing.T) {
	g := chartertest.New(5, 7)
	want := fullPayload(g)
	r := codec.NewReader(want.Append(nil))
	got := treasury.ReadPayload(r, g.Charter)
	if err := errors.Join(r.Close(), got.Verify(g.Committee)); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("%+v: %v", got, err)
	}
	for _, signature := range []*[64]byte{&got.Batches[0].Signature, &got.Approvals[0].Signature} {
		if signature[0]++; got.Verify(g.Committee) == nil {
			t.Error("a forged signature passed")
		}
		signature[0]--
	}
}

// Signers keep hundreds of each author's blocks, decoded, so a liar's must not swell as they are read.
func TestAPayloadDecodesIntoLittleMemory(t *testing.T) {
	c := chartertest.New(5, 7).Charter
	batches := func(n int, item string) []*request.Batch {
		body := `{"withdrawals":[` + strings.Repeat(item+",", request.MaxBatch-1) + item + "]}"
		return slices.Repeat([]*request.Batch{{Body: []byte(body)}}, n)
	}
	reports := func(r treasury.Report) []treasury.Report {
		return slices.Repeat([]treasury.Report{r}, treasury.MaxReports)
	}
	for name, p := range map[string]*treasury.Payload{
		"tiny items":     {Batches: batches(treasury.MaxBatches, "0")},
		"one tiny batch": {Batches: batches(1, "0")},
		"padded items":   {Batches: batches(20, "0"+strings.Repeat(" ", 32))},
		"deposits":       {Reports: reports(treasury.Report{Deposits: bitcoin.PackCoins(make([]bitcoin.Coin, 1000)...)})},
		"spans":          {Reports: reports(treasury.Report{Confirmed: make([]treasury.Span, 1000)})},
	} {
		data := p.Append(nil)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		r := codec.NewReader(data)
		treasury.ReadPayload(r, c)
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; r.Close() == nil || used > 2<<20 {
			t.Errorf("%s: %d bytes took %d to decode, with the error %v", name, len(data), used, r.Err())
		}
	}
}

// FuzzPayload has two liars send whatever decodes. It must encode back to the same payload, and must
// keep no request from being paid.
func FuzzPayload(f *testing.F) {
	g := chartertest.New(5, 7)
	f.Add(fullPayload(g).Append(nil))
	f.Add((&treasury.Payload{}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := codec.NewReader(data)
		p := treasury.ReadPayload(r, g.Charter)
		if r.Close() != nil {
			return
		}
		encoded := p.Append(nil)
		if again := treasury.ReadPayload(codec.NewReader(encoded), g.Charter).Append(nil); !bytes.Equal(again, encoded) {
			t.Fatalf("%x became %x", encoded, again)
		}
		p.Approvals = nil // Verify would stop forged ones
		w := newWorld()
		w.ConfirmAfter = 6
		w.Withdraw("honest", 5000)
		for range 12 {
			in := w.Next()
			in[5].Payload, in[6].Payload = p, p
			w.Run(in)
		}
		if wantStatus(t, w, "honest", request.Confirmed); w.Summary().Totals.Deposits != 0 || w.Summary().FeeRate != 2 {
			t.Fatalf("%+v", w.Summary())
		}
	})
}

// FuzzPages replaces one stored page. The store's checksums should make that impossible, but the
// decoders must still answer with an error, and never with a panic.
func FuzzPages(f *testing.F) {
	w := newWorld()
	for i := range 80 {
		w.Deposit(5000)
		answer(w, fmt.Sprint(i), 5000)
	}
	approve(w, charter.Change{Action: charter.Pause}, 1000, 0)
	say(w, treasury.Payload{Reports: []treasury.Report{{Position: 200}}}, 0)
	check(w.Flush(nil))
	pages := map[string]string{}
	check(w.KV.Scan(nil, nil, func(key, value []byte) bool { pages[string(key)] = string(value); return true }))
	keys := slices.Sorted(maps.Keys(pages))
	for i, key := range keys {
		f.Add(uint(i), []byte(pages[key]))
		f.Add(uint(i), []byte(pages[key][:len(pages[key])/2]))
	}
	f.Fuzz(func(t *testing.T, which uint, page []byte) {
		var b store.Batch
		for _, key := range keys {
			b.Set([]byte(key), []byte(pages[key]))
		}
		b.Set([]byte(keys[which%uint(len(keys))]), page)
		kv := memstore.New().State
		check(kv.Write(&b))
		if tr, err := treasury.Open(kv, w.Group.Committee); err == nil {
			_, _ = tr.Lookup(requester, "1")
			_, _, _, _ = tr.First().List("", request.Submitted, 0, 100)
			_, _, _ = tr.Events(0, tr.Cursor(), treasury.Filter{Statuses: 0xff, Deposits: true}, 1000)
		}
	})
}

func TestAddToSpans(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		var got []treasury.Span
		var in [41]bool
		for range rng.IntN(60) {
			n := rng.Uint64N(40)
			got, in[n] = treasury.AddToSpans(got, n), true
		}
		var want []treasury.Span
		for n, from := uint64(0), uint64(0); n <= 40; n++ {
			if !in[n] {
				if from < n {
					want = append(want, treasury.Span{From: from, To: n})
				}
				from = n + 1
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("%v instead of %v", got, want)
		}
	}
}
