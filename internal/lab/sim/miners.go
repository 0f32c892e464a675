package sim

import (
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc/relay"
	"quorate/internal/core/cosign"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// From this seed up to [firstMany], the charter is for Bitcoin, and the ledger has [miners].
const firstMined = 450_000_000_000

// Bitcoin Core's limits on a cluster.
const coreClusterCount, coreClusterVSize = 64, 101_000

func (w *world) hasMiners() bool { return w.Seed >= firstMined && w.Seed < firstMany }

func bitcoinChain(depth, clusterCount uint32) charter.Chain {
	return charter.Chain{StartHash: [32]byte{1}, Confirmations: depth, ClusterCount: clusterCount, ClusterVSize: coreClusterVSize}
}

// miners gives the ledger what Bitcoin Core has and btcd lacks: a limit on clusters, a floor under the mempool,
// packages, and blocks that take only what pays the market's rate.
//
// The transactions of the blocks that are not buried stay at the front of the ledger's mempool.
type miners struct {
	tip          uint64
	blocks       []int          // how many each of those has, oldest first
	floor, price bitcoin.Amount // the least rates that the mempool and a block take
	bumpedRate   bitcoin.Amount // the highest that a requester has asked for, within the policy's
	packaging    bool           // a package has met the floor as a whole

	pinned      map[bitcoin.TxID]bool // a payee has filled their clusters with transactions that pay nothing
	reorganised bool                  // so a cluster may exceed the charter's limits
	pairs       [maxNodes]relay.Pairs[cosign.Item]
}

var minerFaults = []fault{
	{"eviction", (*world).evictSome},
	{"blocks replaced", func(w *world) func() { w.ledger.replaceBlocks(); return func() {} }},
	{"fee market", func(w *world) func() {
		w.ledger.setMarket(spikeRate, pick[bitcoin.Amount](w, 1, spikeRate/2))
		return func() { w.ledger.setMarket(1, 1) }
	}},
}

func (c *chain) onBitcoin() bool { return c.w.group.Charter.OnBitcoin() }

func (c *chain) mined() (n int) {
	for _, txs := range c.blocks {
		n += txs
	}
	return n
}

// offer is what a signer's adapter does with a transaction.
func (c *chain) offer(p *process, item cosign.Item) ledger.Verdict {
	verdict := c.accept(item)
	if !c.onBitcoin() {
		return verdict
	}
	t := item.Template
	parent, paired := c.pairs[p.index].Note(time.Time{}.Add(c.w.now), t.ID(), t.Inputs[0].TxID, item, verdict)
	if _, forged := verify(item); !paired || forged != 0 || !c.pay(c.floor, parent.Template, t) {
		return verdict
	}
	c.packaging = true
	defer func() { c.packaging = false }()
	if c.accept(parent) == ledger.Accepted {
		c.w.count("miners: package accepted")
	}
	return c.accept(item)
}

func (c *chain) vsize(txs ...*bitcoin.Template) (size bitcoin.Amount) {
	for _, t := range txs {
		size += bitcoin.Amount(c.w.walletOf(t.Treasury).VSize(len(t.Inputs), t.Outputs))
	}
	return size
}

// pay reports whether some transactions together pay a rate.
func (c *chain) pay(rate bitcoin.Amount, txs ...*bitcoin.Template) bool {
	var fees bitcoin.Amount
	for _, t := range txs {
		_, fee := c.w.leaves(t)
		fees += fee
	}
	return fees >= rate*c.vsize(txs...)
}

// kin maps each transaction to some of its relatives.
type kin map[*bitcoin.Template][]*bitcoin.Template

func familyOf(txs []*bitcoin.Template) (parents, neighbours kin) {
	parents, neighbours = kin{}, kin{}
	byID := map[bitcoin.TxID]*bitcoin.Template{}
	for _, t := range txs {
		byID[t.ID()] = t
		for _, in := range t.Inputs {
			if parent := byID[in.TxID]; parent != nil {
				parents[t], neighbours[t], neighbours[parent] = append(parents[t], parent), append(neighbours[t], parent), append(neighbours[parent], t)
			}
		}
	}
	return parents, neighbours
}

// reach returns t and all that lie beyond it, without passing any that are left out.
func (k kin) reach(t *bitcoin.Template, leftOut map[*bitcoin.Template]bool) []*bitcoin.Template {
	all := []*bitcoin.Template{t}
	for i := 0; i < len(all); i++ {
		for _, next := range k[all[i]] {
			if !leftOut[next] && !slices.Contains(all, next) {
				all = append(all, next)
			}
		}
	}
	return all
}

// relays reports whether the mempool takes a valid transaction.
func (c *chain) relays(t *bitcoin.Template) bool {
	if !c.onBitcoin() {
		return true
	}
	if !c.packaging && !c.pay(c.floor, t) {
		c.w.count("miners: below the floor")
		return false
	}
	if slices.ContainsFunc(t.Outputs, func(o bitcoin.Output) bool { return bitcoin.IsFutureWitness(o.Script) }) {
		c.w.fail("relay: %v has an output that some nodes never take", t.ID())
	}
	_, neighbours := familyOf(append(slices.Clip(c.mempool[c.mined():]), t))
	cluster, limits := neighbours.reach(t, nil), c.w.group.Charter.Chain
	if size := c.vsize(cluster...); !c.reorganised && (len(cluster) > int(limits.ClusterCount) || size > bitcoin.Amount(limits.ClusterVSize)) {
		c.w.fail("relay: %v makes a cluster of %d transactions and %d vbytes", t.ID(), len(cluster), size)
	}
	if len(cluster) > 1 {
		c.w.count("miners: transaction chained")
	}
	pinned := slices.ContainsFunc(cluster, func(t *bitcoin.Template) bool { return c.pinned[t.ID()] })
	return !pinned && len(cluster) <= coreClusterCount && c.vsize(cluster...) <= coreClusterVSize
}

// promote moves the unmined transactions that pay a rate, with the help of their descendants, ahead of the rest, and counts them.
func (c *chain) promote(rate bitcoin.Amount) int {
	unmined, chosen := c.mempool[c.mined():], map[*bitcoin.Template]bool{}
	parents, _ := familyOf(unmined)
	for before := -1; before < len(chosen); {
		before = len(chosen)
		for _, t := range unmined {
			if ancestry := parents.reach(t, chosen); c.pay(rate, ancestry...) {
				for _, each := range ancestry {
					chosen[each] = true
				}
			}
		}
	}
	rank := map[bool]int{false: 1}
	slices.SortStableFunc(unmined, func(a, b *bitcoin.Template) int { return rank[chosen[a]] - rank[chosen[b]] })
	return len(chosen)
}

// mineBlock adds a block, and confirms the one that this buries.
func (c *chain) mineBlock(txs int) {
	c.tip, c.blocks = c.tip+1, append(c.blocks, min(txs, ledger.MaxEntryEvents))
	buried := 0
	if len(c.blocks) == int(c.w.group.Charter.Chain.Confirmations) {
		buried, c.blocks = c.blocks[0], c.blocks[1:]
	}
	c.confirm(buried)
	c.publish(ledger.Update{Blocks: c.latestBlocks()})
}

func (c *chain) latestBlocks() *ledger.Blocks {
	if !c.onBitcoin() {
		return nil
	}
	b := &ledger.Blocks{Tip: c.tip, Searched: true}
	for _, t := range c.mempool[:c.mined()] {
		b.Mined = append(b.Mined, t.ID())
	}
	return b
}

// replaceBlocks puts a longer run of empty blocks in the place of all that are not buried.
func (c *chain) replaceBlocks() {
	c.reorganised = c.reorganised || c.mined() > 0
	clear(c.blocks)
	c.mineBlock(0)
}

// setMarket sets the rates that blocks and the mempool ask, and evicts what pays less.
func (c *chain) setMarket(price, floor bitcoin.Amount) {
	c.price, c.floor = price, floor
	c.advise(max(price, 2))
	c.evictFrom(c.mined() + c.promote(floor))
}

// checkChild reports whether t is a child. That may pay for its unconfirmed ancestors too, at half as much again as was ever advised, or at a bump's rate.
// One that fills its cluster may pay that rate once for each other member. None may lift them above max_fee_rate,
// which is the same in all of a run's policies.
func (c *chain) checkChild(t *bitcoin.Template) bool {
	if !c.onBitcoin() || len(t.Outputs) > 1 || len(c.change(t)) == 0 || !c.seen[t.Inputs[0].TxID] {
		return false
	}
	c.w.count("miners: child")
	parents, neighbours := familyOf(append(slices.Clip(c.accepted), t))
	ancestry := parents.reach(t, nil)
	_, fee := c.w.leaves(t)
	size := c.vsize(ancestry...)
	for _, each := range ancestry {
		size += bitcoin.Amount(len(each.Inputs)) // the plan rounds each up
	}
	most := max(size*c.highestRate()*3/2, size*c.bumpedRate)
	if full := c.w.group.Charter.Chain.ClusterCount; len(neighbours.reach(t, nil)) >= int(full) {
		most = max(most, size*c.highestRate()*bitcoin.Amount(full-1))
	}
	if fee > min(most, size*c.w.group.Charter.Policy.MaxFeeRate) {
		c.w.fail("fees: the child %v pays %d for %d vbytes", t.ID(), fee, size)
	}
	return true
}

// forgeBlocks returns what a liar says of its node.
func (w *world) forgeBlocks() *treasury.Blocks {
	mined := pick(w, nil, []treasury.Span{{To: 1 << 40}}, []treasury.Span{{From: 5, To: 9}, {To: 7}})
	return &treasury.Blocks{Tip: pick(w, 0, w.ledger.tip+3, 1<<64-1), Searched: true, Mined: mined}
}
