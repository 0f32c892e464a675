package treasury

import (
	"iter"
	"math"
	"slices"
	"strings"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/pool"
	"quorate/internal/identity/charter"
)

const (
	flightsInPage = 64 // so that a set of a page's flights is one word
	maxOutputs    = 64 // to the treasury in a template, for the same reason
)

// kind is what a template is for. The values are stored.
type kind byte

const (
	kindPayment kind = iota
	kindFanOut
	kindConsolidation
	kindSweep  // its one output pays the successor
	kindMerge  // of small coins, for no request
	kindChild  // it raises the fee of the template that its first input spends
	kindReturn // it sends one frozen coin back, and has no other input or output
	kindMove   // of old wallets' coins, into the present one
	kinds
)

// merges reports whether such a template has many inputs, and is paced by [backlog.merging].
func (k kind) merges() bool { return k == kindConsolidation || k == kindSweep }

// paysAway reports whether such a template has one output, to an address that the operators have chosen.
func (k kind) paysAway() bool { return k == kindSweep || k == kindReturn }

// A flight is a template that is planned and not yet confirmed. A payment's first outputs are its
// requests'. All other outputs pay the treasury, except a sweep's or a return's.
//
// Every step that a template takes finds it out of the cache. So what most of them read comes first.
type flight struct {
	txid   bitcoin.TxID
	payees []payee // by vout, and ascending
	payee  [1]payee

	kind             kind
	wallet           uint8  // the group's latest when it was planned, which takes its change
	firstWallet      uint8  // that of its first output, if that is the treasury's: a request can pay an earlier wallet
	payer            string // the requester's qualified name
	bitcoin.Template        // never changed, since other goroutines read it

	// Room for what the usual template points to, like payee. That saves four allocations.
	outputs [2]bitcoin.Output
	script  [bitcoin.MaxScript]byte
	input   [1]bitcoin.Coin
}

type payee struct {
	request uint64
	id      string
}

// A flightPage holds consecutive templates. It is dropped when it is full and all are confirmed.
type flightPage struct {
	box         *paged.Box[flightPage] // which it is in
	*flightList `state:"shared"`

	first                uint64
	submitted, confirmed uint64
	oldest               uint64 // the lowest request number
	changed              bool
	limited              bool                    // some count towards a volume limit
	seen                 [charter.MaxSize]uint64 // by author: those it reported in the mempool
	spent                [flightsInPage]uint64   // the outputs that later templates spend, counted from [flight.firstOwn]
}

// A flightList only grows. What lies past [flights.next] is left over from a trial.
type flightList struct {
	hashes  [flightsInPage]uint64 // of the txids, for [txidIndex]; here it needn't fetch each flight from memory
	flights [flightsInPage]flight

	confirmedAt [flightsInPage]request.Time   // of the confirmed ones; a trial may have left others
	volumes     [flightsInPage]bitcoin.Amount // what each counts towards its treasury's limit, from [volumeByTemplate] on
}

// flights holds all unconfirmed templates in memory. flightstore.go keeps them on disk too.
type flights struct {
	store    *paged.Store
	tagKey   [32]byte
	next     uint64
	count    uint64
	requests uint64          // that they pay
	paid     uint64          // the requests of all confirmed templates
	pages    []*flightPage   `state:"shared"` // ascending
	order    []uint64        `state:"shared"` // the first template of each
	ids      strings.Builder `state:"shared"` // where the newest payees' ids are
	changed  []*flightPage   `state:"shared"`
	nextSave uint64          // the first template that is not on disk

	nodes nodes
	mined []Span `state:"shared"` // those that a weak quorum of the nodes has in blocks

	visits *int `state:"shared"` // if a test has set it, counts what [flights.unmined] yields
}

// page returns nil if all of that page's templates are confirmed.
func (fs *flights) page(n uint64) *flightPage {
	if i, found := fs.search(n); found {
		return fs.pages[i]
	}
	return nil
}

// search returns where template n's page is in pages, or would be. Pages go roughly in order, so counting
// back from the last nearly always finds it.
func (fs *flights) search(n uint64) (index int, found bool) {
	first := n - n%flightsInPage
	if last := len(fs.order) - 1; last >= 0 {
		if i := uint64(last) - (fs.order[last]-first)/flightsInPage; i <= uint64(last) && fs.order[i] == first {
			return int(i), true
		}
	}
	return slices.BinarySearch(fs.order, first)
}

