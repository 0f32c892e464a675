package keys

import (
	"bytes"
	"crypto/ed25519"
	"encoding/pem"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"filippo.io/age"
	"filippo.io/age/armor"

	"quorate/internal/base/bitcoin"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want an error with %q", err, text)
	}
}

func lockWith(t *testing.T, secret string) *Lock {
	t.Helper()
	file := filepath.Join(t.TempDir(), "secret")
	must(t, os.WriteFile(file, []byte(secret), 0o600))
	return &Lock{File: file}
}

func newIdentity(t *testing.T) string {
	t.Helper()
	identity, err := age.GenerateX25519Identity()
	must(t, err)
	return "# as age-keygen writes it\n" + identity.String() + "\n"
}

func saved(t *testing.T, lock *Lock) (*Signer, string) {
	t.Helper()
	s, err := NewSigner()
	must(t, err)
	path := filepath.Join(t.TempDir(), "signer.key")
	must(t, s.Save(path, lock))
	return s, path
}

func TestPassphraseFromFileOrEnvironment(t *testing.T) {
	s, path := saved(t, lockWith(t, "correct horse\r\n"))
	data, err := os.ReadFile(path)
	must(t, err)
	info, err := os.Stat(path)
	must(t, err)
	if !bytes.HasPrefix(data, []byte(ageHeader)) || info.Mode().Perm() != 0o600 {
		t.Errorf("the file has mode %v and begins %q", info.Mode(), data[:20])
	}
	t.Setenv(PassphraseVariable, "correct horse")
	loaded, err := Load(path, new(Lock))
	must(t, err)
	if !reflect.DeepEqual(loaded, s) {
		t.Error("the keys changed on their way through a file")
	}
	_, err = Load(path, lockWith(t, "incorrect horse"))
	wantError(t, err, "wrong passphrase")
}

func TestAgeIdentityAsSecret(t *testing.T) {
	secret := newIdentity(t)
	s, path := saved(t, lockWith(t, secret))
	loaded, err := Load(path, lockWith(t, secret))
	must(t, err)
	if !reflect.DeepEqual(loaded, s) {
		t.Error("the keys changed on their way through a file")
	}
	_, err = Load(path, lockWith(t, newIdentity(t)))
	wantError(t, err, "wrong passphrase")
	_, err = Load(path, lockWith(t, secret[:len(secret)-4]))
	wantError(t, err, "identity is damaged")

	data, err := os.ReadFile(path)
	must(t, err)
	data[len(data)-1] ^= 1
	must(t, os.WriteFile(path, data, 0o600))
	_, err = Load(path, lockWith(t, secret))
	wantError(t, err, path)
}

func TestRefusals(t *testing.T) {
	s, path := saved(t, Plain())
	wantError(t, s.Save(path, Plain()), "never overwritten")
	wantError(t, s.Save(path+"2", lockWith(t, "short")), "at least 8")
	wantError(t, s.Save(path+"2", lockWith(t, "")), "empty")
	identity, err := LoadKey(path, Plain())
	if err != nil || !identity.Equal(s.Identity) {
		t.Errorf("LoadKey did not return the signer's identity: %v", err)
	}

	must(t, SaveKey(path+"2", s.Identity, Plain()))
	_, err = Load(path+"2", Plain())
	wantError(t, err, "not a signer's keys")

	must(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: signerKind + " V3"}), 0o600))
	_, err = Load(path, Plain())
	wantError(t, err, "unknown to this release")
}

func TestRequesterKeyRoundTrip(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for _, lock := range []*Lock{Plain(), lockWith(t, newIdentity(t))} {
		path := filepath.Join(t.TempDir(), "requester.key")
		must(t, SaveKey(path, key, lock))
		loaded, err := LoadKey(path, lock)
		must(t, err)
		if !loaded.Equal(key) {
			t.Error("the key changed on its way through a file")
		}
	}
}

