package rig

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"quorate/client"
	"quorate/internal/identity/keys"
	"quorate/internal/lab/local"
)

// host returns the folder of the operator that a member's number stands for now.
func (g *Group) host(member int) string {
	if name, ok := g.hosts[member]; ok {
		return name
	}
	return fmt.Sprint("signer", member)
}

// Name returns an operator's name in the group.
func (g *Group) Name(member int) string { return g.host(member) }

// ErasFile returns the chain of eras that the commands use.
func (g *Group) ErasFile() string { return filepath.Join(g.Dir, "charters", "t0.eras") }

// Detach gives signers their own copies of the directory and the charter, as those are now. So they learn nothing from
// what the commands write.
func (g *Group) Detach(members ...int) {
	for _, member := range members {
		own, config := g.path(g.host(member), ""), g.path(g.host(member), "signer.toml")
		g.Must(os.RemoveAll(filepath.Join(own, "charters")))
		g.Must(os.CopyFS(filepath.Join(own, "charters"), os.DirFS(filepath.Join(g.Dir, "charters"))))
		g.Must(os.WriteFile(filepath.Join(own, "directory.toml"), []byte(g.Read(g.Directory())), 0o600))
		g.Must(os.WriteFile(config, []byte(strings.Replace(g.Read(config), "../../directory.toml", "directory.toml", 1)), 0o600))
	}
}

// passphrase returns a file with the secret of new keys. It is an identity of age, which takes no time to stretch.
func (g *Group) passphrase() string {
	return g.Write("AGE-SECRET-KEY-1GFPYYSJZGFPYYSJZGFPYYSJZGFPYYSJZGFPYYSJZGFPYYSJZGFPQ4EGAEX\n")
}

// keygen makes keys for the group with the program, and leaves them unencrypted in a file. It returns their card.
func (g *Group) keygen(r *Release, name, keyFile string, args ...string) (card string) {
	dir, passphrase := g.T.TempDir(), g.passphrase()
	g.Do(r, append([]string{"keygen", "signer", "--name", name, "--for", "charters/t0.toml", "--dir", dir, "--passphrase-file", passphrase}, args...)...)
	k, err := keys.Load(filepath.Join(dir, "signer.key"), &keys.Lock{File: passphrase})
	g.Must(err)
	g.Must(k.Save(keyFile, keys.Plain()))
	return filepath.Join(dir, name+".card")
}

// Admit sets a newcomer up on new ports, with a leaver's settings, and with its wallet key unless that is lost. It
// returns a number for the newcomer, and its card. No directory gets its address.
func (g *Group) Admit(leaver int, lost bool) (newcomer int, card string) {
	g.admitted++
	newcomer = len(g.All) + g.admitted - 1
	name := g.host(newcomer)
	config := g.path(name, "signer.toml")
	g.Must(os.MkdirAll(g.path(name, ""), 0o700))
	text := endpoint.ReplaceAllStringFunc(g.Read(g.path(g.host(leaver), "signer.toml")), func(string) string {
		port, claim, err := local.ClaimPort()
		g.Must(err)
		g.T.Cleanup(func() { _ = claim.Close() })
		return fmt.Sprint("127.0.0.1:", port)
	})
	g.Must(os.WriteFile(config, []byte(nextKeys.ReplaceAllString(text, "")), 0o600))
	g.Must(os.WriteFile(g.path(name, "admin.token"), []byte(g.Read(g.path(g.host(leaver), "admin.token"))), 0o600))
	g.Detach(newcomer)
	scheme := "http://"
	if strings.Contains(text, apiTLS) {
		scheme = "https://"
	}
	args := []string{"--peer", g.endpointAfter(config, "[peer]"), "--api", scheme + g.endpointAfter(config, "[api]")}
	if !lost {
		handed := g.T.TempDir()
		g.Do(Present, "keygen", "wallet", g.Key(leaver), "--dir", handed, "--new-passphrase-file", g.passphrase())
		args = append(args, "--wallet", filepath.Join(handed, "wallet.key"))
	}
	return newcomer, g.keygen(Present, name, g.Key(newcomer), args...)
}

