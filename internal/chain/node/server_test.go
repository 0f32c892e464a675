package node

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"net"
	"strings"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/chain/remote"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/tlsid"
)

func identity(seed byte) (ed25519.PrivateKey, ed25519.PublicKey) {
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
	return key, key.Public().(ed25519.PublicKey)
}

// exposed is a loopback listener that tells the node it listens on every interface.
type exposed struct{ net.Listener }

func (exposed) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero} }

func runExposed(t *testing.T, c Config) *running {
	n, err := start(c, memstore.New().State)
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	return serveOn(t, n, exposed{listener}, listener.Addr().String())
}

func TestBeyondLoopback(t *testing.T) {
	if err := <-runExposed(t, Config{}).served; err == nil || !strings.Contains(err.Error(), "needs a key") {
		t.Errorf("serving without TLS: %v", err)
	}
	ownKey, ownPin := identity(1)
	otherKey, otherPin := identity(2)
	faucetKey, faucetPin := identity(3)
	strangerKey, strangerPin := identity(4)
	a, b := runExposed(t, Config{Key: ownKey, FaucetKeys: []ed25519.PublicKey{faucetPin}}), runExposed(t, Config{Key: otherKey})
	trs := []*treasury{newTreasury(t, 1), newTreasury(t, 2)}
	d := place(t, trs, a.addr, b.addr)
	d.Treasuries[0].Ledger.Key, d.Treasuries[1].Ledger.Key = ownPin, otherPin
	must(t, errors.Join(a.UseDirectory(d, a.addr), b.UseDirectory(d, b.addr)))

	script, amounts := trs[0].Script(), []bitcoin.Amount{testCoin}
	for name, key := range map[string]ed25519.PrivateKey{"nobody": nil, "stranger": strangerKey, "own": ownKey, "faucet": faucetKey} {
		client := a.client.WithCredential(key)
		err := client.Mint(t.Context(), script, name, amounts)
		client.Close()
		if allowed := name == "own" || name == "faucet"; allowed != (err == nil) || !allowed && !strings.Contains(err.Error(), "403") {
			t.Errorf("minting as %s: %v", name, err)
		}
	}
	if _, err := remote.New(a.addr, strangerPin).Totals(t.Context(), script); !errors.Is(err, tlsid.ErrWrongKey) {
		t.Errorf("with the wrong pin: %v", err)
	}

	// Spending needs no credential, and one node's key opens the other's door.
	a.expect(t, trs[0], ledger.Accepted, trs[0].sign(trs[0].pay(trs[1].Script(), 5000, ledger.Minted(script, "own", amounts)[0])))
	if sent, received := a.settle(t, trs[0]), b.settle(t, trs[1]); sent.Minted != 2*testCoin || received.Received != 5000 {
		t.Errorf("sent %+v, received %+v", sent, received)
	}
}
