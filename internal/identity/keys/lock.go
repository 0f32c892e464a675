package keys

import (
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime/debug"
	"strings"
	"sync"

	"filippo.io/age"
	"filippo.io/age/armor"
	"golang.org/x/term"

	"quorate/internal/base/durable"
	"quorate/internal/base/infile"
)

// PassphraseVariable is the environment variable that a Lock reads when it has no file.
const PassphraseVariable = "QUORATE_PASSPHRASE"

const (
	ageHeader     = "age-encryption.org/"
	ageSecretKey  = "AGE-SECRET-KEY-"
	minPassphrase = 8
	maxWorkFactor = 20 // a damaged or foreign file may ask scrypt for no more than 1 GiB
)

// notASecret finds what age takes for a recipient, or hands to a plugin. Others may know that text.
var notASecret = regexp.MustCompile(`\bage1[a-z0-9]{50}|\bssh-(?:ed25519|rsa) AAAA|AGE-PLUGIN-`)

// IsEncrypted reports whether the contents of a key file are in one of age's two forms.
func IsEncrypted(data []byte) bool {
	return bytes.HasPrefix(data, []byte(ageHeader)) || isArmored(data)
}

func isArmored(data []byte) bool { return bytes.HasPrefix(bytes.TrimSpace(data), []byte(armor.Header)) }

// Lock holds the secret of key files. It takes it from File, or else from the environment, or else
// from a prompt, once and only when it meets an encrypted file. The zero value is ready for use.
//
// The secret is a passphrase, or an identity from age-keygen. A passphrase is stretched with scrypt,
// which takes about a second and 256 MiB for each file. An identity needs no stretching, and so
// suits a process that opens the keys of many groups.
type Lock struct {
	File string

	mu    sync.Mutex // also lets only one scrypt at a time take its memory
	plain bool
	// secret is a function so that printing a Lock can't reveal it.
	secret func() string
}

// Plain returns a Lock that writes keys unencrypted. It is only for throwaway clusters.
func Plain() *Lock { return &Lock{plain: true} }

func (l *Lock) write(path string, block *pem.Block) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s exists, and keys are never overwritten", path)
	}
	data := pem.EncodeToMemory(block)
	if !l.plain {
		var err error
		if data, err = l.encrypt(path, data); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return create(path, data)
}

// create makes the file durable, name included: a card must never outlive its keys.
func create(path string, data []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return durable.SyncName(path)
}

func (l *Lock) read(path string) (*pem.Block, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	data, err := infile.Read(path)
	if err != nil {
		return nil, err
	}
	if IsEncrypted(data) {
		if data, err = l.decrypt(path, data); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	block, _ := pem.Decode(data)
	if block == nil {
		return nil, fmt.Errorf("%s: not a key file", path)
	}
	return block, nil
}

func (l *Lock) encrypt(path string, data []byte) ([]byte, error) {
	secret, err := l.obtain("New passphrase for "+path+": ", "The same again: ")
	if err != nil {
		return nil, err
	}
	recipient, err := recipientOf(secret)
	if err != nil {
		return nil, err
	}
	sealed, err := age.EncryptReader(bytes.NewReader(data), recipient)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(sealed)
}

func (l *Lock) decrypt(path string, data []byte) ([]byte, error) {
	secret, err := l.obtain("Passphrase for " + path + ": ")
	if err != nil {
		return nil, err
	}
	identities, err := identitiesOf(secret)
	if err != nil {
		return nil, err
	}
	if _, stretched := identities[0].(*age.ScryptIdentity); stretched {
		defer debug.FreeOSMemory() // or scrypt's 256 MiB would set the signer's heap target
	}
	var sealed io.Reader = bytes.NewReader(data)
	if isArmored(data) {
		sealed = armor.NewReader(sealed)
	}
	opened, err := age.Decrypt(sealed, identities...)
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return nil, errors.New("wrong passphrase")
	} else if err != nil {
		return nil, err
	}
	return io.ReadAll(opened)
}

// identitiesOf returns at least one. Any of them opens a file, and new files are for the first.
func identitiesOf(secret string) ([]age.Identity, error) {
	if strings.Contains(secret, ageSecretKey) {
		identities, err := age.ParseIdentities(strings.NewReader(secret))
		if err != nil {
			return nil, errors.New("the age identity is damaged") // age's own message may quote it
		}
		return identities, nil
	}
	identity, err := age.NewScryptIdentity(secret)
	if err != nil {
		return nil, err
	}
	identity.SetMaxWorkFactor(maxWorkFactor)
	return []age.Identity{identity}, nil
}

func recipientOf(secret string) (age.Recipient, error) {
	identities, err := identitiesOf(secret)
	if err != nil {
		return nil, err
	}
	switch identity := identities[0].(type) {
	case *age.X25519Identity:
		return identity.Recipient(), nil
	case *age.HybridIdentity:
		return identity.Recipient(), nil
	}
	if notASecret.MatchString(secret) {
		return nil, errors.New("that is a public key or a plugin's identity, and no secret; give a passphrase, or the file that age-keygen wrote")
	}
	if len(secret) < minPassphrase {
		return nil, fmt.Errorf("a passphrase needs at least %d characters", minPassphrase)
	}
	return age.NewScryptRecipient(secret)
}

// obtain returns the secret. At a terminal, every prompt must get the same answer.
func (l *Lock) obtain(prompts ...string) (string, error) {
	if l.secret != nil {
		return l.secret(), nil
	}
	secret := os.Getenv(PassphraseVariable)
	if l.File != "" {
		data, err := infile.Read(l.File)
		if err != nil {
			return "", fmt.Errorf("passphrase file: %w", err)
		}
		secret = strings.TrimRight(string(data), "\r\n")
	} else if secret == "" {
		for i, prompt := range prompts {
			answer, err := ask(prompt)
			if err != nil {
				return "", err
			}
			if i > 0 && answer != secret {
				return "", errors.New("the passphrases differ")
			}
			secret = answer
		}
	}
	l.secret = func() string { return secret }
	return secret, nil
}

func ask(prompt string) (string, error) {
	fd := int(os.Stdin.Fd())
	if !term.IsTerminal(fd) {
		return "", fmt.Errorf("needs a passphrase: name a passphrase file, set %s, or run at a terminal", PassphraseVariable)
	}
	// In raw mode Ctrl-C ends the line, so the terminal gets its echo back however the prompt ends.
	state, err := term.MakeRaw(fd)
	if err != nil {
		return "", err
	}
	answer, err := term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{os.Stdin, os.Stderr}, "").ReadPassword(prompt)
	if errors.Is(err, io.EOF) {
		err = errors.New("no passphrase was entered")
	}
	return answer, errors.Join(err, term.Restore(fd, state))
}
