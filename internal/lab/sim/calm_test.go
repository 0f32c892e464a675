package sim

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// calm is a 5-of-7 group with the product's default limits and depth, on an even, lossless network.
type calm struct {
	*world
	t      *testing.T
	rounds map[uint64]map[int]*order.Block // the first block sent in each place
}

func newCalm(t *testing.T, seed uint64, coins int, edits ...func(*charter.Charter)) *calm {
	c, genesis := foundCalm(t, seed, coins, edits...)
	for member := range 7 {
		c.addNode(member, genesis.Clone())
	}
	c.play(2 * time.Second)
	return c
}

// foundCalm returns a group without signers, and the disk that they begin with.
func foundCalm(t *testing.T, seed uint64, coins int, edits ...func(*charter.Charter)) (*calm, *memstore.Disk) {
	return foundCalmOf(t, shape{5, 7, 5, 2}, seed, coins, edits...)
}

func foundCalmOf(t *testing.T, s shape, seed uint64, coins int, edits ...func(*charter.Charter)) (*calm, *memstore.Disk) {
	w := &world{rng: rand.New(rand.NewPCG(seed, 0)), Result: Result{Reached: map[string]int{}}, shape: s}
	if *trace {
		w.trace = os.Stdout
	}
	opening := make([]bitcoin.Coin, coins)
	for i := range opening {
		opening[i] = bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: sha256.Sum256(binary.AppendUvarint(nil, uint64(i)))}, Amount: 1e8}
	}
	each := func(each func([]bitcoin.Coin) error) error { return each(opening) }
	w.group = chartertest.New(s.threshold, s.size, append(edits, func(c *charter.Charter) {
		digest, err := treasury.Digest(each)
		must(err)
		if !c.OnBitcoin() {
			c.Opening = charter.Opening{Position: uint64((coins + 999) / 1000), Digest: digest}
		}
		c.PlanVersion = cmp.Or(c.PlanVersion, treasury.Version)
	})...)
	w.parser, w.limits = replica.NewParser(w.group.Committee), replica.DefaultLimits()
	w.check, w.clients = newChecker(), clients{byScript: map[string]*version{}}
	w.check.shareUpTo = w.group.Charter.Policy.ShareUpTo
	w.ledger = newChain(w, opening)
	for len(w.ledger.deposits) > 0 {
		w.ledger.mine()
	}
	w.ledger.interval = 50 * time.Millisecond
	w.net.hop = time.Millisecond
	for from := range maxNodes {
		for to := range maxNodes {
			w.net.links[from][to].delay = w.net.hop
		}
	}
	genesis := memstore.New()
	must(replica.Found(genesis.Disk, w.group.Charter, each, nil))
	c := &calm{world: w, t: t, rounds: map[uint64]map[int]*order.Block{}}
	c.setScript(nil)
	return c, genesis
}

func (c *calm) setScript(s func(from *node, member int, m replica.Message) replica.Message) {
	c.net.script = func(from *node, member int, m replica.Message) replica.Message {
		if s != nil {
			m = s(from, member, m)
		}
		if b, ok := m.(*order.Block); ok && b.Author == from.member {
			if c.rounds[b.Round] == nil {
				c.rounds[b.Round] = map[int]*order.Block{}
			}
			c.rounds[b.Round][b.Author] = b
		}
		return m
	}
}

func (c *calm) pay() (*version, bool) {
	v := c.newRequest()
	v.amount = 50_000
	return v, c.payEverything()
}

func (c *calm) report(i int) replica.Report {
	return c.nodes[i].process.replica.Report(c.nodes[i].clock())
}

// refs names the blocks of these authors in a round.
func (c *calm) refs(round uint64, authors ...int) (refs []order.Ref) {
	for _, a := range authors {
		if b := c.rounds[round][a]; b != nil {
			refs = append(refs, b.Ref)
		}
	}
	return refs
}

// seal makes a block that passes every check of a real link.
func (c *calm) seal(author int, round, life uint64, parents []order.Ref, p *treasury.Payload) *order.Block {
	if c.upgrades() {
		return c.sealOld(author, round, life, parents)
	}
	p.Speaks = cmp.Or(p.Speaks, treasury.Version)
	content := &replica.Content{Incarnation: life, Payload: p}
	b := &order.Block{Ref: order.Ref{Round: round, Author: author}, Parents: parents, Attested: receipt.Heads{}.Append(nil), Payload: content.Append(nil)}
	c.parser.Group.Seal(b, c.group.Keys[author].Identity)
	m, err := c.parser.Parse(b.Bytes)
	must(err)
	return m.(*order.Block)
}

func (c *calm) show(b *order.Block, to ...int) {
	for _, i := range to {
		if p := c.nodes[i].process; p != nil {
			p.after(c.net.hop/4, func(now time.Time) { p.replica.Receive(now, b.Author, b) })
		} else if s := c.nodes[i].cutter; s != nil {
			s.after(c.net.hop/4, func(now time.Time) { s.signer.Receive(now, b.Author, b) })
		}
	}
}

func newQuietLiar(n *node) *liar {
	return &liar{node: n, odds: 1, favoured: order.Everyone(7), fakes: map[*byte]bool{}}
}

// padding is a payload of the largest size, in batches that a stranger's key has properly signed.
func (c *calm) padding() *treasury.Payload {
	return &treasury.Payload{Batches: slices.Repeat([]*request.Batch{c.paddedBatch(255 << 10)}, 3)}
}

func TestACalmGroupPaysWithOneSignerPlayedByHand(t *testing.T) {
	c := newCalm(t, 1, 100)
	const played = 6
	c.nodes[played].keptDown = true
	c.nodes[played].kill()
	c.nodes[played].liar = newQuietLiar(c.nodes[played])
	c.pay()
	c.play(time.Second)
	round := c.report(0).Round + 1
	c.show(c.seal(played, round, 1, c.refs(round-1, 0, 1, 2, 3, 4, 5), c.padding()), 0, 1, 2, 3, 4, 5)
	if _, paid := c.pay(); !paid || c.report(0).Latest[played] != round {
		t.Errorf("paid %v (%v):\n%s", paid, c.Err, c.describe())
	}
}

// refound stops a group that has paid nothing, and gives every signer the first state.
func (c *calm) refound() {
	genesis := memstore.New()
	must(replica.Found(genesis.Disk, c.group.Charter, func(each func([]bitcoin.Coin) error) error {
		return each(c.ledger.feed[0].PaidTo(0, 0))
	}, nil))
	for i, n := range c.nodes {
		c.keepDown(i)
		n.disk = genesis.Clone()
	}
	c.check = newChecker()
	clear(c.rounds)
}

func (c *calm) sealEmpty(author int, round uint64, parents []order.Ref) *order.Block {
	return c.seal(author, round, 0, parents, &treasury.Payload{})
}
