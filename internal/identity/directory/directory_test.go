package directory

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// sample lists the members backwards, and keeps the ledger on line 5 and the signers on line 6.
func sample(t *testing.T) (path, text string) {
	c := chartertest.New(2, 3).Charter
	dir := t.TempDir()
	if err := c.Save(filepath.Join(dir, "charter.toml")); err != nil {
		t.Fatal(err)
	}
	return filepath.Join(dir, FileName), strings.NewReplacer("M0", c.Members[0].Name, "M1", c.Members[1].Name, "M2", c.Members[2].Name).Replace(`version = 1
[[treasury]]
name = "main"
charter = "charter.toml"
ledger = "127.0.0.1:9000"
signers = [
  {member = "M2", peer = "c.example:7100", api = "https://c.example/"},
  {member = "M1", peer = "b.example:7100", api = "https://b.example:7101"},
  {member = "M0", peer = "127.0.0.1:7100", api = "http://127.0.0.1:7101"},
]
`)
}

func load(t *testing.T, path, text string) (*Directory, error) {
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestSignersFollowTheCharterAndSurviveSaving(t *testing.T) {
	path, text := sample(t)
	d, err := load(t, path, text)
	if err != nil {
		t.Fatal(err)
	}
	if err := d.Save(path); err != nil {
		t.Fatal(err)
	}
	if d, err = Load(path); err != nil {
		t.Fatal(err)
	}
	main := d.Treasuries[0]
	if want := []string{"127.0.0.1:7100", "b.example:7100", "c.example:7100"}; !slices.Equal(main.Peers(), want) {
		t.Errorf("peers are %v, want %v", main.Peers(), want)
	}
	if got := main.Signers[2].API; got != "https://c.example" {
		t.Errorf("API is %q", got)
	}
	for _, name := range []string{"", "main", main.Charter.Address(), strings.ToUpper(main.Charter.Address())} {
		if got, err := d.Find(name); got != main {
			t.Errorf("Find(%q): %v", name, err)
		}
	}
	if _, err := d.Find("other"); err == nil || !strings.Contains(err.Error(), "has main") {
		t.Errorf("Find of an unknown name: %v", err)
	}
}

func TestBadDirectoriesAreRefusedWithTheLine(t *testing.T) {
	path, text := sample(t)
	second := strings.TrimPrefix(text, "version = 1\n")
	last := text[strings.LastIndex(text, "  {member"):]
	for _, c := range []struct{ old, new, want string }{
		{"version = 1", "version = 2", ":1: version"},
		{`"main"`, `"../main"`, ":3: treasury[0].name"},
		{"charter.toml", "absent.toml", ":4: treasury[0].charter"},
		{"127.0.0.1:9000", "ledger.example:9000", ":5: treasury[0].ledger: a ledger beyond loopback needs ledger_key"},
		{"127.0.0.1:9000", "127.0.0.1:0", ":5: treasury[0].ledger"},
		{"https://b", "http://b", "must use https"},
		{"b.example:7100", "b.example", ":6: treasury[0].signers: peer of"},
		{last, strings.Replace(last, "]", last, 1), "is listed twice"},
		{text[strings.Index(text, "signers"):], "", "missing: want the members' addresses"},
		{text, text + second, `:12: treasury[1].name: "main" is listed twice`},
		{text, text + strings.Replace(second, "main", "twin", 1), ":13: treasury[1].charter: gives the same address"},
	} {
		if _, err := load(t, path, strings.Replace(text, c.old, c.new, 1)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q: got %v, want %q", c.new, err, c.want)
		}
	}
}

func TestADirectoryMayLackMembersAndListFutureOnes(t *testing.T) {
	path, text := sample(t)
	d, err := load(t, path, strings.Replace(text, "signer1", "hal", 1))
	require.NoError(t, err)
	require.Equal(t, []string{"127.0.0.1:7100", "", "c.example:7100"}, d.Treasuries[0].Peers())
	require.Equal(t, []string{
		"the directory has no address for signer1, a member of main", "the directory lists hal, who is not known as a member of main",
	}, d.Treasuries[0].Warnings())
	require.NoError(t, d.Save(path)) // which must keep hal

	g := chartertest.New(2, 3).Replacing(1, "hal")
	ida := g.Heir(2, "ida").Member("ida")
	ida.Hints = charter.Hints{Peer: "ida.example:7100", API: "http://ida.example"}
	later, err := g.Committee.Next(g.Signed(charter.Transition{Era: 2, Seat: 2, Member: ida}))
	require.NoError(t, err)
	require.NoError(t, later.SaveChain(filepath.Join(filepath.Dir(path), "charter.eras")))
	d, err = Load(path)
	require.NoError(t, err)
	main := d.Treasuries[0]
	require.Equal(t, later.Seating(), main.Committee().Seating())
	require.Equal(t, Signer{"b.example:7100", "https://b.example:7101"}, main.Signers[1], "a listed name")
	require.Equal(t, Signer{Peer: "ida.example:7100"}, main.Signers[2], "a card's hints, but for plain HTTP beyond loopback")
	require.Contains(t, main.URLs(later), "https://c.example", "a leaver still serves the chain")

	require.NoError(t, os.WriteFile(main.ErasFile, later.Chain()[:100], 0o600))
	_, err = Load(path)
	require.ErrorContains(t, err, "charter.eras: the chain of eras is damaged")
}

func TestANewcomerKeepsItsAddressesWhenItRotates(t *testing.T) {
	g := chartertest.New(2, 3)
	hal := g.Heir(2, "hal").Member("hal")
	hal.Hints = charter.Hints{Peer: "hal.example:7100", API: "https://hal.example"}
	var err error
	g.Committee, err = g.Committee.Next(g.Signed(charter.Transition{Era: 1, Seat: 2, Member: hal}))
	require.NoError(t, err)
	g.Keys[2] = g.Heir(2, "hal")
	for _, label := range []string{"second", "third"} {
		k, at := g.Heir(2, label), (&Treasury{Charter: g.Charter}).Under(g.Committee)
		require.Equal(t, Signer(hal.Hints), at.Locate(k.Member("hal")), "before the vote")
		g = g.Seating(charter.Transition{Era: g.Committee.Era() + 1, Seat: 2}, "hal", k)
		require.Equal(t, Signer(hal.Hints), at.SignersOf(g.Committee)[2])
		require.Zero(t, at.SignersOf(g.Replacing(2, "ida").Committee)[2], "another operator")
	}
}
