package main

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/remote"
	"quorate/internal/identity/directory"
	"quorate/internal/lab/local"
)

// TestCurlRecipe runs the shell blocks of docs/api.md against a real cluster with TLS.
func TestCurlRecipe(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, tool := range []string{"curl", "openssl", "basenc"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("the recipe needs %s", tool)
		}
	}
	page, err := os.ReadFile("../../docs/api.md")
	must(err)
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(page), -1)
	if len(blocks) != 2 {
		t.Fatalf("%d shell blocks, want the recipe and the pin", len(blocks))
	}

	program, err := exec.LookPath("quorate") // TestMain puts it on the path
	must(err)
	const funds = 1_000_000
	dir := filepath.Join(t.TempDir(), "cluster")
	cluster, err := local.Start(t.Context(), dir, local.Options{Binary: program, TLS: true,
		Fund: func(_ int, ledger *remote.Client, script []byte) error {
			return ledger.Mint(t.Context(), script, "funds", []bitcoin.Amount{funds})
		}})
	must(err)
	defer func() { must(cluster.Stop()) }()

	group := cluster.Directory().Treasuries[0]
	run := func(pinned int) ([]byte, error) {
		shell := exec.Command("sh", "-euc", blocks[1][1]+blocks[0][1])
		shell.Dir = t.TempDir()
		shell.Env = append(os.Environ(), "no_proxy=*", "URL="+group.Signers[0].API, "TREASURY="+group.Charter.Address(),
			"KEY="+filepath.Join(dir, directory.RequesterFile), "PAYEE="+devPayee,
			"IDENTITY="+hex.EncodeToString(group.Charter.Members[pinned].Identity))
		return shell.CombinedOutput()
	}
	if out, err := run(1); err == nil {
		t.Fatalf("curl accepted another member's key:\n%s", out)
	}
	out, err := run(0)
	var paid, read struct{ Results []client.Result }
	var balance client.Balance
	answers := json.NewDecoder(bytes.NewReader(out))
	if err != nil || answers.Decode(&paid) != nil || answers.Decode(&read) != nil || answers.Decode(&balance) != nil ||
		len(paid.Results) != 1 || len(read.Results) != 1 {
		t.Fatalf("%v:\n%s", err, out)
	}
	if r := paid.Results[0]; r.Status != client.Confirmed || r.TxID == "" || r != read.Results[0] || balance.Balance == 0 || balance.Balance > funds-r.Amount {
		t.Fatalf("got:\n%s", out)
	}
}
