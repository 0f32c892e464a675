package treasury

import (
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury/pool"
	"quorate/internal/core/treasury/wallet"
)

// mempool is a treasury's unmined templates, joined as a node would join them. Nothing of it is stored: a pass that
// needs it derives it from the flights, so a reorganisation or a restart has nothing to mend.
type mempool struct {
	links []*link // ascending, so parents come first
	open  []*link // those that may yet take a payment in this pass
	byID  map[bitcoin.TxID]*link
}

// A link is one unmined template.
type link struct {
	*flight
	number uint64
	cost
	parents []*link
	child   *link // the one that raises its fee
	needed  bool  // it or a descendant pays a request

	joined   *link // towards the link that stands for its cluster, which has the next three
	count    uint32
	children uint32 // a part of count
	vbytes   bitcoin.Amount
}

// cost is what some transactions pay, and at most how many vbytes they have.
type cost struct{ fee, size bitcoin.Amount }

func (c cost) plus(more cost) cost { return cost{c.fee + more.fee, c.size + more.size} }

// farBelow reports whether a rate is over a quarter more than they pay.
func (c cost) farBelow(rate bitcoin.Amount) bool { return 4*rate*c.size > 5*c.fee }

func (a *account) mempool(p *pass) *mempool {
	if p.mempool == nil {
		p.mempool = &mempool{byID: map[bitcoin.TxID]*link{}}
		for _, n := range slices.Concat(p.old.of(a), p.recent.of(a)) {
			p.mempool.add(a.wallet, n, a.flights.get(n))
		}
		for n, f := range a.flights.unmined(Span{p.first, a.flights.next}) {
			p.mempool.add(a.wallet, n, f)
		}
		p.mempool.open = slices.Clone(p.mempool.links)
	}
	return p.mempool
}

// linkNewest adds the template that was just planned.
func (a *account) linkNewest(m *mempool) {
	m.add(a.wallet, a.flights.next-1, a.flights.get(a.flights.next-1))
}

func (m *mempool) add(w *wallet.Wallet, n uint64, f *flight) {
	l := &link{flight: f, number: n, count: 1}
	l.fee, l.size = netValue(f.Inputs, pool.Price{}), w.Frame+w.Input*bitcoin.Amount(len(f.Inputs))+bitcoin.Amount(bitcoin.CompactSize(len(f.Outputs))-1)
	for _, o := range f.Outputs {
		l.cost = l.plus(cost{-o.Amount, wallet.OutputSize(len(o.Script))})
	}
	if l.vbytes = l.size; f.kind == kindChild {
		l.children = 1
	}
	for _, in := range f.Inputs {
		if parent := m.byID[in.TxID]; parent != nil && !slices.Contains(l.parents, parent) {
			l.parents = append(l.parents, parent)
			l.join(parent)
		}
	}
	if lifted := m.byID[f.Inputs[0].TxID]; lifted != nil && f.kind == kindChild {
		lifted.child = l
	}
	if len(f.payees) > 0 {
		l.need()
	}
	if m.links = append(m.links, l); f.txid != (bitcoin.TxID{}) { // one of this epoch has none yet, and nothing spends it
		m.byID[f.txid] = l
	}
}

func (l *link) cluster() *link {
	for l.joined != nil {
		l = l.joined
	}
	return l
}

func (l *link) join(parent *link) {
	if own, other := l.cluster(), parent.cluster(); own != other {
		own.joined, other.count, other.vbytes = other, other.count+own.count, other.vbytes+own.vbytes
		other.children += own.children
	}
}

func (l *link) need() {
	if !l.needed {
		l.needed = true
		for _, parent := range l.parents {
			parent.need()
		}
	}
}

// withChildren returns what a template and its line of children pay, and the last of them.
func (l *link) withChildren() (all cost, last *link) {
	for ; l != nil; l = l.child {
		all, last = all.plus(l.cost), l
	}
	return all, last
}

// fits reports whether the charter lets a template's cluster grow by so much.
func (a *account) fits(l *link, count uint32, vbytes bitcoin.Amount) bool {
	c, limits := l.cluster(), &a.charter.Chain
	return c.count+count <= limits.ClusterCount && c.vbytes+vbytes <= bitcoin.Amount(limits.ClusterVSize)
}

// fitsChildren is [account.fits] for children. A reorganisation can join chains, whose payments then fill the places that
// were kept for children. Those places still count. A node with no more room refuses such a child until its parents are mined.
func (a *account) fitsChildren(l *link, count uint32, vbytes bitcoin.Amount) bool {
	c := l.cluster()
	if chained := c.count-c.children > 1; chained && a.agreed.since(6) && c.children+count <= spareChildren {
		return c.vbytes+vbytes <= bitcoin.Amount(a.charter.Chain.ClusterVSize)
	}
	return a.fits(l, count, vbytes)
}

// largestOutput returns the largest of a template's unspent outputs to the treasury, and how many those are.
// The last output counts only for a child.
func (a *account) largestOutput(l *link, spender kind) (ref pool.Ref, largest bitcoin.Amount, outputs int) {
	for i, amount := range a.unspentOutputs(l.flight, a.flights.spent(l.number)) {
		if spender != kindChild && l.firstOwn()+i == len(l.Outputs)-1 {
			break
		}
		if outputs++; amount > largest {
			ref, largest = outputRef(l.number, i), amount
		}
	}
	return ref, largest, outputs
}
