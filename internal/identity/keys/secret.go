package keys

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime/debug"
	"strings"
	"unicode"
	"unicode/utf8"

	"filippo.io/age"
	"filippo.io/age/armor"
	"filippo.io/age/plugin"

	"quorate/internal/base/infile"
	"quorate/internal/base/sleep"
)

const (
	ageSecretKey  = "AGE-SECRET-KEY-"
	agePlugin     = "AGE-PLUGIN-"
	minPassphrase = 8
	maxWorkFactor = 20 // a damaged or foreign file may ask scrypt for no more than 1 GiB
)

// notASecret finds what age takes for a recipient. Others may know that text.
var notASecret = regexp.MustCompile(`\bage1[a-z0-9]{50}|\bssh-(?:ed25519|rsa) AAAA`)

// scryptHeader begins a file that a passphrase locks. Such a file has no other recipient.
var scryptHeader = regexp.MustCompile(`\A.*\n-> scrypt `)

var (
	errWrongPassphrase = errors.New("wrong passphrase")
	errDamagedIdentity = errors.New("the age identity is damaged")
)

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

func (s secret) isPlugin() bool { return strings.Contains(s.text, agePlugin) }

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
	if isArmored(data) {
		var err error
		if data, err = io.ReadAll(armor.NewReader(bytes.NewReader(data))); err != nil {
			return nil, err
		}
	}
	identities, err := identitiesOf(text)
	if scryptHeader.Match(data) {
		defer debug.FreeOSMemory() // or scrypt's 256 MiB would set the signer's heap target
		plugins := identities      // one may lock with a passphrase of its own
		identities, err = stretched(text)
		identities = append(identities, plugins...)
	}
	if err != nil {
		return nil, err
	} else if len(identities) == 0 {
		return nil, errWrongPassphrase
	}
	opened, err := inTime(func() (io.Reader, error) { return age.Decrypt(bytes.NewReader(data), identities...) })
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return nil, errWrongPassphrase
	} else if err != nil {
		return nil, err
	}
	return io.ReadAll(opened)
}

var errSilentPlugin = fmt.Errorf("the age plugin took over %v", commandTime)

// inTime gives a call that may ask a plugin as long as a command has. age can't end a plugin, which is left to itself.
func inTime(call func() (io.Reader, error)) (io.Reader, error) {
	ctx, cancel := context.WithTimeoutCause(context.Background(), commandTime, errSilentPlugin)
	defer cancel()
	return sleep.Await(ctx, call)
}

func stretched(passphrase string) ([]age.Identity, error) {
	identity, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return nil, err
	}
	identity.SetMaxWorkFactor(maxWorkFactor)
	return []age.Identity{identity}, nil
}

// identitiesOf returns none for a passphrase. Any of them opens a file, and new files are for the first.
func identitiesOf(text string) (identities []age.Identity, _ error) {
	if !strings.Contains(text, ageSecretKey) && !strings.Contains(text, agePlugin) {
		return nil, nil
	}
	for line := range strings.Lines(text) {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' {
			continue
		}
		identity, err := parseIdentity(line)
		if err != nil {
			return nil, errDamagedIdentity // age's own message may quote it
		}
		identities = append(identities, identity)
	}
	if len(identities) == 0 {
		return nil, errDamagedIdentity
	}
	return identities, nil
}

func parseIdentity(line string) (age.Identity, error) {
	if strings.HasPrefix(line, agePlugin) {
		return plugin.NewIdentity(line, plugin.NewTerminalUI(say, say))
	}
	identities, err := age.ParseIdentities(strings.NewReader(line))
	if err != nil {
		return nil, err
	}
	return identities[0], nil
}

// say passes on a plugin's message, such as a request to touch a token.
func say(format string, args ...any) { fmt.Fprintf(os.Stderr, format+"\n", args...) }

func (s secret) recipient() (age.Recipient, error) {
	identities, err := identitiesOf(s.text)
	if err != nil {
		return nil, err
	}
	if len(identities) > 0 {
		return recipientOf(identities[0])
	}
	if err := checkNewPassphrase(s.text); err != nil {
		return nil, err
	}
	return age.NewScryptRecipient(s.text)
}

func recipientOf(identity age.Identity) (age.Recipient, error) {
	switch identity := identity.(type) {
	case *age.X25519Identity:
		return identity.Recipient(), nil
	case *age.HybridIdentity:
		return identity.Recipient(), nil
	case *plugin.Identity:
		return identity.Recipient(), nil
	}
	return nil, fmt.Errorf("an age identity of the type %T can't lock a key", identity)
}

// checkNewPassphrase refuses one that is weak, or that its owner could not write down and type again.
func checkNewPassphrase(text string) error {
	switch {
	case text == "":
		return errors.New("the passphrase is empty")
	case notASecret.MatchString(text):
		return errors.New("that is a public key, and no secret; give a passphrase, or the file that age-keygen wrote")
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