const apiTLS = "[api]\ntls = true\n"

// UseTLS restarts the signers so that clients must pin their identities, as they do beyond loopback.
func (g *Group) UseTLS() {
	g.Kill(g.All...)
	for _, member := range g.All {
		config := g.path(g.host(member), "signer.toml")
		g.Must(os.WriteFile(config, []byte(strings.Replace(g.Read(config), "[api]\n", apiTLS, 1)), 0o600))
	}
	g.Must(os.WriteFile(g.Directory(), []byte(strings.ReplaceAll(g.Read(g.Directory()), "http://", "https://")), 0o600))
	g.Start(Present, g.All...)
	g.AwaitReady(g.All...)
}

// Swap has a seat's number stand for its newcomer from now on, and the newcomer's for the leaver.
func (g *Group) Swap(seat, newcomer int) {
	g.hosts[seat], g.hosts[newcomer] = g.host(newcomer), g.host(seat)
}

var nextKeys = regexp.MustCompile(`(?m)^next_keys.*\n`)

// Rotate gives a running signer a next identity, and returns its card. Once that has the seat, done deletes the old one.
func (g *Group) Rotate(member int) (card string, done func()) { return g.rotate(Present, member) }

func (g *Group) rotate(r *Release, member int) (card string, done func()) {
	config, next := g.path(g.host(member), "signer.toml"), g.path(g.host(member), "next.key")
	card = g.keygen(r, g.host(member), next, "--wallet", g.Key(member))
	before := g.Read(config)
	g.Must(os.WriteFile(config, []byte(strings.Replace(before, "keys = 't0.key'\n", "keys = 't0.key'\nnext_keys = 'next.key'\n", 1)), 0o600))
	g.reload(member)
	return card, func() {
		g.Must(os.WriteFile(config, []byte(before), 0o600))
		g.Must(os.Rename(next, g.Key(member)))
	}
}

func (g *Group) reload(member int) {
	reloads := strings.Count(g.Log(member), "reloaded")
	g.Must(syscall.Kill(g.running[g.host(member)].PID(), syscall.SIGHUP))
	g.Await("reload", func() bool { return strings.Count(g.Log(member), "reloaded") > reloads })
}

// Rekey gives a running signer a key for the next wallet, and returns its card.
func (g *Group) Rekey(member int) (card string) {
	card = filepath.Join(g.T.TempDir(), "wallet.card")
	g.Do(Present, "members", "rekey", "--key", g.Key(member), "--card", card)
	g.reload(member)
	return card
}

// RenewReceipts is for a group whose members have all changed. The kept receipts must no longer pass, and it gets new ones.
func (g *Group) RenewReceipts() {
	g.T.Helper()
	if _, err := g.Run(Present, "receipt", g.Write(g.record.Receipts)); err == nil || !strings.Contains(err.Error(), "former members could have made it") {
		g.T.Fatalf("receipts by retired identities give %v", err)
	}
	kept := Lines[client.Result](g, g.record.Receipts)
	g.record.Receipts = ""
	for _, r := range kept {
		renewed, _ := g.Run(Present, "status", r.ID, "--receipt") // it fails for a refusal, and [Group.Finish] checks what it printed
		if again := Lines[client.Result](g, renewed); len(again) != 1 || again[0].Status != r.Status || again[0].Receipt == "" {
			g.T.Fatalf("%s was %v, and has no new receipt for that: %s", r.ID, r.Status, renewed)
		}
		g.record.Receipts += renewed
	}
}

// RenewDoubtedReceipts is for a group in which some members have changed. The kept receipts may fail only for that.
func (g *Group) RenewDoubtedReceipts() {
	g.T.Helper()
	if _, err := g.Run(Present, "receipt", g.Write(g.record.Receipts)); err != nil {
		g.RenewReceipts()
	}
}