func TestKeysAreNeverPrinted(t *testing.T) {
	s, err := NewSigner()
	must(t, err)
	for _, verb := range []string{"%v", "%+v", "%#v", "%s", "%x", "%d"} {
		if got := fmt.Sprintf(verb+verb, s, *s); got != redacted+redacted {
			t.Errorf("%s printed the keys", verb)
		}
	}
	var log bytes.Buffer
	slog.New(slog.NewJSONHandler(&log, nil)).Info("", "keys", s, "config", struct{ Keys *Signer }{s})
	slog.New(slog.NewTextHandler(&log, nil)).Info("", "keys", s, "config", struct{ Keys *Signer }{s})
	if strings.Count(log.String(), redacted) != 4 {
		t.Error("a log shows the keys")
	}
}

func TestWIF(t *testing.T) {
	s := Signer{Wallet: bitcoin.PrivateKey{31: 1}}
	for network, want := range map[bitcoin.Network]string{
		bitcoin.Mainnet: "KwDiBf89QgGbjEhKnhXJuH7LrciVrZi3qYjgd9M7rFU73sVHnoWn",
		bitcoin.Regtest: "cMahea7zqjxrtgAbB7LSGbcQUr1uX1ojuat9jZodMN87JcbXMTcA",
	} {
		if got := s.WIF(network); got != want {
			t.Errorf("%s: %s, want %s", network, got, want)
		}
	}
}

func TestAWalletKeyOutOfRangeIsRefused(t *testing.T) {
	if _, err := decodeSigner("k", &pem.Block{Type: signerType, Bytes: make([]byte, 64)}); err == nil {
		t.Error("a wallet key of zero was accepted")
	}
}

func TestWhatAgeOpensIsOpened(t *testing.T) {
	secret := newIdentity(t)
	s, path := saved(t, lockWith(t, secret))
	sealed, err := os.ReadFile(path)
	must(t, err)
	var text bytes.Buffer
	w := armor.NewWriter(&text)
	_, err = w.Write(sealed)
	must(t, err)
	must(t, w.Close())
	must(t, os.WriteFile(path+".armored", text.Bytes(), 0o600))
	for _, path := range []string{path, path + ".armored"} {
		if got, err := Load(path, lockWith(t, newIdentity(t)+secret)); err != nil || !reflect.DeepEqual(got, s) {
			t.Errorf("%s, by the second of two identities: %v", filepath.Base(path), err)
		}
	}
}

func TestAPublicKeyLocksNothing(t *testing.T) {
	identity, err := age.GenerateX25519Identity()
	must(t, err)
	s, err := NewSigner()
	must(t, err)
	wantError(t, s.Save(filepath.Join(t.TempDir(), "key"), lockWith(t, "Public key: "+identity.Recipient().String())), "no secret")
}

func TestANewcomersKeysNameTheirGroupAndAHandoverHasNoIdentity(t *testing.T) {
	leaver, _ := saved(t, Plain())
	other, otherPath := saved(t, Plain())
	handover, path := filepath.Join(t.TempDir(), "wallet.key"), filepath.Join(t.TempDir(), "signer.key")
	must(t, SaveWallets(handover, []*Signer{leaver, other}, Plain()))
	_, err := LoadKey(handover, Plain())
	wantError(t, err, "holds QUORATE WALLET KEYS V1")
	for file, want := range map[string][]bitcoin.PrivateKey{handover: {leaver.Wallet, other.Wallet}, otherPath: {other.Wallet}} {
		got, err := LoadWallets(file, Plain())
		if must(t, err); !reflect.DeepEqual(got, want) {
			t.Errorf("%s gave other wallet keys", file)
		}
	}

	newcomer := &Signer{Identity: other.Identity, Wallet: leaver.Wallet, For: [32]byte{31: 7}}
	must(t, newcomer.Save(path, Plain()))
	loaded, err := Load(path, Plain())
	if must(t, err); !reflect.DeepEqual(loaded, newcomer) {
		t.Error("a newcomer's keys came back changed")
	}
}
