// Package floods runs real signers, with real disks, links and APIs, on loopback in this process,
// beside one member that the test plays.
package floods

import (
	"sync/atomic"
	"testing"

	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/server/peer"
	"quorate/internal/server/signer/signertest"
)

const size, liar = signertest.Size, 6

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// group has six honest signers, and the links of the seventh member.
type besieged struct {
	*signertest.Group
	links  *peer.Group
	parser *replica.Parser

	round atomic.Uint64 // of the latest block that the liar was sent
	asked atomic.Int64  // how many blocks it was asked for
}

func (g *besieged) Connected(int) {}

func (g *besieged) Receive(_ int, _ peer.Lane, data []byte) {
	switch m := must(g.parser.Decode(data)).(type) {
	case *order.Block:
		g.round.Store(m.Round)
	case group.Fetch:
		g.asked.Add(int64(len(m)))
	}
}

func start(t *testing.T) *besieged {
	g := &besieged{Group: signertest.Start(t, liar)}
	g.parser = replica.NewParser(g.Committee)
	g.links = must(g.Networks[liar].Join(g.Committee, g.Keys[liar].Identity, g.Endpoints(liar), g))
	return g
}
