package bitcoin

import (
	"fmt"
	"io"
	"net"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/lab/regtest"
)

// announce greets one node as a peer whose chain has a height, and sends it no block.
func announce(listener net.Listener, height int32) {
	conn, err := listener.Accept()
	if err != nil {
		return
	}
	defer func() { _ = conn.Close() }()
	version := wire.NewMsgVersion(new(wire.NetAddress), new(wire.NetAddress), 1, height)
	version.Services = wire.SFNodeNetwork | wire.SFNodeWitness
	for _, message := range []wire.Message{version, wire.NewMsgVerAck()} {
		_ = wire.WriteMessage(conn, message, wire.ProtocolVersion, wire.TestNet) // or the test's wait fails
	}
	_, _ = io.Copy(io.Discard, conn) // until the node stops
}

func TestANodeThatTrailsItsPeersCountsTheirBlocksAsMissing(t *testing.T) {
	w := start(t)
	node := w.chain.Nodes[2]
	w.must(w.chain.Isolate(w.ctx, node))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	w.must(err)
	defer func() { _ = listener.Close() }()
	go announce(listener, int32(w.tip().Height)+30)
	w.must(node.Call(w.ctx, nil, "node", "connect", listener.Addr().String(), "temp"))
	w.must(regtest.Await(w.ctx, func() error { return w.lacks(node, 30) }))
}

func (w *world) lacks(node *regtest.Node, blocks int64) error {
	info, err := node.Info(w.ctx)
	if err == nil && info.Missing != blocks {
		err = fmt.Errorf("the node lacks %d blocks, not %d", info.Missing, blocks)
	}
	return err
}

func TestAChainThatGotShorterLacksNothing(t *testing.T) {
	w := start(t)
	w.mine(1)
	node := w.chain.Nodes[2]
	w.must(node.Call(w.ctx, nil, "invalidateblock", w.tip().Hash.String()))
	w.must(w.lacks(node, 0))
}
