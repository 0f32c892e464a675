package signer

import (
	"bytes"
	"testing"

	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/replica"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter/chartertest"
)

func TestOnlyAnExactCopyOfABlockGoesUnchecked(t *testing.T) {
	g := chartertest.New(5, 7)
	parser := replica.NewParser(g.Committee)
	content := &replica.Content{Payload: &treasury.Payload{Speaks: treasury.Version}}
	b := &order.Block{Ref: order.Ref{Round: 1}, Attested: receipt.Heads{}.Append(nil), Payload: content.Append(nil)}
	parser.Group.Seal(b, g.Keys[0].Identity)

	var c copies
	first, err := c.parse(parser, b.Bytes)
	if err != nil {
		t.Fatal(err)
	}
	if again, err := c.parse(parser, bytes.Clone(b.Bytes)); again != first || err != nil {
		t.Errorf("a copy was parsed again (%v)", err)
	}
	forged := bytes.Clone(b.Bytes)
	forged[len(forged)-40] ^= 1
	for range 2 {
		if _, err := c.parse(parser, forged); err == nil {
			t.Error("a block with a bad signature passed")
		}
	}
	if other, _ := c.parse(replica.NewParser(g.Committee), b.Bytes); other == first {
		t.Error("one parser's check counted for another")
	}
}
