package stored

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/remote"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/local"
)

var release = flag.String("release", "", "write testdata/RELEASE.zip")

// TestWriteArchive leaves a request in each lasting status, and payouts paused with one approval
// to resume them. One signer is killed and two stop cleanly, so both kinds of folder are kept.
func TestWriteArchive(t *testing.T) {
	if *release == "" {
		t.Skip("it runs only with -release")
	}
	dir := t.TempDir()
	fund := func(_ int, node *remote.Client, script []byte) error {
		_, err := node.Fund(t.Context(), script, slices.Values(slices.Repeat([]bitcoin.Amount{1_000_000}, 20)))
		return err
	}
	g := start(t, dir, local.Options{Size: signers, Threshold: 2, ShareUpTo: 2, ShareWait: time.Second, Fund: fund})
	g.reach(client.Confirmed, 10_000)
	g.reach(client.Refused, 1_000_000_000)
	g.stop()

	g = start(t, dir, local.Options{LedgerDelay: never})
	g.reach(client.Submitted, 20_000)
	g.reach(client.Received, 30_000) // it waits for another to share its transaction, and then for the resume
	g.approve(charter.Change{Action: charter.Pause}, 0, 1)
	g.approve(charter.Change{Action: charter.Resume, Version: 1}, 0)
	text, err := json.MarshalIndent(g.ask(0), "", "  ")
	must(t, err)
	must(t, g.Signer(0).Kill())
	g.stop()
	for _, p := range slices.Concat(g.Signers(), g.Ledgers()) {
		must(t, os.Remove(p.LogFile()))
	}

	must(t, os.WriteFile(filepath.Join(dir, answersFile), text, 0o600))
	must(t, os.WriteFile(filepath.Join(dir, passphrase), []byte("only for this test\n"), 0o600))
	run(t, "keygen", "signer", "--name", "operator", "--dir", filepath.Join(dir, "operator"), "--passphrase-file", filepath.Join(dir, passphrase))

	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	must(t, archive.AddFS(os.DirFS(dir)))
	must(t, archive.Close())
	must(t, os.WriteFile(filepath.Join("testdata", *release+".zip"), packed.Bytes(), 0o644))
}

// reach brings a new request to a status, which is also its id.
func (g *group) reach(status client.Status, amount int64) {
	payee := bitcoin.FormatAddress(bitcoin.Regtest, append([]byte{0, 20}, make([]byte, 20)...))
	r, err := g.client.Withdraw(g.ctx, client.Withdrawal{ID: status.String(), Address: payee, Amount: amount}, min(status, client.Confirmed))
	if r.Status != status {
		g.t.Fatalf("got %+v, not %v: %v", r, status, err)
	}
}
