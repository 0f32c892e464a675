package config

import (
	"crypto/ed25519"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/infile"
	"quorate/internal/identity/keys"
)

// LaterKeyName is the name that a fleet gives the key file of an identity that is no founder's.
func LaterKeyName(treasury string, identity ed25519.PublicKey) string {
	return fmt.Sprintf("%s.%x.key", treasury, []byte(identity[:4]))
}

// LaterKeyFiles lists the files beside a seat's keys that [LaterKeyName] names.
func (s Seat) LaterKeyFiles() (files []string) {
	dir, name := filepath.Dir(s.KeyFile), regexp.MustCompile(`\A`+regexp.QuoteMeta(s.Name)+`\.[0-9a-f]{8}\.key\z`)
	beside, _ := os.ReadDir(dir) // reading the keys themselves fails with the reason
	for _, file := range beside {
		if name.MatchString(file.Name()) {
			files = append(files, filepath.Join(dir, file.Name()))
		}
	}
	return files
}

const walletInfix = ".wallet-"

// WalletKeyName returns the path of the file beside a signer's keys that holds one further wallet key.
func WalletKeyName(keyFile string, key bitcoin.PublicKey) string {
	return fmt.Sprintf("%s%s%x.key", strings.TrimSuffix(keyFile, ".key"), walletInfix, key[1:5])
}

// WalletFiles lists the files that [WalletKeyName] names. A signer loads them all along with its keys.
func WalletFiles(keyFile string) (files []string) {
	dir, prefix := filepath.Split(strings.TrimSuffix(keyFile, ".key") + walletInfix)
	beside, _ := os.ReadDir(filepath.Clean(dir)) // reading the keys themselves fails with the reason
	for _, file := range beside {
		if name := file.Name(); strings.HasPrefix(name, prefix) && strings.HasSuffix(name, ".key") {
			files = append(files, filepath.Join(dir, name))
		}
	}
	return files
}

// Lock returns the source of the passphrase. Keep it for later reloads: it
// asks at a prompt only once.
func (c *Config) Lock() *keys.Lock {
	if c.lock != nil {
		return c.lock
	}
	return &keys.Lock{File: c.passphraseFile, Command: c.passphraseCommand, Dir: c.file.Resolve(".")}
}

// LockOr returns the lock of a command's flags if they name a source, and otherwise [Config.Lock].
func (c *Config) LockOr(given *keys.Lock) *keys.Lock {
	if given.Named() {
		return given
	}
	return c.Lock()
}

// UseLock has [Config.Lock] return one that a command has used already, so that it asks for no passphrase twice.
func (c *Config) UseLock(lock *keys.Lock) { c.lock = lock }

// Unlock returns those of a seat's keys that have had a place in its committee last.
func (c *Config) Unlock(s Seat, lock *keys.Lock) (*keys.Signer, error) {
	all, err := c.UnlockAll(s, lock)
	if err != nil {
		return nil, err
	}
	return keys.Latest(s.Committee(), all...), nil
}

// UnlockAll reads a seat's keys, and then any next ones. Each must be a founder's, or made to join that group.
func (c *Config) UnlockAll(s Seat, lock *keys.Lock) ([]*keys.Signer, error) {
	present, err := c.unlock(s, s.KeyFile, "keys", lock)
	if err != nil {
		return nil, err
	}
	if s.NextKeyFile == "" {
		return []*keys.Signer{present}, nil
	}
	next, err := c.unlock(s, s.NextKeyFile, "next_keys", lock)
	if err != nil {
		return nil, err
	}
	if next.Identity.Equal(present.Identity) {
		return nil, c.file.Errorf(s.table+"next_keys", "%s has the same identity as %s; make a new one with 'quorate keygen signer --for'", s.NextKeyFile, s.KeyFile)
	}
	return []*keys.Signer{present, next}, nil
}

func (c *Config) unlock(s Seat, file, setting string, lock *keys.Lock) (*keys.Signer, error) {
	setting = s.table + setting
	if err := c.checkEncrypted(file); err != nil {
		return nil, c.file.Errorf(setting, "%w", err)
	}
	k, err := keys.Load(file, lock)
	if err == nil {
		err = c.addWallets(k, slices.Concat(s.WalletFiles, WalletFiles(file)), lock)
	}
	if err != nil {
		return nil, c.file.Errorf(setting, "%w", err)
	}
	if last, _ := k.LastSeat(s.Committee()); last == nil && k.For != s.Charter.Fingerprint() {
		return nil, c.file.Errorf(setting, "%s holds the keys of no member of treasury %s; a newcomer makes its keys with 'quorate keygen signer --for' and that charter", file, s.Name)
	}
	return k, nil
}

// addWallets gives a signer's keys the wallet keys in some files.
func (c *Config) addWallets(k *keys.Signer, files []string, lock *keys.Lock) error {
	for _, file := range files {
		if err := c.checkEncrypted(file); err != nil {
			return err
		}
		wallets, err := keys.LoadWallets(file, lock)
		if err != nil {
			return err
		}
		for _, wallet := range wallets {
			if !slices.Contains(k.WalletKeys(), wallet) {
				k.Older = append(k.Older, wallet)
			}
		}
	}
	return nil
}

func (c *Config) checkEncrypted(file string) error {
	text, err := infile.Read(file)
	if block, _ := pem.Decode(text); block != nil && !keys.IsEncrypted(text) && !c.plainKeys {
		return fmt.Errorf("%s is not encrypted; only a throwaway cluster should set plain_keys = true", file)
	}
	return err
}
