package treasury_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// A crowd is three requesters that send bursts to every kind of address, often for nearly all that is left.
type crowd struct {
	*testing.T
	*treasurytest.World
	rng     *rand.Rand
	keys    [][32]byte
	scripts [][]byte
	twin    *treasury.Treasury
	twinKV  store.KV

	amountBits int
	sent       int
	admitted   map[uint64]request.Record
	paid       map[uint64]bitcoin.Outpoint
	spent      map[bitcoin.Outpoint]bool
	outflow    bitcoin.Amount
	bounds     map[uint64]bitcoin.Amount // on fees, by request; nil if the policy lifts them
}

// The volume limit's window outlasts the test, so it bounds all that leaves.
func TestCrowdsArePaidWhateverIsShared(t *testing.T) {
	for seed := range 2 * uint64(max(*seeds/10, 1)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCrowd(t, seed/2, seed%2 == 1)
			for range 120 {
				c.stir()
			}
			for c.wantsEpoch() {
				if c.run(c.Next()); c.Epoch > 50_000 {
					t.Fatalf("not settled: %+v", c.Summary())
				}
			}
			for number, asked := range c.admitted {
				r := must(c.Request(number))
				if r.Status != request.Confirmed || (bitcoin.Outpoint{TxID: r.TxID, Index: r.Vout}) != c.paid[number] {
					t.Fatalf("the group fell silent with %+v as %+v", asked, r)
				}
			}
			if c.Flush(nil) != nil || c.twin.Flush(nil) != nil || !reflect.DeepEqual(dump(t, c.KV), dump(t, c.twinKV)) {
				t.Error("the stores differ")
			}
		})
	}
}

func newCrowd(t *testing.T, seed uint64, bounded bool) *crowd {
	rng, disk := rand.New(rand.NewPCG(seed, 3)), memstore.New()
	c := &crowd{
		T: t, rng: rng, amountBits: 8 + rng.IntN(14),
		admitted: map[uint64]request.Record{}, paid: map[uint64]bitcoin.Outpoint{}, spent: map[bitcoin.Outpoint]bool{},
	}
	var coins []bitcoin.Amount
	var funds bitcoin.Amount
	for range 1 + rng.IntN(4) {
		for range 1 << rng.IntN(13) {
			coins = append(coins, 0)
		}
		for i, bits := slices.Index(coins, 0), 11+rng.IntN(16); i < len(coins); i++ {
			coins[i] = 1<<bits + bitcoin.Amount(rng.IntN(1<<bits))
			funds += coins[i]
		}
	}
	c.World = treasurytest.New(disk.State, slices.Values(coins), sharingIf(true, rng), func(ch *charter.Charter) {
		for _, name := range []string{"second", "third"} {
			ch.Policy.Requesters = append(ch.Policy.Requesters, charter.Requester{Name: name, Key: chartertest.Key(name).Public().(ed25519.PublicKey)})
		}
		if bounded {
			c.bounds = map[uint64]bitcoin.Amount{}
		} else {
			anyFees(ch)
		}
		if seed%2 == 1 {
			limitTo(funds>>rng.IntN(4), time.Hour)(ch)
		}
	})
	c.SubmitAfter = 1 + rng.Uint64N(10)
	c.ConfirmAfter = c.SubmitAfter + rng.Uint64N(40)
	for _, r := range c.Rules().Policy.Requesters {
		c.keys = append(c.keys, [32]byte(r.Key))
	}
	program := func(version, size byte) []byte { return append([]byte{version, size}, make([]byte, size)...) }
	c.scripts = [][]byte{
		treasurytest.Payee, program(0, 32), program(0x51, 32), append(program(0xa9, 20), 0x87),
		slices.Concat([]byte{0x76}, program(0xa9, 20), []byte{0x88, 0xac}),
		c.Group.Charter.Wallet().Script(), program(0x51, 2), program(0x60, 40),
	}
	if err := c.Flush(nil); err != nil {
		t.Fatal(err)
	}
	c.twinKV = disk.Clone().State
	c.twin = must(treasury.Open(c.twinKV, c.Group.Committee))
	return c
}

func (c *crowd) oneIn(n int) bool { return c.rng.IntN(n) == 0 }

// wantsEpoch reports whether signers would run another round, with no more requests coming.
func (c *crowd) wantsEpoch() bool {
	_, timed := c.Gathering(0).Ends(time.Time{})
	return c.Busy() || timed || c.Summary().InFlight > 0
}

