package keys

import (
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"filippo.io/age"
	"filippo.io/age/armor"
	"golang.org/x/term"

	"quorate/internal/base/durable"
	"quorate/internal/base/infile"
)

// PassphraseVariable is the environment variable that a Lock reads when it has no file.
const PassphraseVariable = "QUORATE_PASSPHRASE"

const ageHeader = "age-encryption.org/"

// IsEncrypted reports whether the contents of a key file are in one of age's two forms.
func IsEncrypted(data []byte) bool {
	return bytes.HasPrefix(data, []byte(ageHeader)) || isArmored(data)
}

func isArmored(data []byte) bool { return bytes.HasPrefix(bytes.TrimSpace(data), []byte(armor.Header)) }

// Lock holds the secret of key files. It takes it from File, or else from the environment, or else
// from a prompt, only when it meets an encrypted file. It remembers the secret, and reads File again for a
// key that this doesn't open, such as one that was added to a running host. The zero value is ready for use.
//
// The secret is a passphrase, or an identity from age-keygen. A passphrase is stretched with scrypt,
// which takes about a second and 256 MiB for each file. An identity needs no stretching, and so
// suits a process that opens the keys of many groups.
type Lock struct {
	File string

	mu    sync.Mutex // also lets only one scrypt at a time take its memory
	plain bool
	// secret is a function so that printing a Lock can't reveal it.
	secret func() secret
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
	recipient, err := secret.recipient()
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
	remembered := l.secret != nil
	secret, err := l.obtain("Passphrase for " + path + ": ")
	if err != nil {
		return nil, err
	}
	opened, err := secret.open(data)
	if errors.Is(err, errWrongPassphrase) && remembered && l.canReread() {
		fresh, err := l.readFile()
		if err != nil {
			return nil, err
		}
		return fresh.open(data)
	}
	return opened, err
}

// canReread is false for a pipe, which gives its secret once, and may then block.
func (l *Lock) canReread() bool {
	info, err := os.Stat(l.File)
	return err == nil && info.Mode().IsRegular()
}

func (l *Lock) readFile() (secret, error) {
	data, err := infile.Read(l.File)
	if err != nil {
		return secret{}, fmt.Errorf("passphrase file: %w", err)
	}
	return secretInFile(data)
}

// obtain returns the secret, and remembers it.
func (l *Lock) obtain(prompts ...string) (s secret, err error) {
	switch s.text = os.Getenv(PassphraseVariable); {
	case l.secret != nil:
		return l.secret(), nil
	case l.File != "":
		s, err = l.readFile()
	case s.text == "":
		s.text, err = askAll(prompts)
	}
	if err == nil {
		l.secret = func() secret { return s }
	}
	return s, err
}

// askAll needs the same answer to every prompt.
func askAll(prompts []string) (agreed string, err error) {
	for i, prompt := range prompts {
		answer, err := ask(prompt)
		if err != nil {
			return "", err
		}
		if i > 0 && answer != agreed {
			return "", errors.New("the passphrases differ")
		}
		agreed = answer
	}
	return agreed, nil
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
