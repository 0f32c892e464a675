package host_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/remote"
	"quorate/internal/identity/directory"
	"quorate/internal/lab/local"
	"quorate/internal/lab/testbin"
)

var binary string

func TestMain(m *testing.M) { testbin.Main(m, &binary) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// cluster is real processes: 3-of-4 groups, and their ledger.
type cluster struct {
	*local.Cluster
	t   *testing.T
	ctx context.Context // only turns a hang into a failure
	dir string
}

func start(t *testing.T, o local.Options) *cluster {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	o.Size, o.Threshold = 4, 3
	o.Fund = func(_ int, node *remote.Client, script []byte) error {
		_, err := node.Fund(ctx, script, slices.Values(slices.Repeat([]bitcoin.Amount{1_000_000}, 10)))
		return err
	}
	dir := t.TempDir()
	c, err := local.Start(ctx, dir, o)
	must(t, err)
	t.Cleanup(func() { must(t, c.Stop()) })
	return &cluster{c, t, ctx, dir}
}

// connect returns a client that has no connection yet.
func (c *cluster) connect(treasury string) *client.Client {
	cl, err := client.Open(filepath.Join(c.dir, directory.FileName), treasury, c.Requester())
	must(c.t, err)
	c.t.Cleanup(cl.Close)
	return cl
}

func (c *cluster) pay(treasury, id string) {
	c.t.Helper()
	payee := bitcoin.FormatAddress(bitcoin.Regtest, append([]byte{0, 20}, make([]byte, 20)...))
	_, err := c.connect(treasury).Withdraw(c.ctx, client.Withdrawal{ID: id, Address: payee, Amount: 10_000}, client.Confirmed)
	must(c.t, err)
}

func (c *cluster) eventually(what string, holds func() bool) {
	c.t.Helper()
	for ; !holds(); time.Sleep(10 * time.Millisecond) {
		if c.ctx.Err() != nil {
			c.t.Fatalf("still waiting until %s", what)
		}
	}
}

func logged(p *local.Process, text string) int {
	log, _ := os.ReadFile(p.LogFile())
	return strings.Count(string(log), text)
}
