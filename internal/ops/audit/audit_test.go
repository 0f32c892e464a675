package audit

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
)

func script(n int) []byte {
	return binary.BigEndian.AppendUint64(append([]byte{0, 20}, make([]byte, 12)...), uint64(n))
}

var own = bitcoin.P2WSH([]byte("treasury"))

// books is both records of one treasury.
type books struct {
	claims    []Claim
	txs       []ledger.Transaction
	totals    ledger.Totals
	shareUpTo int
	frozen    map[bitcoin.Outpoint][]byte
}

func (b *books) Totals(context.Context, []byte) (ledger.Totals, error) { return b.totals, nil }

func (b *books) Transactions(_ context.Context, _ []byte, after, upTo uint64, each func(ledger.Transaction) error) error {
	for _, t := range b.txs[after:upTo] {
		if err := each(t); err != nil {
			return err
		}
	}
	return nil
}

// pay puts a transaction on the ledger, with change.
func (b *books) pay(outputs ...bitcoin.Output) bitcoin.TxID {
	const fee = 500
	b.totals.Head++
	t := bitcoin.Template{
		Inputs:  []bitcoin.Coin{{Outpoint: bitcoin.Outpoint{Index: uint32(b.totals.Head)}}},
		Outputs: append(outputs, bitcoin.Output{Script: own, Amount: 1000}),
	}
	b.txs = append(b.txs, ledger.Transaction{Position: b.totals.Head, Fee: fee, Raw: t.AppendUnsigned(nil)})
	b.totals.Unspent -= fee
	for _, out := range outputs {
		b.totals.Unspent -= out.Amount
	}
	return t.ID()
}

// freeze takes the last transaction's coin for a frozen deposit, which may go back to a script.
func (b *books) freeze(returnTo []byte) {
	b.frozen = map[bitcoin.Outpoint][]byte{{Index: uint32(b.totals.Head)}: returnTo}
}

func (b *books) claim(id string, to bitcoin.Output, outcome Outcome, txid bitcoin.TxID) *Claim {
	b.claims = append(b.claims, Claim{ID: id, Script: to.Script, Amount: to.Amount, Outcome: outcome, Paid: bitcoin.Outpoint{TxID: txid}, Row: uint64(len(b.claims))})
	return &b.claims[len(b.claims)-1]
}

// share puts one transaction on the ledger, and confirms each claim as the output of that number.
func (b *books) share(outputs []bitcoin.Output, claims []bitcoin.Output, vouts ...uint32) {
	b.shareUpTo = 3
	txid := b.pay(outputs...)
	for i, to := range claims {
		b.claim(fmt.Sprint("shared-", i), to, Confirmed, txid).Paid.Index = vouts[i]
	}
}

// honest returns the books of n requests that were each paid once.
func honest(n int) *books {
	b := &books{totals: ledger.Totals{Minted: 1e14, Unspent: 1e14}}
	for i := range n {
		to := bitcoin.Output{Script: script(100 + i%7), Amount: bitcoin.Amount(5000 + i%3)}
		b.claim(fmt.Sprint("honest-", i), to, Confirmed, b.pay(to))
	}
	return b
}

