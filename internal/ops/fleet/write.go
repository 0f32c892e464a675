package fleet

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"quorate/internal/base/durable"
	"quorate/internal/base/outfile"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
	"quorate/internal/server/config"
)

// Write lays the plan out in dir: the plan itself, the charters, the directory
// and a configuration for each signer host. Keys and charters that are already
// there stay as they are, and a plan that is refused changes nothing. via, unless nil, gives a host's config.Peer.Via.
func (p *Plan) Write(dir string, via func(Host) map[string]string) error {
	s, err := p.survey(dir)
	if err != nil {
		return err
	}
	if err := p.prepare(dir, s); err != nil {
		return err
	}
	// Before the signers' keys, so that a second try finds them on the hosts where this one left them.
	if err := p.Save(dir); err != nil {
		return err
	}
	return p.layOut(dir, s, via)
}

// prepare makes the folders and the ledger nodes' keys.
func (p *Plan) prepare(dir string, s survey) error {
	p.Version = version
	for _, h := range p.Hosts { // before anything changes
		if err := new(config.File).KeepBackup(ConfigFile(dir, h.Name)); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(filepath.Join(dir, "charters"), 0o755); err != nil {
		return err
	}
	for _, h := range p.Hosts {
		if err := os.MkdirAll(HostFolder(dir, h.Name), 0o700); err != nil {
			return err
		}
		if h.Role == Ledger && p.Encrypts(h) && p.usesLedger(h.Name) && s.ledgerKeys[h.Name] == nil {
			key, err := ensureKey(LedgerKeyFile(dir, h.Name))
			if err != nil {
				return err
			}
			s.ledgerKeys[h.Name] = key.Public().(ed25519.PublicKey)
		}
	}
	return nil
}

// layOut writes the files that follow from the plan.
func (p *Plan) layOut(dir string, s survey, via func(Host) map[string]string) error {
	if err := p.writeCharters(dir, s); err != nil {
		return err
	}
	if err := p.writeDirectory(dir, s); err != nil {
		return err
	}
	for _, h := range p.Hosts {
		if h.Role != Signer {
			continue
		}
		f := p.configuration(dir, h)
		if err := f.KeepBackup(ConfigFile(dir, h.Name)); err != nil { // or the next start would switch it off
			return err
		}
		if !p.Test || !p.OpenAdmin {
			f.Admin.TokenFile = filepath.Base(TokenFile(dir, h.Name))
			if err := ensureToken(TokenFile(dir, h.Name)); err != nil {
				return err
			}
		}
		if via != nil {
			f.Peer.Via = via(h)
		}
		if err := f.Save(ConfigFile(dir, h.Name)); err != nil {
			return err
		}
	}
	return nil
}

// checkUnclaimed keeps a new fleet out of a folder whose directory or configurations are someone's
// own, such as a client's.
func (p *Plan) checkUnclaimed(dir string) error {
	if exists(planFile(dir)) {
		return nil
	}
	paths := []string{filepath.Join(dir, directory.FileName)}
	for _, h := range p.Hosts {
		paths = append(paths, ConfigFile(dir, h.Name))
	}
	if i := slices.IndexFunc(paths, exists); i >= 0 {
		return fmt.Errorf("%s exists and is not part of a fleet, so %w", paths[i], outfile.ErrInTheWay)
	}
	return nil
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func (p *Plan) writeDirectory(dir string, s survey) error {
	var d directory.Directory
	for i, t := range p.Treasuries {
		c, err := charter.Load(CharterFile(dir, t.Name))
		if err != nil {
			return err
		}
		entry := &directory.Treasury{Name: t.Name, Charter: c, CharterFile: CharterFile("", t.Name)}
		if committee := s.committees[i]; committee != nil {
			entry = entry.Under(committee)
		}
		entry.Ledger = directory.Endpoint{Address: p.Host(t.Ledger).Endpoint(), Key: s.ledgerKeys[t.Ledger]}
		entry.Signers = make([]directory.Signer, t.Size)
		for seat, name := range t.Signers {
			h := *p.Host(name)
			entry.Signers[seat] = directory.Signer{Peer: h.Endpoint(), API: p.apiURL(h)}
		}
		if t.Joining != nil {
			h := *p.Host(t.Joining.Host)
			entry.Listed = map[string]directory.Signer{h.Operator: {Peer: h.Endpoint(), API: p.apiURL(h)}}
		}
		d.Treasuries = append(d.Treasuries, entry)
	}
	return d.Save(filepath.Join(dir, directory.FileName))
}

func (p *Plan) apiURL(h Host) string {
	if p.Encrypts(h) {
		return "https://" + h.reach(1)
	}
	return "http://" + h.reach(1)
}

// configuration uses relative paths only, so the folder can be copied anywhere.
func (p *Plan) configuration(dir string, h Host) config.File {
	f := config.File{
		Directory: filepath.Join("..", "..", directory.FileName),
		Data:      filepath.Base(DataFolder(dir, h.Name)),
		PlainKeys: p.Test,
		Peer:      config.Peer{Listen: h.listen(0)},
		API:       config.API{Listen: h.listen(1), TLS: p.Encrypts(h)},
		Admin:     config.Admin{Listen: h.AdminAddress()},

		VectorSigning: p.signsByVector(h.Operator),
	}
	for _, name := range p.Groups(h.Name) {
		f.Groups = append(f.Groups, p.Treasury(name).groupOn(h.Name))
	}
	return f
}

// groupOn returns the treasury's entry in the configuration of one of its hosts.
func (t *Treasury) groupOn(host string) config.Group {
	seat := slices.Index(t.Signers, host)
	if seat < 0 {
		return config.Group{Treasury: t.Name, Keys: t.Joining.Keys}
	}
	g := config.Group{Treasury: t.Name, Keys: filepath.Base(t.KeyFile("", seat))}
	if t.Joining != nil && t.Joining.Host == host {
		g.NextKeys = t.Joining.Keys
	}
	return g
}

func (p *Plan) signsByVector(operator string) bool {
	before := map[string]bool{}
	for _, h := range p.Hosts {
		if h.Role != Signer {
			continue
		}
		if h.Operator == operator {
			break
		}
		before[h.Operator] = true
	}
	return p.Test && (p.VectorSigning == AllOperators || len(before) < p.VectorSigning)
}

// ensureToken makes a secret for the admin port if there is none. Without one, every user of the host could read the requests.
func ensureToken(path string) error {
	if exists(path) {
		return nil
	}
	if err := renameio.WriteFile(path, []byte(rand.Text()+"\n"), 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return durable.SyncName(path)
}

// ensureKey reads an unencrypted Ed25519 key, which it makes if there is none.
func ensureKey(path string) (ed25519.PrivateKey, error) {
	key, err := keys.LoadKey(path, keys.Plain())
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	if _, key, err = ed25519.GenerateKey(nil); err != nil {
		return nil, err
	}
	return key, keys.SaveKey(path, key, keys.Plain())
}
