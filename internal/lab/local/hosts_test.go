package local

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/remote"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/identity/keys"
	"quorate/internal/identity/tlsid"
	"quorate/internal/ops/fleet"
)

// These tests start each host by itself, as operators do, and use only this
// package's ports and processes.

func onLoopback(t *testing.T, hosts ...fleet.Host) []fleet.Host {
	for i := range hosts {
		port, claim, err := claimPorts(0)
		must(t, err)
		t.Cleanup(func() { must(t, claim.Close()) })
		hosts[i].Address, hosts[i].Port, hosts[i].Cores = loopback, port, 1
	}
	return hosts
}

func signerHost(name, operator string) fleet.Host {
	return fleet.Host{Name: name, Role: fleet.Signer, Operator: operator}
}

// startHosts runs "fleet start" for every host, in the plan's order.
func startHosts(t *testing.T, dir string, plan *fleet.Plan, requester ed25519.PrivateKey) *Cluster {
	for _, h := range plan.Hosts {
		data := t.TempDir()
		p := &Process{name: h.Name, logFile: filepath.Join(t.TempDir(), "log")}
		p.argv = []string{binary, "fleet", "start", "--dir", dir, "--host", h.Name, "--data", data, "--found"}
		must(t, p.Restart())
		t.Cleanup(func() {
			if err := p.stop(); err != nil || !p.current().cmd.ProcessState.Success() || t.Failed() {
				t.Error(err, p.Err())
			}
		})
	}
	return &Cluster{dir: dir, requester: requester}
}

func TestSignersWaitForALedgerThatStartsLast(t *testing.T) {
	t.Parallel()
	dir, plan := t.TempDir(), &fleet.Plan{Test: true, TLS: true}
	hosts := onLoopback(t, signerHost("a", "a"), signerHost("b", "b"), fleet.Host{Name: "l", Role: fleet.Ledger})
	must(t, plan.Update(hosts, []fleet.Treasury{{Name: "t", Coins: 20_000, Threshold: 2, Size: 2}}, fleet.DefaultBusy))
	must(t, plan.Write(dir, nil))
	requester, err := fleet.Requester(dir)
	must(t, err)
	pay(t, startHosts(t, dir, plan, requester), "t", "first", stranger)
}

// The first operator uses one identity on two hosts. The second uses two on
// one host, whose API also has a certificate of its own.
func TestOperatorsRunExistingChartersWithEncryptedKeys(t *testing.T) {
	secret, err := age.GenerateX25519Identity()
	must(t, err)
	t.Setenv(keys.PassphraseVariable, secret.String())
	dir, g := t.TempDir(), chartertest.New(2, 2)
	a, b := g.Charter.Members[0].Name, g.Charter.Members[1].Name
	other, err := keys.NewSigner()
	must(t, err)
	second := chartertest.New(2, 2, func(c *charter.Charter) { c.Members[1] = other.Member(b) })

	plan := &fleet.Plan{TLS: true, Hosts: onLoopback(t, fleet.Host{Name: "l", Role: fleet.Ledger}, signerHost("a0", a), signerHost("a1", a), signerHost("b", b))}
	charters := []*charter.Charter{g.Charter, second.Charter}
	for i, c := range charters {
		path := filepath.Join(t.TempDir(), "charter.toml")
		must(t, c.Save(path))
		plan.Treasuries = append(plan.Treasuries, fleet.Treasury{Name: fmt.Sprint("t", i), Charter: path, Size: 2, Signers: []string{fmt.Sprint("a", i), "b"}, Ledger: "l"})
	}
	must(t, plan.Write(dir, nil))
	for file, k := range map[string]*keys.Signer{"a0/t0": g.Keys[0], "a1/t1": g.Keys[0], "b/t0": g.Keys[1], "b/t1": other} {
		must(t, k.Save(filepath.Join(dir, "hosts", file+".key"), &keys.Lock{}))
	}
	roots := addCertificate(t, fleet.ConfigFile(dir, "b"))
	c := startHosts(t, dir, plan, g.Requester)

	ledgerKey, err := keys.LoadKey(fleet.LedgerKeyFile(dir, "l"), keys.Plain())
	must(t, err)
	ledger := remote.New(plan.Hosts[0].Endpoint(), ledgerKey.Public().(ed25519.PublicKey))
	defer ledger.Close()
	for i, ch := range charters {
		name := fmt.Sprint("t", i)
		cl := connect(t, c, name)
		eventually(t, name+" is funded", func() bool {
			minted := ledger.Mint(patience(t), ch.Wallet().Script(), "once", []bitcoin.Amount{1_000_000})
			balance, err := cl.Balance(patience(t))
			return minted == nil && err == nil && balance.Balance > 0
		})
		pay(t, c, name, "first", stranger)
		_, err := cl.StatusVia(patience(t), 1, "first")
		must(t, err)
	}
	conn, err := tls.Dial("tcp", fmt.Sprintf("%s:%d", loopback, plan.Host("b").Port+1), &tls.Config{RootCAs: roots})
	must(t, err)
	must(t, conn.Close())
}

// addCertificate gives a configuration's API a certificate, and returns the roots that trust it.
func addCertificate(t *testing.T, configFile string) *x509.CertPool {
	folder := filepath.Dir(configFile)
	_, key, err := ed25519.GenerateKey(nil)
	must(t, err)
	must(t, keys.SaveKey(filepath.Join(folder, "api.key"), key, keys.Plain()))
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: tlsid.Certificate(key).Certificate[0]})
	must(t, os.WriteFile(filepath.Join(folder, "api.crt"), certificate, 0o600))
	text, err := os.ReadFile(configFile)
	must(t, err)
	must(t, os.WriteFile(configFile, []byte(strings.Replace(string(text), "[api]", "[api]\ncertificate = 'api.crt'\nkey = 'api.key'", 1)), 0o600))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	return roots
}
