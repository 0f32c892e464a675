package config

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAByteOrderMarkIsNoPartOfTheToken(t *testing.T) {
	const token = "0123456789abcdefgh"
	dir := folder(t)
	must(t, os.WriteFile(filepath.Join(dir, "token"), []byte("\ufeff"+token+"\r\n"), 0o600))
	c, err := check(t, dir, "[admin]", "[admin]\ntoken_file = 'token'")
	must(t, err)
	if c.AdminToken != token {
		t.Errorf("the token is %q", c.AdminToken)
	}
}