// stir runs an epoch with new requests, and now and then a deposit, another fee rate or another policy.
func (c *crowd) stir() {
	if c.oneIn(10) {
		c.Deposit(1 + bitcoin.Amount(c.rng.IntN(1<<(10+c.rng.IntN(20)))))
	}
	if c.oneIn(25) {
		c.FeeRate = 1 + bitcoin.Amount(c.rng.IntN(1<<c.rng.IntN(8)))
	}
	if rules := c.Rules(); c.oneIn(25) {
		policy := *rules.Policy
		shareSomehow(c.rng, &policy)
		change := charter.Change{Action: charter.SetPolicy, Version: rules.Version, Policy: &policy}
		for member := range 5 {
			c.Approve(&charter.Approval{Member: member, Change: change, Expires: time.UnixMilli(1e6)})
		}
	}
	in := c.Next()
	for range c.rng.IntN(3) {
		in[0].Payload.Batches = append(in[0].Payload.Batches, c.burst())
	}
	c.run(in)
}

func (c *crowd) burst() *request.Batch {
	b, n := &request.Batch{Key: c.keys[c.rng.IntN(len(c.keys))]}, 1+c.rng.IntN(1<<c.rng.IntN(10))
	if c.oneIn(300) {
		n = 20_000
	}
	part := c.Summary().Admissible >> c.rng.IntN(12) / bitcoin.Amount(n)
	for range n {
		c.sent++
		w := request.Withdrawal{ID: fmt.Sprint(c.sent), Script: c.scripts[c.rng.IntN(5)], Amount: bitcoin.Amount(c.rng.IntN(1 << c.amountBits))}
		if c.oneIn(200) {
			w.Script = c.scripts[5+c.rng.IntN(3)]
		}
		if n%4 == 1 {
			w.Amount = part
		}
		w.Amount = max(w.Amount, bitcoin.Dust(w.Script))
		b.Items = append(b.Items, w)
	}
	return b
}

// run also has the twin foresee and apply the epoch, and reopens it now and then.
func (c *crowd) run(in []treasury.Input) {
	out := c.World.Run(in)
	if vote, ok := c.twin.Foresee(c.Epoch, in); ok && vote != c.Vote() {
		c.Fatalf("epoch %d was foreseen wrongly", c.Epoch)
	}
	if must(c.twin.Apply(c.Epoch, in)); c.twin.Vote() != c.Vote() || c.twin.Summary() != c.Summary() || c.twin.Busy() != c.Busy() {
		c.Fatalf("the twins differ at epoch %d", c.Epoch)
	}
	if c.oneIn(20) && c.twin.Flush(nil) == nil {
		c.twin = must(treasury.Open(c.twinKV, c.Group.Committee))
	}
	for _, a := range slices.Concat(out.Answers...) {
		if code(a) == "" {
			c.admitted[a.Number] = a.Record
		}
		if code(a) == "" && c.bounds != nil {
			c.bounds[a.Number] = feeBound(c.Group.Charter, c.Summary().FeeRate, a.Script, a.Amount)
		}
	}
	for n := out.Planned.From; n < out.Planned.To; n++ {
		c.judge(n)
	}
	if limit := c.Rules().Policy.VolumeLimit; limit > 0 && c.outflow > limit {
		c.Fatalf("%d have left, against a limit of %d", c.outflow, limit)
	}
}

func (c *crowd) judge(n uint64) {
	template, _ := c.Template(n)
	txid, wallet := template.ID(), c.Group.Charter.Wallet()
	if found, _ := c.twin.TemplateByID(txid); found != n {
		c.Fatalf("template %d is found as %d", n, found)
	}
	var fee, bound bitcoin.Amount
	for _, coin := range template.Inputs {
		if c.spent[coin.Outpoint] {
			c.Fatalf("%v is spent twice", coin)
		}
		c.spent[coin.Outpoint], fee = true, fee+coin.Amount
	}
	payer, payments := c.Payer(n)
	for vout, number := range c.Pays(n) {
		r, o := c.admitted[number], template.Outputs[vout]
		if _, twice := c.paid[number]; twice || r.Requester != payer || o.Amount != r.Amount || !bytes.Equal(o.Script, r.Script) {
			c.Fatalf("output %d of template %d pays %v for %+v", vout, n, o, r)
		}
		c.paid[number], c.outflow = bitcoin.Outpoint{TxID: txid, Index: vout}, c.outflow+o.Amount
		bound += c.bounds[number]
	}
	for vout, o := range template.Outputs {
		if fee -= o.Amount; o.Amount < bitcoin.Dust(o.Script) || vout >= payments && !o.Pays(wallet.Script()) {
			c.Fatalf("template %d has the output %v", n, o)
		}
	}
	rate := c.Summary().FeeRate
	due := rate * bitcoin.Amount(wallet.VSize(len(template.Inputs), template.Outputs))
	least := due
	if c.bounds != nil {
		least = due / rate
	}
	if bound > 0 && fee > bound {
		c.Fatalf("template %d pays a fee of %d, against a bound of %d", n, fee, bound)
	}
	if c.outflow += fee; fee < least || fee > due+400+2*rate*bitcoin.Amount(wallet.InputVSize()+len(template.Inputs)) {
		c.Fatalf("template %d pays a fee of %d where %d is due", n, fee, due)
	}
}
