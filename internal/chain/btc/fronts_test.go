package btc_test

import (
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc/rpc"
)

// JSON-RPC lets a server answer a batch in any order.
func TestABatchMayBeAnsweredInAnotherOrder(t *testing.T) {
	node := newFake(t)
	node.mempool = []*wire.MsgTx{{TxIn: []*wire.TxIn{{}}, LockTime: 1}, {TxIn: []*wire.TxIn{{}}, LockTime: 2}}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var answers []json.RawMessage
		inOrder := httptest.NewRecorder()
		node.ServeHTTP(inOrder, r)
		if err := json.Unmarshal(inOrder.Body.Bytes(), &answers); err != nil {
			t.Error(err)
		}
		slices.Reverse(answers)
		_ = json.NewEncoder(w).Encode(answers) // the client may have gone
	}))
	defer proxy.Close()
	client, err := rpc.New(rpc.Endpoint{URL: proxy.URL, CookieFile: node.endpoint.CookieFile})
	require.NoError(t, err)
	defer client.Close()

	txs, err := client.Transactions(t.Context(), []bitcoin.TxID{bitcoin.TxID(node.mempool[0].TxHash()), bitcoin.TxID(node.mempool[1].TxHash())})
	require.NoError(t, err)
	require.Equal(t, []uint32{1, 2}, []uint32{txs[0].LockTime, txs[1].LockTime})
}

func TestManyGroupsShareTheirConnectionsToANode(t *testing.T) {
	const groups, coreServes = 18, 16
	first := newSigner(t)
	first.cfg.Pool = new(rpc.Pool)
	var open atomic.Int32
	server := httptest.NewUnstartedServer(first.node)
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		open.Add(map[http.ConnState]int32{http.StateNew: 1, http.StateClosed: -1}[state])
	}
	server.Start()
	t.Cleanup(server.Close)
	for range groups {
		s := &signer{T: t, node: first.node, cfg: first.cfg}
		s.cfg.Endpoint.URL, s.cfg.Dir = server.URL, t.TempDir()
		s.open()
		must(t, s.follow(current))
	}
	require.LessOrEqual(t, int(open.Load()), coreServes, "%d groups keep %d connections open", groups, open.Load())
}
