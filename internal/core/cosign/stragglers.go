package cosign

import (
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/order"
)

// Where each signer has its own node, a transaction can be at some nodes and never reach the rest. Their signers
// have finished with it, and those that are left may be fewer than the threshold. But these repeat their shares at
// each timeout. So a signer that has finished answers every second share of a peer with its own.
//
// A first share may merely be late, or itself an answer. Answering only the second ends every exchange between two
// that have finished, and gets a liar back half of what it sends. Each template is signed once for all.

// stragglers is what the signer owes peers that still collect. The zero value is ready for use.
type stragglers struct {
	sought    map[uint64]*sought // by template; each is in flight, and on the ledger here
	unsigned  []uint64           // those that a peer waits for
	resigning *Job               // only one at a time, so that new payments keep the workers
}

type sought struct {
	template *bitcoin.Template
	own      Signatures
	heard    order.Set // who has sent one share since its last answer
	waiting  order.Set // for own
}

// answer takes a peer's share of a template that this signer has finished with.
func (c *Cosigner) answer(peer int, share Share) {
	template, inFlight := c.InFlight(share.Number)
	if !inFlight || share.Number >= c.committed || len(share.Signatures) != len(template.Inputs) {
		return
	}
	if holders := c.roster.holdersOf(template); !holders.Has(c.Self) || !holders.Has(peer) {
		return
	}
	s := c.sought[share.Number]
	if s == nil {
		if s = (&sought{template: template}); c.sought == nil {
			c.sought = map[uint64]*sought{}
		}
		c.sought[share.Number] = s
	}
	if !s.heard.Has(peer) {
		s.heard = s.heard.With(peer)
		return
	}
	if s.heard = s.heard.Without(peer); s.own != nil {
		c.send(peer, Share{share.Number, s.own}, 1)
		return
	}
	if s.waiting == 0 {
		c.unsigned = append(c.unsigned, share.Number)
	}
	s.waiting = s.waiting.With(peer)
}

func (c *Cosigner) startResigning() {
	if c.resigning != nil || len(c.unsigned) == 0 {
		return
	}
	job := new(Job)
	for ; len(c.unsigned) > 0 && job.inputs < mostJob; c.unsigned = c.unsigned[1:] {
		if s := c.sought[c.unsigned[0]]; s != nil {
			job.add(Item{Number: c.unsigned[0], Template: s.template})
		}
	}
	if job.inputs > 0 {
		c.resigning, c.out.Sign = job, append(c.out.Sign, job)
	}
}

func (c *Cosigner) resigned(signatures []Signatures) {
	c.Signatures += uint64(c.resigning.inputs)
	for i, item := range c.resigning.Items {
		if s := c.sought[item.Number]; s != nil && signatures[i] == nil { // a key is not loaded
			delete(c.sought, item.Number)
		} else if s != nil {
			for peer := range s.waiting.All() {
				c.send(peer, Share{item.Number, signatures[i]}, len(signatures))
			}
			s.own, s.waiting = signatures[i], 0
		}
	}
	c.resigning = nil
}
