package keys

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"filippo.io/age"
	"filippo.io/age/plugin"
)

// ownPassphrase, as the plugin's identity, has it lock with scrypt, as age-plugin-batchpass does.
const ownPassphrase = "known to the plugin"

// TestMain makes this program an age plugin when it is run under that name. The plugin's identity names a file, which
// stands for a KMS: it has the secret, and a file beside it withdraws the right to decrypt.
func TestMain(m *testing.M) {
	if filepath.Base(os.Args[0]) != "age-plugin-vault" {
		os.Exit(m.Run())
	}
	inVault := func(file []byte) (*age.X25519Identity, error) {
		text, err := os.ReadFile(string(file))
		if err != nil {
			return nil, err
		}
		return age.ParseX25519Identity(string(text))
	}
	p, _ := plugin.New("vault")
	p.HandleIdentityAsRecipient(func(file []byte) (age.Recipient, error) {
		if string(file) == ownPassphrase {
			r, _ := age.NewScryptRecipient(ownPassphrase)
			r.SetWorkFactor(1)
			return r, nil
		}
		identity, err := inVault(file)
		if err != nil {
			return nil, err
		}
		return identity.Recipient(), nil
	})
	p.HandleIdentity(func(file []byte) (age.Identity, error) {
		if string(file) == ownPassphrase {
			return age.NewScryptIdentity(ownPassphrase)
		}
		if _, err := os.Stat(string(file) + ".denied"); err == nil {
			return nil, errors.New("access denied")
		}
		return inVault(file)
	})
	os.Exit(p.Main())
}

// newVault installs the plugin, and returns an identity of it and a way to withdraw the right to decrypt.
func newVault(t *testing.T) (identity string, deny func()) {
	t.Helper()
	dir := t.TempDir()
	self, err := os.Executable()
	must(t, err)
	must(t, os.Symlink(self, filepath.Join(dir, "age-plugin-vault")))
	t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
	secret, err := age.GenerateX25519Identity()
	must(t, err)
	file := filepath.Join(dir, "secret")
	must(t, os.WriteFile(file, []byte(secret.String()), 0o600))
	return "# from the plugin\r\n" + plugin.EncodeIdentity("vault", []byte(file)) + "\r\n", func() { must(t, os.WriteFile(file+".denied", nil, 0o600)) }
}

func wantKeys(t *testing.T, path string, lock *Lock, want *Signer) {
	t.Helper()
	got, err := Load(path, lock)
	must(t, err)
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%s has other keys", path)
	}
}

func wantNothingSaved(t *testing.T, lock *Lock, reason string) {
	t.Helper()
	s, err := NewSigner()
	must(t, err)
	path := filepath.Join(t.TempDir(), "key")
	wantError(t, s.Save(path, lock), reason)
	if _, err := os.Stat(path); err == nil {
		t.Errorf("a key was written in spite of: %s", reason)
	}
}

func TestAPluginGuardsAKey(t *testing.T) {
	identity, deny := newVault(t)
	s, path := saved(t, lockWith(t, identity))
	wantKeys(t, path, lockWith(t, identity), s)
	wantKeys(t, path, lockWith(t, newIdentity(t)+identity), s)

	deny()
	_, err := Load(path, lockWith(t, identity))
	wantError(t, err, "access denied")
	wantNothingSaved(t, lockWith(t, identity), "could not be opened again")

	t.Setenv("PATH", t.TempDir())
	_, err = Load(path, lockWith(t, identity))
	wantError(t, err, `"vault" plugin not found`)
}

func TestAPluginMayLockWithAPassphrase(t *testing.T) {
	newVault(t)
	identity := plugin.EncodeIdentity("vault", []byte(ownPassphrase))
	s, path := saved(t, lockWith(t, identity))
	wantKeys(t, path, lockWith(t, identity), s)
}

func TestACommandGivesTheSecret(t *testing.T) {
	file := lockWith(t, newIdentity(t))
	command := func() *Lock { return &Lock{Command: "echo >>runs; cat secret", Dir: filepath.Dir(file.File)} }
	s, path := saved(t, command())
	wantKeys(t, path, file, s)

	runs := filepath.Join(filepath.Dir(file.File), "runs")
	must(t, os.Remove(runs))
	running := command()
	wantKeys(t, path, running, s)
	wantKeys(t, path, running, s)
	if lines, _ := os.ReadFile(runs); len(lines) != 1 {
		t.Errorf("it ran %d times for two files", len(lines))
	}

	// A running signer is given a key under a newer secret.
	must(t, os.WriteFile(file.File, []byte(newIdentity(t)), 0o600))
	later, laterPath := saved(t, command())
	wantKeys(t, laterPath, running, later)

	t.Setenv(PassphraseVariable, "")
	t.Setenv(CommandVariable, "cat "+file.File)
	wantKeys(t, laterPath, new(Lock), later)
	wantKeys(t, laterPath, &Lock{File: file.File, Command: "false"}, later)
}

