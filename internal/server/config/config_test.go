package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"

	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
)

const valid = `version = 1
directory = "directory.toml"
data = "data"
passphrase_file = "secret"
[peer]
listen = "0.0.0.0:7100"
[api]
listen = "127.0.0.1:7101"
[admin]
listen = "127.0.0.1:7102"
[[group]]
treasury = "main"
keys = "member.key"
`

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// folder holds every file that the valid configuration names, and some wrong keys.
func folder(t *testing.T) string {
	dir, g := t.TempDir(), chartertest.New(2, 3)
	in := func(name string) string { return filepath.Join(dir, name) }
	must(t, g.Charter.Save(in("charter.toml")))
	main := &directory.Treasury{Name: "main", Charter: g.Charter, CharterFile: "charter.toml", Ledger: directory.Endpoint{Address: "127.0.0.1:9000"}}
	for _, host := range []string{"a.example", "b.example", "c.example"} {
		main.Signers = append(main.Signers, directory.Signer{Peer: host + ":7100", API: "https://" + host})
	}
	must(t, (&directory.Directory{Treasuries: []*directory.Treasury{main}}).Save(in("directory.toml")))
	secret, err := age.GenerateX25519Identity()
	must(t, err)
	must(t, os.WriteFile(in("secret"), []byte(secret.String()), 0o600))
	lock := &keys.Lock{File: in("secret")}
	must(t, g.Keys[1].Save(in("member.key"), lock))
	must(t, g.Keys[1].Save(in("plain.key"), keys.Plain()))
	must(t, (&keys.Signer{Identity: g.Keys[1].Identity, Wallet: g.Keys[2].Wallet}).Save(in("mixed.key"), lock))
	return dir
}

// check loads and unlocks the valid configuration, after replacing old texts with new ones.
func check(t *testing.T, dir string, oldNew ...string) (*Config, error) {
	path := filepath.Join(dir, "signer.toml")
	must(t, os.WriteFile(path, []byte(strings.NewReplacer(oldNew...).Replace(valid)), 0o600))
	c, err := Load(path, "")
	if err != nil {
		return nil, err
	}
	_, err = c.Unlock(c.Seats[0], c.Lock())
	return c, err
}

func TestSettingsTakeEffect(t *testing.T) {
	dir := folder(t)
	c, err := check(t, dir, "[api]", "[peer.via]\n'c.example:7100' = '10.0.0.3:99'\n[api]")
	must(t, err)
	if got := c.Folder(c.Seats[0]); got != filepath.Join(dir, "data", "main") {
		t.Errorf("the group's folder is %s", got)
	}
	if got := strings.Join(c.Seats[0].Endpoints(c.Seats[0].Committee()), " "); got != "a.example:7100 b.example:7100 10.0.0.3:99" {
		t.Errorf("endpoints are %s", got)
	}
	_, err = check(t, dir, "member.key", "plain.key", "[peer]", "plain_keys = true\n[peer]")
	must(t, err)
}

func TestTLSIsOnBeyondLoopback(t *testing.T) {
	dir := folder(t)
	for listen, want := range map[string]bool{`"127.0.0.1:7101"`: false, `":7101"`: true, `"0.0.0.0:7101"` + "\ntls = false": true, `"[::1]:7101"` + "\ntls = true": true} {
		c, err := check(t, dir, `"127.0.0.1:7101"`, listen)
		must(t, err)
		if c.API.TLS != want {
			t.Errorf("listen = %s: TLS is %v", listen, c.API.TLS)
		}
	}
}

func TestProblemsNameTheirLine(t *testing.T) {
	dir := folder(t)
	for _, c := range []struct{ old, new, want string }{
		{"version = 1", "version = 7", ":1: version"},
		{`"directory.toml"`, `"absent.toml"`, ":2: directory"},
		{"data =", "dta =", ":3: unknown key"},
		{`"data"`, "3", "signer.toml:3: "},
		{"[peer]", "cache_mib = 4000\n[peer]", ":5: cache_mib"},
		{"[peer]", "log_level = 'loud'\n[peer]", ":5: log_level"},
		{"0.0.0.0:7100", "7100", ":6: peer.listen"},
		{"[admin]", "certificate = 'a.pem'\n[admin]", ":7: api: certificate and key go together"},
		{"[admin]", "certificate = 'a.pem'\nkey = 'a.pem'\n[admin]", ":9: api.certificate"},
		{"127.0.0.1:7102", "127.0.0.1:7101", ":10: admin.listen: 127.0.0.1:7101 is also api.listen"},
		{"127.0.0.1:7102", "0.0.0.0:7102", ":10: admin.listen: an address beyond loopback needs token_file"},
		{`"main"`, `"other"`, ":12: group[0].treasury"},
		{`keys = "member.key"`, "", ":11: group[0].keys: missing"},
		{`"member.key"`, "'member.key'\n[[group]]\ntreasury = 'main'", `:15: group[1].treasury: "main" is listed twice`},
		{"member.key", "plain.key", "is not encrypted"},
		{"member.key", "mixed.key", "holds the keys of no member"},
		{"member.key", "absent.key", ":13: group[0].keys"},
	} {
		if _, err := check(t, dir, c.old, c.new); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q: got %v, want %q", c.new, err, c.want)
		}
	}
	if _, err := check(t, dir, "0.0.0.0:7100", "7100", `"main"`, `"other"`); err == nil || strings.Count(err.Error(), "\n") != 1 {
		t.Errorf("want both problems, got %v", err)
	}
}
