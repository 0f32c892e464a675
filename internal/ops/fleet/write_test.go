package fleet

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/identity/directory"
	"quorate/internal/server/config"
)

func writeFile(t *testing.T, dir, name, text string) string {
	path := filepath.Join(dir, name)
	must(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// seats loads and unlocks every signer host's configuration, and returns what each serves.
func seats(t *testing.T, dir string) map[string]string {
	p, err := Open(dir)
	must(t, err)
	served := map[string]string{}
	for _, h := range p.Hosts[:len(p.Hosts)-2] {
		c, err := config.Load(ConfigFile(dir, h.Name), "")
		must(t, err)
		if c.PeerListen != "0.0.0.0:7100" || !c.API.TLS {
			t.Fatalf("%s listens on %s, with API %+v", h.Name, c.PeerListen, c.API)
		}
		for _, seat := range c.Seats {
			k, err := c.Unlock(seat, c.Lock())
			must(t, err)
			member, _ := seat.Committee().Member(k.Member("").Identity)
			if seat.Endpoints(seat.Committee())[member] != h.Name+":7100" || seat.Ledger.Key == nil {
				t.Fatalf("%s is listed at %s, with ledger %v", h.Name, seat.Endpoints(seat.Committee())[member], seat.Ledger)
			}
			served[h.Name] += fmt.Sprintf("%x ", seat.Charter.Fingerprint())
		}
	}
	return served
}

func TestAFolderCanBeCopiedAndItsSignersMoved(t *testing.T) {
	first, dir := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "copy")
	p, list := &Plan{Test: true}, treasuries(0, 0)
	list[1].Coins = 2500
	must(t, p.Update(machines(7, 2, 1), list, DefaultBusy))
	must(t, p.Write(first, nil))
	must(t, os.Rename(first, dir))
	before := seats(t, dir)

	if _, err := p.Move(dir, "", "h0", "h8"); err == nil || !strings.Contains(err.Error(), "never leave their operator") {
		t.Errorf("a move to another operator: %v", err)
	}
	_, err := p.Move(dir, "", "h0", "h7")
	must(t, err)
	if after := seats(t, dir); after["h0"] != "" || after["h7"] != before["h0"] || after["h1"] != before["h1"] {
		t.Errorf("before the move: %v\nafter: %v", before, after)
	}
	_, err = p.Move(dir, "", "h7", "h0")
	must(t, err)
	c, err := config.Load(ConfigFile(dir, "h0"), "")
	must(t, err)
	if seat, member := c.Seats[0], slices.Index(p.Treasuries[0].Signers, "h0"); seat.Moves()[member] != 2 || seat.Moves()[(member+1)%7] != 0 {
		t.Errorf("there and back counts as %d moves", seat.Moves())
	}
}

func TestVectorSigningGoesByOperator(t *testing.T) {
	for operators, want := range map[int]int{0: 0, 4: 4, AllOperators: 7} {
		dir, p := t.TempDir(), &Plan{Test: true, VectorSigning: operators}
		must(t, p.Update(machines(7, 2, 1), treasuries(DefaultBusy, DefaultBusy), DefaultBusy))
		must(t, p.Write(dir, nil))
		for _, treasury := range p.Treasuries {
			got := 0
			for _, host := range treasury.Signers {
				c, err := config.Load(ConfigFile(dir, host), "")
				if must(t, err); c.VectorSigning {
					got++
				}
			}
			if got != want {
				t.Errorf("with %d, %d signers of %s use it", operators, got, treasury.Name)
			}
		}
	}
}

func TestARealFleetFollowsItsCharterAndHoldsNoSignerKeys(t *testing.T) {
	in, dir, c := t.TempDir(), t.TempDir(), chartertest.New(2, 3).Charter
	must(t, c.Save(filepath.Join(in, "main.toml")))
	hostList := "\ufeffName, Operator ,role,address\r\nx,outsider,,\r\nledger,,ledger,2001:db8::1\r\n"
	for _, i := range []int{2, 0, 1} {
		hostList += fmt.Sprintf("h%d,%s,,\r\n", i, c.Members[i].Name)
	}
	hosts, err := ReadHosts(writeFile(t, in, "hosts.csv", hostList))
	must(t, err)
	list, err := ReadTreasuries(writeFile(t, in, "treasuries.csv", "name,charter\nmain,main.toml\n"))
	must(t, err)
	p := &Plan{}
	must(t, p.Update(hosts, list, DefaultBusy))
	must(t, p.Write(dir, nil))

	d, err := directory.Load(filepath.Join(dir, directory.FileName))
	must(t, err)
	main := d.Treasuries[0]
	if got := fmt.Sprint(main.Peers(), main.Ledger.Address); got != "[h0:7100 h1:7100 h2:7100][2001:db8::1]:7100" || main.Charter.Fingerprint() != c.Fingerprint() {
		t.Errorf("the directory has %s", got)
	}
	text, err := os.ReadFile(ConfigFile(dir, "h0"))
	must(t, err)
	if made, _ := filepath.Glob(filepath.Join(dir, "hosts", "h*", "*")); len(made) != 6 || !exists(TokenFile(dir, "h0")) || strings.Contains(string(text), "plain_keys") {
		t.Errorf("signer hosts got %v and\n%s", made, text)
	}
}

func TestEachAdminPortHasASecretTokenThatLasts(t *testing.T) {
	p, dir := &Plan{Test: true}, t.TempDir()
	must(t, p.Update(machines(7, 1, 1), []Treasury{{Name: "hot", Threshold: 5, Size: 7}}, DefaultBusy))
	tokens := map[string]bool{}
	for range 2 {
		must(t, p.Write(dir, nil))
		for _, host := range p.Treasuries[0].Signers {
			c, err := config.Load(ConfigFile(dir, host), "")
			must(t, err)
			tokens[c.AdminToken] = true
			if info, err := os.Stat(TokenFile(dir, host)); err != nil || info.Mode().Perm() != 0o600 {
				t.Errorf("%s: %v, %v", host, info, err)
			}
		}
	}
	if len(tokens) != 7 {
		t.Errorf("seven hosts had %d tokens", len(tokens))
	}
}

func TestBadListsNameTheirLine(t *testing.T) {
	hosts := func(path string) error { _, err := ReadHosts(path); return err }
	groups := func(path string) error { _, err := ReadTreasuries(path); return err }
	for _, c := range []struct {
		read       func(string) error
		text, want string
	}{
		{hosts, "", ":1: no header"},
		{hosts, "name,owner\n", `:1: unknown or repeated column "owner"`},
		{hosts, "name\n", "is empty"},
		{hosts, "name,operator\na,x\n\na,y\n", `:4: name: "a" is listed twice`},
		{hosts, "name,operator\n../a,x\n", ":2: name"},
		{hosts, "name\na\n", ":2: operator"},
		{hosts, "name,role\na,leader\n", ":2: role"},
		{hosts, "name,operator,address\na,x,a:80\n", ":2: address"},
		{hosts, "name,operator\na\n", "line 2"},
		{hosts, "b,y\nname,operator\na,x\n", ":1: it is like a row"},
		{hosts, "name,operator,\na,x,east\n", ":2: column 3"},
		{groups, "name,load\na,1.000\n", ":2: load"},
		{groups, "name,load\na,1.5\n", ":2: load"},
		{groups, "name,size\na,3\n", ":2: threshold"},
		{groups, "name,coins,charter\na,5,c.toml\n", ":2: charter: leave coins"},
	} {
		if err := c.read(writeFile(t, t.TempDir(), "list.csv", c.text)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: got %v, want %q", c.text, err, c.want)
		}
	}
}
