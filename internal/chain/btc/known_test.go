package btc_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc/index"
	"quorate/internal/chain/btc/rpc"
	"quorate/internal/lab/knownbug"
)

// btcd's dust limit rises with its floor. The group would sign outputs that such a node never takes.
func TestACheckNamesANodeWhoseDustLimitIsRaised(t *testing.T) {
	knownbug.Expect(t, "no finding speaks of dust")
	found := newSigner(t).check(func(f *fake) { f.likeBtcd, f.minFee = true, 5 })
	require.Contains(t, fmt.Sprint(found), "dust", "no finding speaks of dust")
}

// JSON-RPC lets a server answer a batch in any order.
func TestABatchMayBeAnsweredInAnotherOrder(t *testing.T) {
	knownbug.Expect(t, "the answers are out of order")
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
	knownbug.Expect(t, `18 groups keep \d+ connections open`)
	const groups, coreServes = 18, 16
	first := newSigner(t)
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

// betweenListings reopens the signer behind a front. What it returns runs a function while the answer to a listing of
// the mempool is on its way, so the next listing is the first that can show the effect.
func (s *signer) betweenListings() func(func()) {
	gates := make(chan chan struct{}, 1)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		answer := httptest.NewRecorder()
		s.node.ServeHTTP(answer, r)
		if bytes.Contains(body, []byte("getrawmempool")) && len(gates) > 0 {
			gate := <-gates
			gate <- struct{}{}
			<-gate
		}
		_, _ = answer.Body.WriteTo(w) // the client may have gone
	}))
	s.Cleanup(front.Close)
	s.Close()
	s.cfg.Endpoint.URL = front.URL
	s.open()
	return func(do func()) {
		gate := make(chan struct{})
		defer close(gate)
		gates <- gate
		<-gate
		do()
	}
}

func (f *fake) awaitCalls(method string, total int) {
	for f.count(method) < total {
		time.Sleep(time.Millisecond)
	}
}

func TestAChildWhoseParentIsUnreadIsListedAsNoDeposit(t *testing.T) {
	knownbug.Expect(t, "the child's change is listed")
	s := newSigner(t)
	between := s.betweenListings()
	must(t, s.follow(scanned(10)))
	require.Empty(t, s.onItsWay())

	parent, listings := s.spendOf(s.deposit), 0
	between(func() {
		s.node.change(func() {
			s.node.mempool, s.node.hung = []*wire.MsgTx{parent}, map[string]bool{"getrawtransaction": true}
		})
		_, err := s.Submit(t.Context(), [][]byte{index.Serialize(s.spendOf(parent))})
		require.NoError(t, err)
		listings = s.node.count("getrawmempool")
	})
	s.node.awaitCalls("getrawmempool", listings+1)
	s.node.awaitCalls("getblockchaininfo", s.node.count("getblockchaininfo")+1) // which begins the next poll
	node, err := s.Unburied()
	require.NoError(t, err)
	require.Empty(t, node.Arrivals, "the child's change is listed")
}
