package btc_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"quorate/internal/chain/btc/index"
)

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
