package fleet

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
)

// RequesterName is the one requester of a test fleet's treasuries.
const RequesterName = "test"

// Requester returns the key of a test fleet's requester.
func Requester(dir string) (ed25519.PrivateKey, error) {
	return keys.LoadKey(filepath.Join(dir, directory.RequesterFile), keys.Plain())
}

// writeCharters copies in, or makes, the charters that the folder lacks.
func (p *Plan) writeCharters(dir string, s survey) (err error) {
	drafts := map[int]*charter.Charter{}
	for i, t := range p.Treasuries {
		if c := s.charters[i]; c == nil {
			drafts[i], err = p.dealKeys(dir, t, s)
		} else if !exists(CharterFile(dir, t.Name)) {
			err = c.Save(CharterFile(dir, t.Name))
		}
		if c := s.committees[i]; err == nil && c != nil && c.Era() > 0 {
			err = c.SaveChain(directory.ErasFile(CharterFile(dir, t.Name)))
		}
		if err != nil {
			return fmt.Errorf("treasury %s: %w", t.Name, err)
		}
	}
	// Hashing millions of opening coins is the slow part.
	var hashing errgroup.Group
	hashing.SetLimit(runtime.GOMAXPROCS(0))
	for i, draft := range drafts {
		hashing.Go(func() error {
			opening, err := p.opening(i, draft.Wallet().Script())
			if err != nil {
				return err
			}
			return saveWithOpening(draft, opening, CharterFile(dir, p.Treasuries[i].Name))
		})
	}
	return hashing.Wait()
}

// requesterKey returns the key of a test fleet's requester. It makes one only for the first treasuries.
func requesterKey(dir string, s survey) (ed25519.PublicKey, error) {
	path := filepath.Join(dir, directory.RequesterFile)
	if i := slices.IndexFunc(s.charters, func(c *charter.Charter) bool { return c != nil }); i >= 0 && !exists(path) {
		return s.charters[i].Policy.Requesters[0].Key, nil
	}
	key, err := ensureKey(path)
	if err != nil {
		return nil, err
	}
	return key.Public().(ed25519.PublicKey), nil
}

// dealKeys makes a test treasury's keys, and returns its charter without an
// opening. A host has one identity, so that its groups share their links, and
// a wallet key for each group, so that their addresses differ.
func (p *Plan) dealKeys(dir string, t Treasury, s survey) (*charter.Charter, error) {
	requester, err := requesterKey(dir, s)
	if err != nil {
		return nil, err
	}
	c := charter.Charter{Network: bitcoin.Regtest, Threshold: t.Threshold, PlanVersion: treasury.Version}
	c.Policy.Requesters = []charter.Requester{{Name: RequesterName, Key: requester}}
	c.Policy.ShareUpTo, c.Policy.ShareWait, c.Policy.ShareBacklog = p.ShareUpTo, p.ShareWait, p.ShareBacklog
	c.Policy.Addresses = p.Addresses
	for _, host := range t.Signers {
		k, err := ensureSigner(dir, host, t.Name)
		if err != nil {
			return nil, err
		}
		c.Members = append(c.Members, k.Member(p.Host(host).Operator))
	}
	return charter.New(c)
}

func ensureSigner(dir, host, treasury string) (*keys.Signer, error) {
	path := KeyFile(dir, host, treasury)
	if _, err := os.Stat(path); err == nil {
		return keys.Load(path, keys.Plain())
	}
	k, err := keys.NewSigner()
	if err != nil {
		return nil, err
	}
	if k.Identity, err = ensureKey(filepath.Join(HostFolder(dir, host), "identity.pem")); err != nil {
		return nil, err
	}
	return k, k.Save(path, keys.Plain())
}

func saveWithOpening(c *charter.Charter, opening charter.Opening, path string) error {
	draft := *c
	draft.Opening = opening
	final, err := charter.New(draft)
	if err != nil {
		return err
	}
	return final.Save(path)
}
