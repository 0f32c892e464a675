package config

import (
	"encoding/pem"

	"quorate/internal/base/infile"
	"quorate/internal/identity/keys"
)

// Lock returns the source of the passphrase. Keep it for later reloads: it
// asks at a prompt only once.
func (c *Config) Lock() *keys.Lock { return &keys.Lock{File: c.passphraseFile} }

// Unlock reads a seat's keys and checks that they are a member's.
func (c *Config) Unlock(s Seat, lock *keys.Lock) (*keys.Signer, error) {
	text, err := infile.Read(s.KeyFile)
	if err != nil {
		return nil, c.file.Errorf(s.setting, "%w", err)
	}
	if block, _ := pem.Decode(text); block != nil && !keys.IsEncrypted(text) && !c.plainKeys {
		return nil, c.file.Errorf(s.setting, "%s is not encrypted; only a throwaway cluster should set plain_keys = true", s.KeyFile)
	}
	k, err := keys.Load(s.KeyFile, lock)
	if err != nil {
		return nil, c.file.Errorf(s.setting, "%w", err)
	}
	if _, ok := k.Place(s.Committee()); !ok {
		return nil, c.file.Errorf(s.setting, "%s holds the keys of no member of treasury %s", s.KeyFile, s.Name)
	}
	return k, nil
}
