package rpc_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"

	"quorate/internal/chain/btc/rpc"
)

// btcd has no header for a block that a reorganisation has replaced.
func TestTheTipIsReplacedWhileItIsRead(t *testing.T) {
	stale, best := chainhash.Hash{1}, chainhash.Hash{2}
	for _, reorganises := range []bool{true, false} {
		var replaced atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var calls [1]struct {
				Method string
				Params []any
			}
			if err := json.NewDecoder(r.Body).Decode(&calls); err != nil {
				t.Error(err)
			}
			switch call := calls[0]; {
			case call.Method == "getbestblockhash" && replaced.Load():
				fmt.Fprintf(w, `[{"id":0,"result":"%s"}]`, best)
			case call.Method == "getbestblockhash":
				fmt.Fprintf(w, `[{"id":0,"result":"%s"}]`, stale)
			case call.Params[0] == best.String():
				fmt.Fprintf(w, `[{"id":0,"result":{"hash":"%s","height":8}}]`, best)
			default:
				replaced.Store(reorganises)
				fmt.Fprint(w, `[{"id":0,"error":{"code":-32603,"message":"the block is not in the main chain"}}]`)
			}
		}))
		t.Cleanup(server.Close)
		cookie := filepath.Join(t.TempDir(), "cookie")
		if err := os.WriteFile(cookie, []byte("a:b"), 0o600); err != nil {
			t.Fatal(err)
		}
		client, err := rpc.New(rpc.Endpoint{URL: server.URL, CookieFile: cookie})
		if err != nil {
			t.Fatal(err)
		}
		tip, err := client.Tip(t.Context(), rpc.Block{})
		if reorganises && (err != nil || tip != rpc.Block{Height: 8, Hash: best}) {
			t.Errorf("after a reorganisation the tip is %v, with the error %v", tip, err)
		}
		if !reorganises && err == nil {
			t.Errorf("a node that refuses the header of its own tip gives %v", tip)
		}
	}
}
