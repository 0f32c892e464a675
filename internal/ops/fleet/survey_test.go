package fleet

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/identity/directory"
	"quorate/internal/server/config"
	"quorate/internal/server/logsink"
)

func contents(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	must(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		text, _ := os.ReadFile(path) // a folder has none
		files[path] = string(text)
		return err
	}))
	return files
}

// refused checks that a command on the folder's plan fails for a reason, and changes nothing.
func refused(t *testing.T, dir, reason string, command func(*Plan) error) {
	t.Helper()
	before := contents(t, dir)
	p, err := Open(dir)
	must(t, err)
	if err := command(p); err == nil || !strings.Contains(err.Error(), reason) {
		t.Errorf("got %v, want %q", err, reason)
	}
	if !maps.Equal(before, contents(t, dir)) {
		t.Errorf("%q: the folder has changed", reason)
	}
}

func place(dir string, hosts []Host, list []Treasury) func(*Plan) error {
	return func(p *Plan) error {
		if err := p.Update(hosts, list, DefaultBusy); err != nil {
			return err
		}
		return p.Write(dir, nil)
	}
}

func TestACommandThatFailsChangesNothing(t *testing.T) {
	dir, hosts := t.TempDir(), machines(8, 1, 1)
	must(t, place(dir, hosts, treasuries(0))(&Plan{Test: true}))
	hosts[0].Operator = hosts[7].Operator
	refused(t, dir, "its operator can't be", place(dir, hosts, treasuries(0)))
	move := func(p *Plan) error { _, err := p.Move(dir, "", "h0", "h7"); return err }
	refused(t, dir, "never leave their operator", move)
	refused(t, dir, "its operator can't be", func(p *Plan) error { p.Hosts = hosts; return move(p) }) // as release 0.3.0 left the plan

	must(t, os.Remove(CharterFile(dir, treasuries(0)[0].Name)))
	refused(t, dir, "no such file", place(dir, machines(8, 1, 1), treasuries(0)))
}

func TestAMoveThatFailedCanBeRepeated(t *testing.T) {
	dir := t.TempDir()
	must(t, place(dir, machines(7, 2, 1), treasuries(0))(&Plan{Test: true}))
	move := func() error {
		p, err := Open(dir)
		must(t, err)
		_, err = p.Move(dir, "", "h0", "h7")
		return err
	}
	obstacle := ConfigFile(dir, "h7")
	must(t, errors.Join(os.Remove(obstacle), os.MkdirAll(filepath.Join(obstacle, "full"), 0o700)))
	if move() == nil {
		t.Fatal("the first move did not fail")
	}
	must(t, errors.Join(os.RemoveAll(obstacle), move()))
	c, err := config.Load(obstacle, "")
	must(t, err)
	if len(c.Seats) != 1 || !exists(c.Seats[0].KeyFile) || slices.Max(c.Seats[0].Moves()) != 1 {
		t.Errorf("the new host has %+v", c.Seats)
	}
}

func TestASpareLedgerHostWaitsForATreasury(t *testing.T) {
	dir, p := t.TempDir(), &Plan{Test: true}
	must(t, place(dir, machines(7, 1, 2), treasuries(0))(p))
	spare := p.Hosts[slices.IndexFunc(p.Hosts, func(h Host) bool { return h.Role == Ledger && !p.usesLedger(h.Name) })]
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if err := Start(ctx, Share{Dir: dir, Host: spare.Name}, logsink.New(os.Stderr)); err != nil || ctx.Err() == nil {
		t.Errorf("it ended early: %v", err)
	}
}

func TestACopyWithoutSecretsKeepsTheirPublicKeys(t *testing.T) {
	dir, hosts := t.TempDir(), machines(7, 2, 1)
	p := &Plan{Test: true}
	must(t, place(dir, hosts, treasuries(0))(p))
	load := func() []*directory.Treasury {
		d, err := directory.Load(filepath.Join(dir, directory.FileName))
		must(t, err)
		return d.Treasuries
	}
	first, secrets := load()[0], []string{LedgerKeyFile(dir, p.Treasuries[0].Ledger), filepath.Join(dir, directory.RequesterFile)}
	for _, path := range secrets {
		must(t, os.Remove(path))
	}
	_, err := p.Move(dir, "", "h0", "h7")
	must(t, err)
	must(t, place(dir, hosts, treasuries(0, 0))(p))
	now := load()
	if !now[0].Ledger.Key.Equal(first.Ledger.Key) || !now[1].Charter.Policy.Requesters[0].Key.Equal(first.Charter.Policy.Requesters[0].Key) || exists(secrets[0]) || exists(secrets[1]) {
		t.Error("a key was made anew")
	}
	must(t, os.Remove(filepath.Join(dir, directory.FileName)))
	refused(t, dir, "has the key of", place(dir, hosts, treasuries(0, 0)))
}

func TestARealFleetPlacesEachAddressOnceAndWithItsCoins(t *testing.T) {
	in, dir, plain := t.TempDir(), t.TempDir(), chartertest.New(2, 3).Charter
	must(t, plain.Save(filepath.Join(in, "plain.toml")))
	must(t, saveWithOpening(chartertest.New(3, 3).Charter, charter.Opening{Position: 1, Digest: [32]byte{1}}, filepath.Join(in, "opened.toml")))
	hosts := []Host{{Name: "l0", Role: Ledger, Cores: 1}, {Name: "l1", Role: Ledger, Cores: 1}}
	for _, m := range plain.Members {
		hosts = append(hosts, Host{Name: m.Name, Role: Signer, Operator: m.Name, Cores: 1})
	}
	with := func(row string) func(*Plan) error {
		list, err := ReadTreasuries(writeFile(t, in, "treasuries.csv", "name,charter,ledger\nhot,plain.toml,\n"+row))
		must(t, err)
		return place(dir, hosts, list)
	}
	p := new(Plan)
	must(t, with("")(p))
	refused(t, dir, "the same address", with("warm,plain.toml,\n"))
	refused(t, dir, "column ledger", with("cold,opened.toml,\n"))
	refused(t, dir, "no ledger host", with("cold,opened.toml,l2\n"))
	if must(t, with("cold,opened.toml,l0\n")(p)); p.Treasury("cold").Ledger != "l0" || p.Treasury("hot").Ledger != "l0" {
		t.Errorf("%+v", p.Treasuries)
	}
	refused(t, dir, "can't move", with("cold,opened.toml,l1\n"))
}