func TestABadCommandLocksNothing(t *testing.T) {
	for command, reason := range map[string]string{
		"echo a long passphrase; exit 3": "exit status 3",
		"true":                           "printed nothing",
		"yes":                            "over 64 KiB",
		"echo null":                      "only with an age identity",
		`echo '{"errors":["permission denied"]}'`: "only with an age identity",
		"head -c 60 first":                        "identity is damaged",
		"cat first && cp second first":            "could not be opened again",
	} {
		dir := t.TempDir()
		for _, file := range []string{"first", "second"} {
			must(t, os.WriteFile(filepath.Join(dir, file), []byte(newIdentity(t)), 0o600))
		}
		wantNothingSaved(t, &Lock{Command: command, Dir: dir}, reason)
	}
}

func TestAnErrorInAPipeLocksNothing(t *testing.T) {
	r, w, err := os.Pipe()
	must(t, err)
	_, err = w.WriteString("permission denied\n")
	must(t, errors.Join(err, w.Close()))
	wantNothingSaved(t, &Lock{File: fmt.Sprint("/dev/fd/", r.Fd())}, "only with an age identity")
	must(t, r.Close())
}

func TestACommandsPassphraseOpensItsKeyAndThenLocksAnother(t *testing.T) {
	s, path := saved(t, lockWith(t, "a long passphrase"))
	command := &Lock{Command: "echo a long passphrase"}
	wantKeys(t, path, command, s)
	further, path := saved(t, command)
	wantKeys(t, path, command, further)
}

func TestRewrapDeletesTheDraftOfAKilledRun(t *testing.T) {
	from, to := lockWith(t, newIdentity(t)), lockWith(t, newIdentity(t))
	_, path := saved(t, from)
	own := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+"20240131")
	must(t, os.WriteFile(own, nil, 0o600))
	for range 2 { // the second finds the file done
		must(t, os.WriteFile(filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+"1732051807568877293"), nil, 0o600))
		r, err := Rewrap(path, from, to)
		must(t, err)
		must(t, r.Save())
		if left, _ := filepath.Glob(filepath.Join(filepath.Dir(path), ".*")); !slices.Equal(left, []string{own}) {
			t.Errorf("the hidden files are %v", left)
		}
	}
}

func TestRewrapChangesOnlyTheLock(t *testing.T) {
	identity, _ := newVault(t)
	locks := []*Lock{Plain(), lockWith(t, "a long passphrase"), lockWith(t, identity), {Command: "cat " + lockWith(t, newIdentity(t)).File}}
	s, path := saved(t, locks[0])
	link := path + ".link"
	must(t, errors.Join(os.Chmod(path, 0o640), os.Symlink(path, link)))
	for i, to := range locks[1:] {
		before, _ := os.ReadFile(path)
		r, err := Rewrap(link, locks[i], to)
		must(t, err)
		if now, _ := os.ReadFile(path); !bytes.Equal(now, before) {
			t.Fatal("the file changed before it was saved")
		}
		must(t, r.Save())
		wantKeys(t, path, to, s)
		if i == 0 {
			continue
		}
		_, err = Load(path, locks[i])
		wantError(t, err, "wrong passphrase")
		if again, err := Rewrap(link, locks[i], to); err != nil || !again.Done() {
			t.Errorf("a second run: %v, done %v", err, again.Done())
		}
	}
	if info, _ := os.Stat(path); info.Mode().Perm() != 0o640 {
		t.Errorf("the mode is %v", info.Mode())
	}
}

func TestANewLockIgnoresTheEnvironment(t *testing.T) {
	t.Setenv(PassphraseVariable, strings.TrimSpace(newIdentity(t)))
	_, path := saved(t, new(Lock))
	_, err := Rewrap(path, new(Lock), &Lock{New: true})
	wantError(t, err, "needs a passphrase")
}
