// Command instant stands in for a group that confirms every request at once and pays none, behind
// the real API over TLS. It shows what the benchmark's load side costs at rates that no group
// reaches. The audit of such a run fails, as it must. See journal/benchmark.md.
//
//	go run ./experiments/instant DIR &
//	quorate bench --dir DIR --rate 80000 --duration 160s
package main

import (
	"context"
	"crypto/tls"
	"errors"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"

	"quorate/internal/chain/node"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
	"quorate/internal/identity/tlsid"
	"quorate/internal/server/api"
	"quorate/internal/server/api/apitest"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	dir, g := os.Args[1], apitest.NewInstant()
	ledger := must(node.Open(node.Config{Dir: filepath.Join(dir, "ledger")}))
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t := &directory.Treasury{
		Name: "instant", Charter: g.Charter(), CharterFile: "charter.toml",
		Ledger: directory.Endpoint{Address: listener.Addr().String()},
	}
	handler := api.Handler(func(string) (api.Group, bool) { return g, true })
	for _, k := range g.Secrets.Keys {
		l := must(tls.Listen("tcp", "127.0.0.1:0", tlsid.Server(k.Identity)))
		t.Signers = append(t.Signers, directory.Signer{Peer: l.Addr().String(), API: "https://" + l.Addr().String()})
		go func() { log.Fatal(http.Serve(l, handler)) }()
	}
	must(0, errors.Join(
		t.Charter.Save(filepath.Join(dir, t.CharterFile)),
		keys.SaveKey(filepath.Join(dir, directory.RequesterFile), g.Secrets.Requester, keys.Plain()),
		(&directory.Directory{Treasuries: []*directory.Treasury{t}}).Save(filepath.Join(dir, directory.FileName)),
	))
	log.Fatal(ledger.Serve(context.Background(), listener))
}
