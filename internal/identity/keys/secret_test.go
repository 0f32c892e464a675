package keys

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"filippo.io/age"
	"golang.org/x/text/encoding/unicode"
)

const phrase = "zwölf graue Reiher"

// asSaved returns a text in the encodings of Windows' editors.
func asSaved(t *testing.T, text string) []string {
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text + "\r\n")
	must(t, err)
	return []string{"\uFEFF" + text + "\r\n", wide}
}

// lockedWithBytes locks a key with exactly these bytes, at little cost.
func lockedWithBytes(t *testing.T, passphrase string) string {
	_, path := saved(t, Plain())
	plain, err := os.ReadFile(path)
	must(t, err)
	recipient, err := age.NewScryptRecipient(passphrase)
	must(t, err)
	recipient.SetWorkFactor(4)
	sealed, err := age.EncryptReader(bytes.NewReader(plain), recipient)
	must(t, err)
	data, err := io.ReadAll(sealed)
	must(t, err)
	must(t, os.WriteFile(path, data, 0o600))
	return path
}

func TestAKeyOpensWithThePassphraseThatItsFileShows(t *testing.T) {
	_, path := saved(t, lockWith(t, asSaved(t, phrase)[0]))
	t.Setenv(PassphraseVariable, phrase)
	_, err := Load(path, new(Lock))
	must(t, err)
}

func TestASecretOpensItsKeyHoweverItWasSaved(t *testing.T) {
	identity := newIdentity(t)
	_, byIdentity := saved(t, lockWith(t, identity))
	for text, path := range map[string]string{phrase: lockedWithBytes(t, phrase), identity: byIdentity} {
		for _, file := range asSaved(t, text) {
			_, err := Load(path, lockWith(t, file))
			must(t, err)
		}
	}
}

func TestAKeyThatWasLockedWithAFilesBytesStillOpens(t *testing.T) {
	for _, file := range append(asSaved(t, phrase), "zw\xf6lf graue Reiher\n", "two lines\nof text \n") {
		_, err := Load(lockedWithBytes(t, strings.TrimRight(file, "\r\n")), lockWith(t, file))
		must(t, err)
	}
}

func TestAPassphraseThatCannotBeWrittenDownLocksNothing(t *testing.T) {
	s, _ := saved(t, Plain())
	for file, want := range map[string]string{
		"zw\xf6lf graue Reiher":              "not UTF-8",
		"h\x00e\x00r\x00o\x00n\x00s\x00":     "not UTF-8",
		"version = 1\nnetwork = 'regtest'\n": "one line",
		"eleven\u00a0grey herons":            "doesn't show",
		"eleven grey herons \r\n":            "ends with a space",
		"密码三":                                "at least 8",
	} {
		wantError(t, s.Save(filepath.Join(t.TempDir(), "key"), lockWith(t, file)), want)
	}
}

func TestALockSeesASecretThatWasAddedToItsFile(t *testing.T) {
	first, second := newIdentity(t), newIdentity(t)
	lock := lockWith(t, first)
	_, old := saved(t, lock)
	_, added := saved(t, lockWith(t, second))
	_, err := Load(added, lock)
	wantError(t, err, "wrong passphrase")

	must(t, os.WriteFile(lock.File, []byte(first+second), 0o600))
	_, err = Load(added, lock)
	must(t, err)

	must(t, os.Remove(lock.File)) // as an operator may, once the host is up
	_, err = Load(old, lock)
	must(t, err)
}

func TestASilentPluginIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		back := make(chan struct{})
		defer close(back)
		_, err := inTime(func() (io.Reader, error) {
			<-back
			return nil, io.EOF
		})
		wantError(t, err, "the age plugin took over 2m")
	})
}