// get returns nil unless template n is in flight.
func (fs *flights) get(n uint64) *flight {
	p := fs.page(n)
	if p == nil || n >= fs.next || p.confirmed>>(n%flightsInPage)&1 == 1 {
		return nil
	}
	return &p.flights[n%flightsInPage]
}

// spent returns [flightPage.spent] for a template in flight.
func (fs *flights) spent(n uint64) uint64 { return fs.page(n).spent[n%flightsInPage] }

// isSubmitted is for a template in flight.
func (fs *flights) isSubmitted(n uint64) bool { return fs.page(n).submitted>>(n%flightsInPage)&1 == 1 }

// volume is for a template in flight.
func (fs *flights) volume(n uint64) bitcoin.Amount {
	if p := fs.page(n); p.limited {
		return p.volumes[n%flightsInPage]
	}
	return 0
}

// setVolume is for a template of this epoch.
func (fs *flights) setVolume(n uint64, amount bitcoin.Amount) {
	p := fs.page(n)
	p.box.Get().limited, p.volumes[n%flightsInPage] = true, amount
}

// build makes template n, which pays the requests and then own to a script. It keeps none of its
// arguments' memory, and leaves the txid to the caller.
func (fs *flights) build(n uint64, k kind, requests []record, inputs []bitcoin.Coin, script []byte, own []bitcoin.Amount) *flight {
	p := fs.page(n)
	if p == nil {
		box := paged.NewBox[flightPage](fs.store)
		p = box.Get()
		p.box, p.flightList, p.first, p.oldest = box, new(flightList), n, math.MaxUint64
		fs.addPage(p)
	}
	f := &p.flights[n%flightsInPage]
	*f, p.volumes[n%flightsInPage] = flight{}, 0
	f.kind, f.Inputs, f.Outputs = k, append(f.input[:0], inputs...), slices.Grow(f.outputs[:0], len(requests)+len(own))
	if len(requests) > 0 {
		f.addPayees(requests, &fs.ids)
		p.box.Get().oldest = min(p.oldest, requests[0].number)
	}
	for _, amount := range own {
		f.Outputs = append(f.Outputs, bitcoin.Output{Script: script, Amount: amount})
	}
	return f
}

func (fs *flights) addPage(p *flightPage) {
	fs.pages, fs.order = append(fs.pages, p), append(fs.order, p.first)
}

// addPayees adds an output for each request. Their scripts share an allocation. Their ids share
// one with those of other templates.
func (f *flight) addPayees(requests []record, ids *strings.Builder) {
	var idBytes, scriptBytes int
	for i := range requests {
		idBytes, scriptBytes = idBytes+len(requests[i].id), scriptBytes+len(requests[i].script)
	}
	if ids.Cap()-ids.Len() < idBytes {
		ids.Reset()
		ids.Grow(max(idBytes, 1024))
	}
	scripts := slices.Grow(f.script[:0], scriptBytes)
	f.payees = slices.Grow(f.payee[:0], len(requests))
	for i := range requests {
		r := &requests[i]
		ids.Write(r.id)
		scripts = append(scripts, r.script...)
		f.payees = append(f.payees, payee{r.number, ids.String()[ids.Len()-len(r.id):]})
		f.Outputs = append(f.Outputs, bitcoin.Output{Script: slices.Clip(scripts[len(scripts)-len(r.script):]), Amount: r.amount})
	}
}

// add builds the next template, and returns its number too.
func (fs *flights) add(k kind, requests []record, inputs []bitcoin.Coin, script []byte, own []bitcoin.Amount) (*flight, uint64) {
	n := fs.next
	f := fs.build(n, k, requests, inputs, script, own)
	fs.next++
	fs.enter(f)
	fs.change(fs.page(n))
	return f, n
}

// enter counts a template as in flight.
func (fs *flights) enter(f *flight) {
	fs.count++
	fs.requests += uint64(len(f.payees))
}

// remove marks a template in flight as confirmed.
func (fs *flights) remove(n uint64) {
	p := fs.page(n)
	f := &p.flights[n%flightsInPage]
	fs.count--
	fs.requests -= uint64(len(f.payees))
	fs.paid += uint64(len(f.payees))
	fs.change(p)
	p.confirmed |= 1 << (n % flightsInPage)
	if p.done() {
		fs.settle(p)
		i, _ := fs.search(n)
		fs.pages, fs.order = without(fs.store, fs.pages, i), without(fs.store, fs.order, i)
		p.flightList = nil // the lists' memory may keep the page for a while
	}
}

