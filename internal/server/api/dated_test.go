package api

import (
	"context"
	"testing"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/server/api/wire"
)

// hurried is a signer whose first read sees a request that the order has yet to date.
type hurried struct {
	Group
	settle func()
}

func (g hurried) View(ctx context.Context, read func(*treasury.Treasury) error) error {
	g.settle()
	return g.Group.View(ctx, read)
}

func TestAListWaitsForItsRequestsTimes(t *testing.T) {
	h := start(t)
	b, err := request.ParseFor(0, h.Charter().Network, [32]byte(shop[32:]), [64]byte{}, []byte(pay("a", 1000)))
	h.must(err)
	h.OrderOnly(b)
	h.served = hurried{h.Group, func() { h.Deposit(0, 0) }}
	if r := ok[wire.Page](h, h.read(shop, "withdrawals", "")).Results[0]; r.ReceivedAt.IsZero() {
		t.Errorf("it lists %+v", r)
	}
}
