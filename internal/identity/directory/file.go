package directory

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"path/filepath"
	"slices"
	"strings"

	"quorate/internal/base/tomlfile"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/tlsid"
)

const version = 1

type file struct {
	Version    int     `toml:"version"`
	Treasuries []entry `toml:"treasury"`
}

type entry struct {
	Name      string        `toml:"name"`
	Charter   string        `toml:"charter"`
	Ledger    string        `toml:"ledger,omitempty"`
	LedgerKey string        `toml:"ledger_key,omitempty"`
	Signers   []signerEntry `toml:"signers,inline,multiline"`
}

// signerEntry names its member, so the list's order can't send one member's
// traffic to another.
type signerEntry struct {
	Member string `toml:"member"`
	Peer   string `toml:"peer"`
	API    string `toml:"api"`
}

// Load reads and checks a directory file and the charters that it names.
func Load(path string) (*Directory, error) {
	d, err := LoadDespiteEras(path)
	if err != nil {
		return nil, err
	}
	for _, t := range d.Treasuries {
		if t.ErasErr != nil {
			return nil, t.ErasErr
		}
	}
	return d, nil
}

// LoadDespiteEras is [Load], but a group whose chain of eras can't be read has its founders, and a [Treasury.ErasErr].
// It is only for a caller that gets the chain from elsewhere, since any other would trust retired identities again.
func LoadDespiteEras(path string) (*Directory, error) {
	var raw file
	f, err := tomlfile.Read(path, version, &raw)
	if err != nil {
		return nil, err
	}
	if len(raw.Treasuries) == 0 {
		return nil, f.Errorf("treasury", "the directory lists none")
	}
	d := &Directory{folder: filepath.Dir(path)}
	names, addresses := map[string]bool{}, map[string]string{}
	for i, e := range raw.Treasuries {
		at := fmt.Sprintf("treasury[%d].", i)
		t, err := e.load(f, at)
		if err != nil {
			return nil, err
		}
		if names[t.Name] {
			return nil, f.Errorf(at+"name", "%q is listed twice", t.Name)
		}
		// Two groups on one address would spend each other's coins.
		if other, ok := addresses[t.Charter.Address()]; ok {
			return nil, f.Errorf(at+"charter", "gives the same address as treasury %q; each treasury needs its own wallet keys", other)
		}
		names[t.Name], addresses[t.Charter.Address()] = true, t.Name
		d.Treasuries = append(d.Treasuries, t)
	}
	return d, nil
}

func (e entry) load(f *tomlfile.File, at string) (*Treasury, error) {
	if err := CheckName(e.Name); err != nil {
		return nil, f.Errorf(at+"name", "%w", err)
	}
	if e.Charter == "" {
		return nil, f.Errorf(at+"charter", "missing: want the path of the charter file")
	}
	c, err := charter.Load(f.Resolve(e.Charter))
	if err != nil {
		return nil, f.Errorf(at+"charter", "%w", err)
	}
	t := &Treasury{Name: e.Name, Charter: c, CharterFile: e.Charter}
	if t.Ledger, err = e.ledger(f, at, c); err != nil {
		return nil, err
	}
	if t.Listed, err = byName(e.Signers); err != nil {
		return nil, f.Errorf(at+"signers", "%w", err)
	}
	t.ErasFile = ErasFile(f.Resolve(e.Charter))
	committee, err := LoadCommittee(c, t.ErasFile)
	if err != nil {
		committee, t.ErasErr = t.Committee(), f.Errorf(at+"charter", "%w", err)
	}
	return t.Under(committee), nil
}

func (e entry) ledger(f *tomlfile.File, at string, c *charter.Charter) (node Endpoint, err error) {
	if c.OnBitcoin() {
		if e.Ledger+e.LedgerKey != "" {
			err = f.Errorf(at+"ledger", "leave it out: the charter is for Bitcoin, where each operator names its own node")
		}
		return node, err
	}
	node.Address = e.Ledger
	if err := CheckAddress(e.Ledger); err != nil {
		return node, f.Errorf(at+"ledger", "%w", err)
	}
	if e.LedgerKey != "" {
		if node.Key, err = hex.DecodeString(e.LedgerKey); err != nil || len(node.Key) != ed25519.PublicKeySize {
			return node, f.Errorf(at+"ledger_key", "want 64 hex digits")
		}
	} else if !tlsid.IsLoopback(e.Ledger) {
		return node, f.Errorf(at+"ledger", "a ledger beyond loopback needs ledger_key")
	}
	return node, nil
}

func byName(entries []signerEntry) (map[string]Signer, error) {
	if len(entries) == 0 {
		return nil, errors.New("missing: want the members' addresses")
	}
	listed := map[string]Signer{}
	for _, e := range entries {
		if err := charter.CheckName(e.Member); err != nil {
			return nil, fmt.Errorf("member: %w", err)
		}
		if _, twice := listed[e.Member]; twice {
			return nil, fmt.Errorf("member %q is listed twice", e.Member)
		}
		if err := CheckAddress(e.Peer); err != nil {
			return nil, fmt.Errorf("peer of member %q: %w", e.Member, err)
		}
		if err := CheckURL(e.API); err != nil {
			return nil, fmt.Errorf("api of member %q: %w", e.Member, err)
		}
		listed[e.Member] = Signer{Peer: e.Peer, API: strings.TrimSuffix(e.API, "/")}
	}
	return listed, nil
}

// entries lists the present members by seat, and then the others by name.
func (t *Treasury) entries() (entries []signerEntry) {
	others := maps.Clone(t.Listed)
	for seat, s := range t.Signers {
		name := t.Committee().Card(seat).Name
		if s.Peer != "" && s.API != "" {
			entries = append(entries, signerEntry{name, s.Peer, s.API})
			delete(others, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(others)) {
		entries = append(entries, signerEntry{name, others[name].Peer, others[name].API})
	}
	return entries
}

// CheckURL refuses what can't be a signer's base URL.
func CheckURL(api string) error {
	u, err := url.Parse(api)
	if err != nil || u.Hostname() == "" || (u.Scheme != "http" && u.Scheme != "https") {
		return fmt.Errorf("%q is not an http or https URL", api)
	}
	if u.Scheme == "http" && !tlsid.IsLoopback(u.Host) {
		return fmt.Errorf("%q is beyond loopback, so it must use https", api)
	}
	return nil
}

// Save writes the directory file. It doesn't write the charters.
func (d *Directory) Save(path string) error {
	raw := file{Version: version}
	for _, t := range d.Treasuries {
		e := entry{Name: t.Name, Charter: t.CharterFile, Ledger: t.Ledger.Address, LedgerKey: hex.EncodeToString(t.Ledger.Key)}
		e.Signers = t.entries()
		raw.Treasuries = append(raw.Treasuries, e)
	}
	return tomlfile.Write(path, raw)
}