// without is [shiftOut] for a list that a trial must leave as it was.
func without[T any](s *paged.Store, list []T, i int) []T {
	if i > 0 {
		list = paged.Writable(s, list)
	}
	return shiftOut(list, i)
}

// shiftOut removes an item by moving those before it. Mostly one of the first few goes, and thousands may follow.
func shiftOut[T any](list []T, i int) []T {
	copy(list[1:], list[:i])
	return list[1:]
}

// change comes before any change to a page's marks.
func (fs *flights) change(p *flightPage) {
	if !p.box.Get().changed {
		p.changed, fs.changed = true, append(fs.changed, p)
	}
}

// pagesOf yields the pages that overlap s, each with the set of its templates that are in s.
func (fs *flights) pagesOf(s Span) iter.Seq2[*flightPage, uint64] {
	return func(yield func(*flightPage, uint64) bool) {
		i, _ := fs.search(s.From)
		for ; i < len(fs.order) && max(fs.order[i], s.From) < s.To; i++ {
			if p := fs.pages[i]; !yield(p, p.members(s)) {
				return
			}
		}
	}
}

// firstOwn returns the first output that can be the treasury's. That of a request can, if it is alone.
// The pool and the marks count outputs from here.
func (f *flight) firstOwn() int {
	if len(f.payees) > 1 {
		return len(f.payees)
	}
	return 0
}

func outputRef(template uint64, output int) pool.Ref {
	return pool.Ref(template*maxOutputs + uint64(output))
}

// value returns that of an unspent output.
func (fs *flights) value(ref pool.Ref) bitcoin.Amount {
	return fs.get(uint64(ref / maxOutputs)).coin(int(ref % maxOutputs)).Amount
}

// Unspent implements [pool.Outputs].
func (fs *flights) Unspent(ref pool.Ref) bool {
	n := uint64(ref / maxOutputs)
	p := fs.page(n)
	return p != nil && p.confirmed>>(n%flightsInPage)&1 == 0 && p.spent[n%flightsInPage]>>(ref%maxOutputs)&1 == 0
}

// Oldest implements [pool.Outputs].
func (fs *flights) Oldest() pool.Ref {
	if len(fs.order) == 0 {
		return outputRef(fs.next, 0)
	}
	return outputRef(fs.order[0], 0)
}

// Spend implements [pool.Outputs]. A template of this epoch gets its txid now.
func (fs *flights) Spend(ref pool.Ref) bitcoin.Coin {
	n := uint64(ref / maxOutputs)
	f := fs.get(n)
	p := fs.page(n)
	if i := int(n % flightsInPage); f.txid == (bitcoin.TxID{}) {
		fs.name(p, i, i+1)
	}
	fs.change(p)
	p.spent[n%flightsInPage] |= 1 << (ref % maxOutputs)
	return f.coin(int(ref % maxOutputs))
}

// unspend undoes [flights.Spend].
func (fs *flights) unspend(ref pool.Ref) {
	n := uint64(ref / maxOutputs)
	p := fs.page(n)
	fs.change(p)
	p.spent[n%flightsInPage] &^= 1 << (ref % maxOutputs)
}

func (f *flight) coin(output int) bitcoin.Coin {
	output += f.firstOwn()
	home := bitcoin.Place{}.In(f.walletOf(output))
	return bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: f.txid, Index: uint32(output)}, Address: home.Index, Amount: f.Outputs[output].Amount}
}

// walletOf is for an output to the treasury.
func (f *flight) walletOf(vout int) int {
	if vout == 0 {
		return int(f.firstWallet)
	}
	return int(f.wallet)
}

func (p *flightPage) setTxID(i int, txid bitcoin.TxID) {
	p.flights[i].txid, p.hashes[i] = txid, hashTxID(&txid)
}

func (p *flightPage) done() bool { return p.confirmed == math.MaxUint64 }

// members returns the set of the page's templates that are in s.
func (p *flightPage) members(s Span) uint64 {
	below := func(n uint64) uint64 { return 1<<min(n-min(n, p.first), flightsInPage) - 1 }
	return below(s.To) &^ below(s.From)
}

// seenBy returns the set of templates that at least this many authors have reported.
func (p *flightPage) seenBy(authors int) uint64 {
	atLeast := [charter.MaxSize + 1]uint64{0: math.MaxUint64}
	for _, seen := range p.seen {
		for n := authors; n > 0 && seen != 0; n-- {
			atLeast[n] |= atLeast[n-1] & seen
		}
	}
	return atLeast[authors]
}
