package chain

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/chain/btc"
	"quorate/internal/chain/btc/index"
	"quorate/internal/chain/btc/rpc"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
)

// ForCommand returns a group's ledger on the back end that its charter names. Only Bitcoin needs the caller's
// own node, and its index is then kept in the user's cache folder, for the next command. It watches the wallets of t's committee.
func ForCommand(t *directory.Treasury, own rpc.Endpoint) (ledger.Node, error) {
	if !t.Charter.OnBitcoin() {
		return Open(t.Ledger), nil
	}
	return btc.Open(commandConfig(t.Committee(), own, ""))
}

// commandConfig keeps a command's index in the user's cache, if there is one. Each suffix has its own index.
func commandConfig(members *charter.Committee, own rpc.Endpoint, suffix string) btc.Config {
	cfg := btc.Config{Charter: members.Charter, Wallets: ledger.LaterWallets(members.Wallet()), Closures: members.Closures(), Endpoint: own}
	if cache := cacheDir(); cache != "" {
		cfg.Dir = filepath.Join(cache, indexName(members.Charter)+suffix)
	}
	return cfg
}

func cacheDir() string {
	cache, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return filepath.Join(cache, "quorate")
}

// ForSigner returns a signer's ledger on Bitcoin. The index goes in the host's data folder, under a name that no treasury can have.
func ForSigner(c *charter.Charter, own rpc.Endpoint, pool *rpc.Pool, data string) (ledger.Node, error) {
	return btc.Open(btc.Config{Charter: c, Endpoint: own, Pool: pool, Dir: filepath.Join(data, "."+indexName(c)), Paced: true})
}

// Unconfirmed lists a group's spends that are on their way. Only a node on Bitcoin can.
func Unconfirmed(ctx context.Context, node ledger.Node) ([]ledger.Transaction, error) {
	if n, ok := node.(*btc.Node); ok {
		return n.Unconfirmed(ctx)
	}
	return nil, errors.ErrUnsupported
}

// OtherIndexes returns the folders, among a host's data and in the user's cache, in which another charter's index watches c's address.
func OtherIndexes(c *charter.Charter, data string) (dirs []string) {
	for _, parent := range []string{data, cacheDir()} {
		entries, _ := os.ReadDir(parent) // either may be absent
		for _, entry := range entries {
			dir, name := filepath.Join(parent, entry.Name()), strings.TrimPrefix(entry.Name(), ".")
			if strings.HasPrefix(name, indexPrefix) && !strings.HasPrefix(name, indexName(c)) && index.Has(vfs.Default, dir, c.Wallet().Script()) {
				dirs = append(dirs, dir)
			}
		}
	}
	return dirs
}

const indexPrefix = "bitcoin-"

func indexName(c *charter.Charter) string {
	fingerprint := c.Fingerprint()
	return fmt.Sprintf("%s%x", indexPrefix, fingerprint[:16])
}