func (b *books) audit(t testing.TB, repeat func(uint64)) Report {
	t.Helper()
	a := New(t.TempDir())
	defer a.Close()
	a.Repeat = repeat
	for _, c := range b.claims {
		a.Claim(c)
	}
	now, err := Books(t.Context(), b, own)
	if err != nil {
		t.Fatal(err)
	}
	only := func(uint32) (Account, bool) {
		return Account{Homes: ledger.Homes{string(own)}, ShareUpTo: b.shareUpTo, Frozen: b.frozen}, true
	}
	if err := a.ReadGroup(t.Context(), b, own, nil, now, only); err != nil {
		t.Fatal(err)
	}
	r, err := a.Finish()
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestPlantedFaults(t *testing.T) {
	x, y, z := bitcoin.Output{Script: script(1), Amount: 700}, bitcoin.Output{Script: script(1), Amount: 800}, bitcoin.Output{Script: script(2), Amount: 700}
	var none bitcoin.TxID
	back := bitcoin.Output{Script: own, Amount: 1000}
	all := func(outputs ...bitcoin.Output) []bitcoin.Output { return outputs }
	for name, c := range map[string]struct {
		plant func(*books)
		want  []Kind
	}{
		"nothing":                      {func(*books) {}, nil},
		"internal transaction":         {func(b *books) { b.pay() }, nil},
		"two ids alike":                {func(b *books) { b.claim("a", x, Confirmed, b.pay(x)); b.claim("b", x, Confirmed, b.pay(x)) }, nil},
		"conflict":                     {func(b *books) { b.claim("a", y, Conflict, none); b.claim("a", x, Confirmed, b.pay(x)) }, nil},
		"unknown and paid":             {func(b *books) { b.claim("a", x, Unknown, none); b.pay(x) }, nil},
		"unknown and unpaid":           {func(b *books) { b.claim("a", x, Unknown, none) }, nil},
		"a frozen coin pays a request": {func(b *books) { b.claim("a", x, Confirmed, b.pay(x)); b.freeze(nil) }, []Kind{FrozenSpent}},
		"a frozen coin is merged":      {func(b *books) { b.pay(); b.freeze(nil) }, []Kind{FrozenSpent}},
		"a return stays at home":       {func(b *books) { b.pay(); b.freeze(x.Script) }, []Kind{FrozenSpent}},
		"a return has change":          {func(b *books) { b.claim("a", x, Confirmed, b.pay(x)); b.freeze(x.Script) }, []Kind{FrozenSpent}},
		"unknown ids that share a content": {func(b *books) {
			for _, id := range []string{"a", "b", "c", "d"} {
				b.claim(id, x, Unknown, none)
			}
			b.claim("a", y, Unknown, none)
			b.claim("b", z, Unknown, none)
			for _, to := range []bitcoin.Output{x, x, y, z} {
				b.pay(to)
			}
		}, nil},
		"acknowledged goes before unknown": {func(b *books) {
			b.claim("a", x, Unknown, none)
			b.claim("b", x, Unknown, none).Acknowledged = true
			b.pay(x)
		}, nil},

		"shared":                 {func(b *books) { b.share(all(x, x, z), all(x, z, x), 0, 2, 1) }, nil},
		"shared with an unknown": {func(b *books) { b.share(all(x, z), all(z), 1); b.claim("a", x, Unknown, none) }, nil},
		"paid to the treasury":   {func(b *books) { b.claim("a", back, Confirmed, b.pay()) }, nil},

		"two ids, one of two like outputs": {func(b *books) { b.share(all(x, x), all(x, x), 0, 0) }, []Kind{DoublePayment, StrayPayment}},
		"equal addresses merged":           {func(b *books) { b.share(all(x), all(x, x), 0, 0) }, []Kind{DoublePayment}},
		"vouts swapped":                    {func(b *books) { b.share(all(x, z), all(x, z), 1, 0) }, []Kind{WrongPayment}},
		"vout of the change":               {func(b *books) { b.share(all(x, z), all(x, z, back), 0, 1, 2) }, []Kind{WrongPayment}},
		"an output of nobody's":            {func(b *books) { b.share(all(x, y, z), all(x, z), 0, 2) }, []Kind{StrayPayment}},
		"too many shared":                  {func(b *books) { b.share(all(x, y, z, z), all(x, y, z, z), 0, 1, 2, 3) }, []Kind{StrayPayment}},
		"shared against the policy":        {func(b *books) { b.share(all(x, z), all(x, z), 0, 1); b.shareUpTo = 0 }, []Kind{StrayPayment}},
		"two vouts for an id": {func(b *books) {
			b.share(all(x, x), all(x), 0)
			b.claim("shared-0", x, Confirmed, b.claims[len(b.claims)-1].Paid.TxID).Paid.Index = 1
		}, []Kind{DoublePayment, StrayPayment}},

		"paid twice":                 {func(b *books) { b.claim("a", x, Confirmed, b.pay(x)); b.pay(x) }, []Kind{StrayPayment}},
		"paid again on a retry":      {func(b *books) { b.claim("a", x, Confirmed, b.pay(x)); b.claim("a", x, Confirmed, b.pay(x)) }, []Kind{DoublePayment, StrayPayment}},
		"unknown and paid twice":     {func(b *books) { b.claim("a", x, Unknown, none); b.claim("a", x, Unknown, none); b.pay(x); b.pay(x) }, []Kind{StrayPayment}},
		"both unknown contents paid": {func(b *books) { b.claim("a", x, Unknown, none); b.claim("a", y, Unknown, none); b.pay(x); b.pay(y) }, []Kind{StrayPayment}},
		"one payment for two ids":    {func(b *books) { id := b.pay(x); b.claim("a", x, Confirmed, id); b.claim("b", x, Confirmed, id) }, []Kind{DoublePayment}},
		"acknowledged and lost":      {func(b *books) { b.claim("a", x, Unknown, none).Acknowledged = true }, []Kind{LostRequest}},
		"confirmed and lost":         {func(b *books) { b.claim("a", x, Confirmed, bitcoin.TxID{1}) }, []Kind{LostRequest}},
		"wrong amount":               {func(b *books) { b.claim("a", x, Confirmed, b.pay(y)) }, []Kind{WrongPayment}},
		"wrong address":              {func(b *books) { b.claim("a", x, Confirmed, b.pay(z)) }, []Kind{WrongPayment}},
		"only change":                {func(b *books) { b.claim("a", x, Confirmed, b.pay()) }, []Kind{WrongPayment}},
		"a second output":            {func(b *books) { b.claim("a", x, Confirmed, b.pay(x, z)) }, []Kind{StrayPayment}},
		"refused and paid":           {func(b *books) { b.claim("a", x, Unknown, none); b.claim("a", x, Refused, none); b.pay(x) }, []Kind{StrayPayment}},
		"refused and confirmed":      {func(b *books) { b.claim("a", x, Refused, none); b.claim("a", x, Confirmed, b.pay(x)) }, []Kind{Contradiction}},
		"conflict and paid":          {func(b *books) { b.claim("a", x, Unknown, none); b.claim("a", y, Conflict, none); b.pay(y) }, []Kind{StrayPayment}},
		"conflict with nothing":      {func(b *books) { b.claim("a", x, Conflict, none) }, []Kind{Contradiction}},
		"conflict not noticed":       {func(b *books) { id := b.pay(x); b.claim("a", x, Confirmed, id); b.claim("a", y, Confirmed, id) }, []Kind{Contradiction}},
		"a satoshi missing":          {func(b *books) { b.totals.Unspent-- }, []Kind{MoneyMismatch}},
	} {
		t.Run(name, func(t *testing.T) {
			b := honest(50)
			c.plant(b)
			r := b.audit(t, nil)
			if got := slices.Sorted(maps.Keys(r.Violations)); !slices.Equal(got, c.want) {
				t.Fatalf("found %v, want %v: %q", got, c.want, r.Examples)
			}
		})
	}
}

// This many requests do not fit the parts' buffers, so they go through the file.
func TestOneFaultAmongMany(t *testing.T) {
	const n = 200_000
	b := honest(n)
	retry := b.claims[17]
	retry.Row = n
	b.claims = append(b.claims, retry)
	b.pay(bitcoin.Output{Script: retry.Script, Amount: retry.Amount})
	var repeats []uint64
	r := b.audit(t, func(row uint64) { repeats = append(repeats, row) })
	if r.Requests != n || r.Payments != n+1 || !maps.Equal(r.Violations, map[Kind]uint64{StrayPayment: 1}) || !slices.Equal(repeats, []uint64{n}) {
		t.Fatalf("report %+v, repeats %v", r, repeats)
	}
}

func TestWatch(t *testing.T) {
	at := func(s request.Status, txid string) Sighting { return Sighting{Status: s, TxID: txid} }
	cancelled := Sighting{Status: request.Refused, Cancelled: true}
	for name, c := range map[string]struct {
		first, second Sighting
		overlap       bool
		want          Kind
	}{
		"forward":            {first: at(request.Received, ""), second: at(request.Confirmed, "a")},
		"overlapping reads":  {first: at(request.Confirmed, "a"), second: at(request.Received, ""), overlap: true},
		"back":               {first: at(request.Confirmed, "a"), second: at(request.Submitted, "a"), want: StatusWentBack},
		"forgotten":          {first: at(request.Received, ""), second: at(request.Unknown, ""), want: StatusWentBack},
		"refusal forgotten":  {first: at(request.Refused, ""), second: at(request.Unknown, ""), want: StatusWentBack},
		"refused after all":  {first: at(request.Received, ""), second: at(request.Refused, ""), overlap: true, want: Contradiction},
		"cancelled":          {first: at(request.Received, ""), second: cancelled},
		"cancel undone":      {first: cancelled, second: at(request.Received, ""), want: StatusWentBack},
		"cancelled too late": {first: at(request.Committed, "a"), second: cancelled, want: Contradiction},
		"cancelled and paid": {first: cancelled, second: at(request.Confirmed, "a"), overlap: true, want: Contradiction},
		"another vout":       {first: at(request.Committed, "a"), second: Sighting{Status: request.Confirmed, TxID: "a", Vout: 1}, want: DoublePayment},
		"another txid":       {first: at(request.Committed, "a"), second: at(request.Confirmed, "b"), overlap: true, want: DoublePayment},
	} {
		t.Run(name, func(t *testing.T) {
			var w Watch
			var trail Trail
			floor := w.Begin(&trail)
			w.End(&trail, w.Begin(&trail), c.first)
			if !c.overlap {
				floor = w.Begin(&trail)
			}
			w.End(&trail, floor, c.second)
			if r := w.Report(); r.Passed() != (c.want == "") || c.want != "" && r.Violations[c.want] != 1 {
				t.Fatalf("found %v, want %q", r.Violations, c.want)
			}
		})
	}
}

func BenchmarkAudit(b *testing.B) {
	const n = 1_000_000
	books := honest(n)
	for b.Loop() {
		books.audit(b, nil)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/n, "ns/request")
}
