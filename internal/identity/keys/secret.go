package keys

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"runtime/debug"
	"strings"
	"unicode"
	"unicode/utf8"

	"filippo.io/age"
	"filippo.io/age/armor"

	"quorate/internal/base/infile"
)

const (
	ageSecretKey  = "AGE-SECRET-KEY-"
	minPassphrase = 8
	maxWorkFactor = 20 // a damaged or foreign file may ask scrypt for no more than 1 GiB
)

// notASecret finds what age takes for a recipient, or hands to a plugin. Others may know that text.
var notASecret = regexp.MustCompile(`\bage1[a-z0-9]{50}|\bssh-(?:ed25519|rsa) AAAA|AGE-PLUGIN-`)

var errWrongPassphrase = errors.New("wrong passphrase")

// secret is a passphrase, or a list of age identities.
type secret struct {
	text string // as its owner sees it; new keys are locked with this
	raw  string // its file's bytes, if they differ; keys of release 0.4.0 and before are locked with those
}

func secretInFile(data []byte) (secret, error) {
	decoded, err := infile.Text(data)
	s := secret{text: strings.TrimRight(decoded, "\r\n")}
	if raw := strings.TrimRight(string(data), "\r\n"); raw != s.text {
		s.raw = raw
	}
	return s, err
}

func (s secret) open(data []byte) ([]byte, error) {
	opened, err := openWith(s.text, data)
	if err != nil && s.raw != "" {
		if opened, rawErr := openWith(s.raw, data); rawErr == nil {
			return opened, nil
		}
	}
	return opened, err
}

func openWith(text string, data []byte) ([]byte, error) {
	identities, err := identitiesOf(text)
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
		return nil, errWrongPassphrase
	} else if err != nil {
		return nil, err
	}
	return io.ReadAll(opened)
}

// identitiesOf returns at least one. Any of them opens a file, and new files are for the first.
func identitiesOf(text string) ([]age.Identity, error) {
	if strings.Contains(text, ageSecretKey) {
		identities, err := age.ParseIdentities(strings.NewReader(text))
		if err != nil {
			return nil, errors.New("the age identity is damaged") // age's own message may quote it
		}
		return identities, nil
	}
	identity, err := age.NewScryptIdentity(text)
	if err != nil {
		return nil, err
	}
	identity.SetMaxWorkFactor(maxWorkFactor)
	return []age.Identity{identity}, nil
}

func (s secret) recipient() (age.Recipient, error) {
	identities, err := identitiesOf(s.text)
	if err != nil {
		return nil, err
	}
	switch identity := identities[0].(type) {
	case *age.X25519Identity:
		return identity.Recipient(), nil
	case *age.HybridIdentity:
		return identity.Recipient(), nil
	}
	if err := checkNewPassphrase(s.text); err != nil {
		return nil, err
	}
	return age.NewScryptRecipient(s.text)
}

// checkNewPassphrase refuses one that is weak, or that its owner could not write down and type again.
func checkNewPassphrase(text string) error {
	switch {
	case notASecret.MatchString(text):
		return errors.New("that is a public key or a plugin's identity, and no secret; give a passphrase, or the file that age-keygen wrote")
	case strings.ContainsAny(text, "\x00\uFFFD"):
		return errors.New("the passphrase is not UTF-8 text; save its file as UTF-8")
	case strings.ContainsAny(text, "\r\n"):
		return errors.New("a passphrase is one line, and this has several; is it the right file?")
	case strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }):
		return errors.New("the passphrase has a character that doesn't show, such as a tab or a no-break space; type it again")
	case strings.TrimSpace(text) != text:
		return errors.New("the passphrase begins or ends with a space, which doesn't show when it is written down; remove it")
	case utf8.RuneCountInString(text) < minPassphrase:
		return fmt.Errorf("a passphrase needs at least %d characters", minPassphrase)
	}
	return nil
}
