package signer

import (
	"bytes"
	"sync"
	"weak"

	"quorate/internal/core/order"
	"quorate/internal/core/replica"
)

const keptCopies = 32 // about four rounds' blocks

// copies remembers the last few blocks that have passed their checks. While links stall, a block comes by several
// ways, and checking its batches' signatures again would cost far more than carrying it.
type copies struct {
	mu     sync.Mutex
	parser *replica.Parser                       // that checked them
	blocks [keptCopies]weak.Pointer[order.Block] // so that they take no memory of their own
	next   int
}

// parse is [replica.Parser.Parse], but the same bytes give the same block.
func (c *copies) parse(p *replica.Parser, data []byte) (replica.Message, error) {
	if !order.IsBlock(data) {
		return p.Parse(data)
	}
	if b := c.find(p, data); b != nil {
		return b, nil
	}
	m, err := p.Parse(data)
	if b, ok := m.(*order.Block); ok && err == nil {
		c.keep(p, b)
	}
	return m, err
}

func (c *copies) find(p *replica.Parser, data []byte) *order.Block {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, kept := range c.blocks {
		if b := kept.Value(); c.parser == p && b != nil && bytes.Equal(b.Bytes, data) {
			return b
		}
	}
	return nil
}

func (c *copies) keep(p *replica.Parser, b *order.Block) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.parser != p {
		c.parser, c.blocks = p, [keptCopies]weak.Pointer[order.Block]{}
	}
	c.blocks[c.next], c.next = weak.Make(b), (c.next+1)%keptCopies
}
