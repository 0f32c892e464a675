package sim

import (
	"maps"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/order"
)

// watch is the ledger's knowledge of the group's addresses.
type watch struct {
	scripts  map[bitcoin.Place][]byte
	ranges   []ledger.Range       // the longest list that a signer has had
	vouched  map[int]int          // by member: for how many of those
	taken    int                  // how many are watched
	wallets  int                  // that those have begun
	open     int                  // and closed
	prepared map[string]order.Set // by wallet: the members whose ledgers have been ready for it
	watched  map[string]bitcoin.Place
	early    []payment                          // to scripts that are not watched
	due      []ledger.Deposit                   // to those that are, and in no entry yet; each has one coin
	places   map[bitcoin.Outpoint]bitcoin.Place // of the coins that don't lie at the charter's address
}

// payment is a confirmed output, and the treasury that made it, if any did.
type payment struct {
	script []byte
	coin   bitcoin.Coin
	payer  *uint32
	hops   ledger.Hops
}

func (c *chain) scriptAt(at bitcoin.Place) []byte {
	if at == (bitcoin.Place{}) {
		return c.script()
	} else if c.scripts == nil {
		c.scripts = map[bitcoin.Place][]byte{}
	}
	if c.scripts[at] == nil {
		c.scripts[at] = c.w.group.Committee.Deriver().Script(at)
	}
	return c.scripts[at]
}

// depositAt has somebody outside pay any address of the group, watched or not.
func (c *chain) depositAt(at bitcoin.Place, coins []bitcoin.Coin) {
	for _, coin := range coins {
		c.receive(payment{script: c.scriptAt(at), coin: coin})
	}
	c.mineSoon()
}

// receiveFrom takes the outputs of a transaction that has confirmed, except its change.
func (c *chain) receiveFrom(t *bitcoin.Template) {
	for i, out := range t.Outputs {
		if bitcoin.IsP2WSH(out.Script) && c.homeOf(t, out) < 0 && !isSweep(t) {
			coin := bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: t.ID(), Index: uint32(i)}, Amount: out.Amount}
			c.receive(payment{out.Script, coin, &t.Treasury, ledger.HopsOf(t.Sequence)})
		}
	}
}

func (c *chain) receive(p payment) {
	at, watched := c.watched[string(p.script)]
	if !watched && !slices.Equal(p.script, c.script()) {
		c.early = append(c.early, p)
		return
	}
	d := ledger.Deposit{Treasury: at.Treasury, Index: at.Index, Hops: p.hops, Coins: []bitcoin.Coin{p.coin}}
	if p.payer != nil && *p.payer == at.Treasury {
		d.From = ledger.Itself
	}
	c.due = append(c.due, d)
}

// vouch carries a signer's new ranges to the ledger. Liars send none.
func (c *chain) vouch(p *process) {
	plan := p.replica.Treasury()
	if plan == nil || p.liar != nil {
		return
	}
	fresh, _ := plan.Ranges(p.rangesSent) // the signer meets a disk's error itself
	before := p.rangesSent
	for _, r := range fresh {
		if r.Wallet != "" {
			if p.walletsSent == p.replica.Committee().Wallet().Number() { // its era has yet to be certified
				break
			}
			p.walletsSent++
		}
		if r.Closes > p.replica.Committee().Open() {
			break
		} else if r.Closes > 0 {
			p.closuresSent++
		}
		if p.rangesSent++; p.rangesSent > len(c.ranges) {
			c.ranges = append(c.ranges, r)
		} else if r != c.ranges[p.rangesSent-1] && !c.w.check.restored {
			c.w.fail("ledger: member %d has the range %+v, where another has %+v", p.member, r, c.ranges[p.rangesSent-1])
		}
	}
	if count := p.rangesSent; count > before {
		c.w.after(c.delay(), func() { c.widen(p.member, count) })
	}
}

// widen counts a member's word, and watches the ranges that enough have given theirs for.
func (c *chain) widen(member, count int) {
	c.vouched[member] = max(c.vouched[member], count)
	counts, enough := slices.Sorted(maps.Values(c.vouched)), c.w.group.Charter.Size()-c.w.threshold+1
	for ; len(counts) >= enough && c.taken < counts[len(counts)-enough]; c.taken++ {
		if r := c.ranges[c.taken]; r.Wallet != "" {
			c.beginWallet(r.Wallet)
		} else if r.Closes > 0 {
			c.closeBelow(r.Closes)
		} else {
			for wallet := range c.wallets + 1 {
				c.watchRange(r, wallet)
			}
		}
	}
	early := c.early
	c.early = nil
	for _, p := range early {
		c.receive(p)
	}
	c.mineSoon()
}

func (c *chain) watchRange(r ledger.Range, wallet int) {
	if zero := (bitcoin.Place{Index: bitcoin.ChildZero}).In(wallet); r.Treasury == 0 && r.Addresses > 0 {
		c.watched[string(c.scriptAt(zero))] = zero
	}
	for index := range r.Addresses + 1 {
		at := bitcoin.Place{Treasury: r.Treasury, Index: index}.In(wallet)
		c.watched[string(c.scriptAt(at))] = at
	}
}

// beginWallet watches all earlier ranges in the next wallet too. One of a wallet stands for treasury 0's home.
func (c *chain) beginWallet(witness string) {
	c.wallets++
	if !slices.Equal(bitcoin.P2WSH([]byte(witness)), c.scriptAt(bitcoin.Place{}.In(c.wallets))) {
		c.w.fail("ledger: the signers have it watch another wallet %d than their committee's", c.wallets)
	}
	for _, r := range c.ranges[:c.taken+1] {
		c.watchRange(r, c.wallets)
	}
}

// settled reports whether the feed has all that was paid to the addresses that a signer knows.
func (c *chain) settled(p *process) bool { return p.rangesSent <= c.taken && len(c.due) == 0 }
