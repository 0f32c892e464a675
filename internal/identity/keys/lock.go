package keys

import (
	"bytes"
	"crypto/sha256"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"filippo.io/age"
	"filippo.io/age/armor"

	"quorate/internal/base/durable"
	"quorate/internal/base/infile"
)

const ageHeader = "age-encryption.org/"

// IsEncrypted reports whether the contents of a key file are in one of age's two forms.
func IsEncrypted(data []byte) bool {
	return bytes.HasPrefix(data, []byte(ageHeader)) || isArmored(data)
}

func isArmored(data []byte) bool { return bytes.HasPrefix(bytes.TrimSpace(data), []byte(armor.Header)) }

// Lock holds the secret of key files. It takes it from File, or else from Command, the environment or a prompt, only
// when it meets an encrypted file. It remembers the secret, and asks its file or command again for a key that this
// doesn't open, such as one that was added to a running host. It also remembers the files that it has opened, so that
// reading one again asks no plugin. The zero value is ready for use.
//
// The secret is a passphrase, an identity from age-keygen, or the identity of an age plugin. A passphrase is stretched
// with scrypt, which takes about a second and 256 MiB for each file. An identity needs no stretching, and so suits a
// process that opens the keys of many groups.
type Lock struct {
	File    string
	Command string // a shell command that prints the secret, as a client of a KMS does
	Dir     string // where Command runs; the working folder if empty
	// New passes over the environment, which has the secret that is being replaced.
	New bool

	mu    sync.Mutex // also lets only one scrypt at a time take its memory
	plain bool
	// secret is a function so that printing a Lock can't reveal it.
	secret func() secret
	proven bool                                // that secret has opened a file
	opened map[[sha256.Size]byte]func() []byte // by the hash of the encrypted file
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
	data, err := l.open(path)
	block, _ := pem.Decode(data)
	return block, err
}

// open returns the PEM text of a key file.
func (l *Lock) open(path string) ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	data, err := infile.Read(path)
	if err != nil {
		return nil, err
	}
	if IsEncrypted(data) {
		if data, err = l.decryptOnce(path, data); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if block, _ := pem.Decode(data); block == nil {
		return nil, fmt.Errorf("%s: not a key file", path)
	}
	return data, nil
}

func (l *Lock) encrypt(path string, data []byte) ([]byte, error) {
	secret, err := l.obtain("New passphrase for "+path+": ", "The same again: ")
	if err != nil {
		return nil, err
	}
	if err := l.checkMeant(secret); err != nil {
		return nil, err
	}
	recipient, err := secret.recipient()
	if err != nil {
		return nil, err
	}
	sealing, err := age.EncryptReader(bytes.NewReader(data), recipient)
	if err != nil {
		return nil, err
	}
	sealed, err := io.ReadAll(sealing)
	if err != nil {
		return nil, err
	}
	return sealed, l.checkOpens(secret, sealed)
}

var errNoChecksum = errors.New("nothing was written: a command or a pipe can lock a key only with an age identity, " +
	"since any other text may be the message of an error; see that it works, and have it print what age-keygen makes")

// checkMeant refuses a secret that a program has printed, unless something shows that it is one. A client of a KMS may print an
// error and exit with 0, each time alike. An identity has a checksum, and a passphrase that has opened a key is the owner's already.
func (l *Lock) checkMeant(s secret) error {
	identities, err := identitiesOf(s.text)
	if err == nil && len(identities) == 0 && l.isPrinted() && (l.New || !l.proven) {
		return errNoChecksum
	}
	return err
}

// checkOpens tries a file that depends on another program, before it becomes the only copy of a key. A command may
// print something else each time, and a KMS may let its caller encrypt, but not decrypt.
func (l *Lock) checkOpens(s secret, sealed []byte) (err error) {
	switch {
	case l.command() != "":
		s, err = l.fetch()
	case !s.isPlugin():
		return nil
	}
	if err == nil {
		_, err = s.open(sealed)
	}
	if err != nil {
		return fmt.Errorf("nothing was written, since the key could not be opened again: %w", err)
	}
	return nil
}

func (l *Lock) decryptOnce(path string, data []byte) ([]byte, error) {
	hash := sha256.Sum256(data)
	if opened := l.opened[hash]; opened != nil {
		return opened(), nil
	}
	opened, err := l.decrypt(path, data)
	if err != nil {
		return nil, err
	}
	if l.opened == nil {
		l.opened = map[[sha256.Size]byte]func() []byte{}
	}
	l.opened[hash] = func() []byte { return opened }
	return opened, nil
}

func (l *Lock) decrypt(path string, data []byte) ([]byte, error) {
	remembered := l.secret != nil
	secret, err := l.obtain("Passphrase for " + path + ": ")
	if err != nil {
		return nil, err
	}
	opened, err := secret.open(data)
	if errors.Is(err, errWrongPassphrase) && remembered && l.canAskAgain() {
		fresh, err := l.fetch()
		if err != nil {
			return nil, err
		}
		return fresh.open(data)
	}
	l.proven = l.proven || err == nil
	return opened, err
}
