package tomlfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

type sample struct {
	Version int `toml:"version"`
	Groups  []struct {
		Name  string `toml:"name"`
		Seats []struct {
			Port int `toml:"port"`
		} `toml:"seat"`
	} `toml:"group"`
}

func readText(t *testing.T, text string) (*File, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "f.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Read(path, 1, new(sample))
}

func TestReadNamesTheLine(t *testing.T) {
	for text, want := range map[string]string{
		"":                                   "f.toml: version: missing",
		"\nversion = 2\nnew = true":          "f.toml:2: version: 2 is unknown",
		"version = 1\n[[group]]\nnom = 'a'":  `f.toml:3: unknown key "group.nom"`,
		"version = 1\n[[group]]\nname = 3":   "f.toml:3:",
		"version = 1\n\n[[group]\nname = ''": "f.toml:3:",
	} {
		if _, err := readText(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestErrorfFindsTheKeyOrItsTable(t *testing.T) {
	f, err := readText(t, "\ufeffversion = 1\r\n[[group]]\n[[group.seat]]\n[[group]]\nname = 'b'\n[[group.seat]]\nport = 1\n")
	if err != nil {
		t.Fatal(err)
	}
	for key, want := range map[string]string{
		"version": ":1:", "group[0].name": ":2:", "group[1].name": ":5:", "group[1].seat[0].port": ":7:", "absent": "f.toml: absent:",
	} {
		if got := f.Errorf(key, "bad").Error(); !strings.Contains(got, want) {
			t.Errorf("%s: got %q, want %q", key, got, want)
		}
	}
}

func TestKeysThatDifferOnlyInCaseAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"Version = 1":                                     `:2: "Version" would replace "version"`,
		"[[group]]\nname = 'a'\nName = 'b'":               `:4: "Name" would replace "name"`,
		"[[group]]\nname = 'a'\n[[Group]]\nname = 'b'":    `:4: "Group" would replace "group"`,
		"[[group]]\n[[group.seat]]\n[[group.SEAT]]":       `:4: "SEAT" would replace "seat"`,
		"[[group]]\nseat = [{port = 1}]\n[[group.Seat]]":  `:4: "Seat" would replace "seat"`,
		"group = [{seat = [{port = 1, 'PORT' = 2}]}]":     `:2: "PORT" would replace "port"`,
		"group = [{name = 'a', seat = [{}], Name = 'b'}]": `:2: "Name" would replace "name"`,
	} {
		if _, err := readText(t, "version = 1\n"+text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestALoneKeyIsReadInAnyCase(t *testing.T) {
	if _, err := readText(t, "version = 1\ngroup = [{name = 'a'}, {Name = 'b'}]"); err != nil {
		t.Error(err)
	}
	f, err := readText(t, "VERSION = 1\n[[Group]]\nname = 'a'\n[[Group]]\nName = 'b'")
	if err != nil || !f.Has("version") || !f.Has("group[1].name") {
		t.Errorf("%v", err)
	}
}
