package bitcoin

import (
	"io"
	"net"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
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

func TestANodeThatTrailsItsPeersCountsAsSyncing(t *testing.T) {
	w := start(t)
	node := w.chain.Nodes[2]
	w.must(w.chain.Isolate(w.ctx, node))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	w.must(err)
	defer func() { _ = listener.Close() }()
	go announce(listener, int32(w.tip().Height)+30)
	w.must(node.Call(w.ctx, nil, "node", "connect", listener.Addr().String(), "temp"))
	w.awaitStall(6, "still syncing")
}
