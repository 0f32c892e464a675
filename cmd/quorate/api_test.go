package main

import (
	"bytes"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"errors"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"filippo.io/age"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/remote"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
	"quorate/internal/lab/local"
	"quorate/internal/server/api"
	"quorate/internal/server/api/apitest"
)

// readRecipe returns the shell blocks of docs/api.md.
func readRecipe(t *testing.T) (recipe, pin string) {
	for _, tool := range []string{"curl", "openssl", "basenc"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("the recipe needs %s", tool)
		}
	}
	page, err := os.ReadFile("../../docs/api.md")
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(page), -1)
	if len(blocks) != 2 {
		t.Fatalf("%d shell blocks, want the recipe and the pin: %v", len(blocks), err)
	}
	return blocks[0][1], blocks[1][1]
}

func runRecipe(t *testing.T, script string, c *charter.Charter, env ...string) ([]byte, error) {
	shell := exec.Command("sh", "-euc", script)
	shell.Dir = t.TempDir()
	shell.Env = append(append(os.Environ(), env...),
		"no_proxy=*", "TREASURY="+c.Address(), "FINGERPRINT="+fingerprint(c), "AUDIENCE="+c.Audience(), "PAYEE="+devPayee)
	return shell.CombinedOutput()
}

func TestWhatTheRecipeSignsIsPaidOnlyUnderItsCharter(t *testing.T) {
	t.Parallel()
	recipe, _ := readRecipe(t)
	var groups []*apitest.Group
	for _, version := range []int{2, 3} {
		for _, depth := range []uint64{100, 200} {
			groups = append(groups, apitest.New(30, func(c *charter.Charter) { c.PlanVersion, c.Depth = version, depth }))
		}
	}
	key := filepath.Join(t.TempDir(), "requester.pem")
	der, err := x509.MarshalPKCS8PrivateKey(groups[0].Secrets.Requester)
	if err := errors.Join(err, os.WriteFile(key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600)); err != nil {
		t.Fatal(err)
	}
	for i, served := range groups {
		server := httptest.NewServer(api.Handler(func(string) (api.Group, bool) { return served, true }))
		t.Cleanup(server.Close)
		for j, meant := range groups {
			out, err := runRecipe(t, recipe, meant.Charter(), "URL="+server.URL, "KEY="+key)
			want := `"code":"bad_signature"`
			if i == j {
				want = `"status":"confirmed"`
			}
			if submitted, _, _ := bytes.Cut(out, []byte("\n")); err != nil || !bytes.Contains(submitted, []byte(want)) {
				t.Errorf("signed for group %d, and sent to %d: %v\n%s", j, i, err, out)
			}
		}
	}
}

// TestCurlRecipe runs the shell blocks of docs/api.md against a real cluster with TLS.
func TestCurlRecipe(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	recipe, pin := readRecipe(t)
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
	identity, err := age.GenerateX25519Identity()
	must(err)
	key, lock := filepath.Join(dir, "encrypted.pem"), &keys.Lock{File: filepath.Join(dir, "identity.txt")}
	must(os.WriteFile(lock.File, []byte(identity.String()), 0o600))
	plain, err := keys.LoadKey(filepath.Join(dir, directory.RequesterFile), lock)
	must(err)
	must(keys.SaveKey(key, plain, lock))
	run := func(pinned int, passphrase string) ([]byte, error) {
		return runRecipe(t, pin+recipe, group.Charter, "URL="+group.Signers[0].API, "KEY="+key, passphrase,
			"IDENTITY="+hex.EncodeToString(group.Charter.Members[pinned].Identity))
	}
	if out, err := run(1, "QUORATE_PASSPHRASE="+identity.String()); err == nil {
		t.Fatalf("curl accepted another member's key:\n%s", out)
	}
	if out, err := run(0, "QUORATE_PASSPHRASE=another passphrase"); err == nil {
		t.Fatalf("the key opened with a wrong passphrase:\n%s", out)
	}
	out, err := run(0, "QUORATE_PASSPHRASE="+identity.String())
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
