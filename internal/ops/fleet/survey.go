package fleet

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
)

// survey is what a plan needs of its folder. Making one changes no file, and finds every reason to
// refuse the plan, so that a command that fails leaves the folder as it was.
type survey struct {
	charters   []*charter.Charter           // by treasury; nil where a test fleet has yet to make one
	committees []*charter.Committee         // likewise: the latest members
	ledgerKeys map[string]ed25519.PublicKey // by host; those that have one
}

func (p *Plan) survey(dir string) (s survey, err error) {
	if err := p.checkUnclaimed(dir); err != nil {
		return s, err
	}
	listed, unlisted := directory.Load(filepath.Join(dir, directory.FileName))
	if err := p.checkNames(listed); err != nil {
		return s, err
	}
	addresses := map[string]string{}
	for i := range p.Treasuries {
		t := &p.Treasuries[i]
		c, err := p.findCharter(dir, *t)
		if err == nil && c == nil && unlisted != nil && exists(filepath.Join(dir, directory.FileName)) {
			err = unlisted // it may name a charter that this copy lacks
		}
		if err != nil {
			return s, fmt.Errorf("treasury %s: %w", t.Name, err)
		}
		s.charters = append(s.charters, c)
		if c == nil {
			s.committees = append(s.committees, nil)
			continue
		}
		committee, err := committeeIn(c, CharterFile(dir, t.Name), t.Charter)
		if err != nil {
			return s, fmt.Errorf("treasury %s: %w", t.Name, err)
		}
		s.committees = append(s.committees, committee)
		if c.OnBitcoin() {
			return s, fmt.Errorf("treasury %s has a charter for Bitcoin, and a fleet runs only on the simulated ledger", t.Name)
		}
		if other, taken := addresses[c.Address()]; taken {
			return s, fmt.Errorf("treasuries %s and %s have the same address; each needs its own wallet keys", other, t.Name)
		}
		addresses[c.Address()] = t.Name
		if err := t.follow(committee); err != nil { // the list's copy of the chain may be the later one
			return s, err
		}
		if err := p.checkOperators(*t, committee); err != nil {
			return s, err
		}
	}
	s.ledgerKeys, err = p.findLedgerKeys(dir, listed)
	return s, err
}

// checkNames refuses to give a name a second meaning, under which a retry would be paid again. Two groups that are
// both placed already can't be dropped, so they pass, and clients refuse the name.
func (p *Plan) checkNames(listed *directory.Directory) error {
	planned, placed := map[string]bool{}, map[string]bool{}
	for _, t := range p.Treasuries {
		planned[t.Name] = true
	}
	if listed != nil {
		for _, t := range listed.Treasuries {
			placed[t.Name] = true
		}
	}
	for _, t := range p.Treasuries {
		if group, ok := directory.GroupOf(t.Name); ok && planned[group] && (!placed[group] || !placed[t.Name]) {
			return fmt.Errorf("group %s would be taken for one of %s's treasuries; give the new one another name", t.Name, group)
		}
	}
	return nil
}

// findCharter returns the folder's charter, or else the one that the list names.
func (p *Plan) findCharter(dir string, t Treasury) (*charter.Charter, error) {
	present, err := charter.Load(CharterFile(dir, t.Name))
	if errors.Is(err, fs.ErrNotExist) && (p.Test || t.Charter != "") {
		err = nil
	}
	if err != nil || t.Charter == "" {
		return present, err
	}
	named, err := charter.Load(t.Charter)
	if err == nil && present != nil && present.Fingerprint() != named.Fingerprint() {
		err = fmt.Errorf("%s is not the charter that it was placed with", t.Charter)
	}
	return named, err
}

func (p *Plan) checkOperators(t Treasury, c *charter.Committee) error {
	for member, name := range t.Signers {
		if h, operator := p.Host(name), c.Card(member).Name; h.Operator != operator {
			return fmt.Errorf("host %s would have %s's signer of treasury %s, so its operator can't be %s", name, operator, t.Name, h.Operator)
		}
	}
	return nil
}

// findLedgerKeys reads the nodes' key files. Only a node's own copy of the folder need have its file,
// so without one the key stays as the directory has it. listed is nil if that can't be read.
func (p *Plan) findLedgerKeys(dir string, listed *directory.Directory) (map[string]ed25519.PublicKey, error) {
	found, before := map[string]ed25519.PublicKey{}, new(Plan)
	if exists(planFile(dir)) {
		var err error
		if before, err = Open(dir); err != nil {
			return nil, err
		}
	}
	for _, h := range p.Hosts {
		if h.Role != Ledger || !p.Encrypts(h) {
			continue
		}
		key, err := keys.LoadKey(LedgerKeyFile(dir, h.Name), keys.Plain())
		if err == nil {
			found[h.Name] = key.Public().(ed25519.PublicKey)
			continue
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if old := before.Host(h.Name); listed != nil && old != nil {
			found[h.Name] = keyAt(listed, old.Endpoint())
		} else if old != nil && before.usesLedger(h.Name) {
			return nil, fmt.Errorf("neither %s nor a directory that can be read has the key of %s", LedgerKeyFile(dir, h.Name), h.Name)
		}
	}
	return found, nil
}

func keyAt(d *directory.Directory, address string) ed25519.PublicKey {
	for _, t := range d.Treasuries {
		if t.Ledger.Address == address {
			return t.Ledger.Key
		}
	}
	return nil
}

func (p *Plan) usesLedger(host string) bool {
	return slices.ContainsFunc(p.Treasuries, func(t Treasury) bool { return t.Ledger == host })
}
