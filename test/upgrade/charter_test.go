package upgrade

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAnOldClientPaysFromANewRegtestGroup(t *testing.T) {
	t.Parallel()
	old := v020.program(t)
	c := start(t, setup{founder: present, signers: present})
	out, err := c.run(old, "withdraw", "--id", "a", "--amount", "7000", "--wait", "--to", payee("a"))
	if err != nil || !bytes.Contains(out, []byte("confirmed")) {
		t.Errorf("%s, %v", out, err)
	}
}

// A client with a trial's charter signs just what it would send to that trial.
func TestAnUpgradedGroupPaysNothingThatWasSignedForATrial(t *testing.T) {
	t.Parallel()
	c := start(t, setup{founder: v020.program(t), signers: present})
	file := filepath.Join(c.dir, "charters", c.Directory().Treasuries[0].Name+".toml")
	production, err := os.ReadFile(file)
	c.must(err)
	withdraw := []string{"withdraw", "--id", "a", "--to", payee("a"), "--amount", "7000", "--timeout", "10s"}
	c.must(os.WriteFile(file, bytes.Replace(production, []byte("depth = 256"), []byte("depth = 255"), 1), 0o600))
	if _, err := c.run(present, withdraw...); err == nil || !strings.Contains(err.Error(), "signed for another charter") {
		t.Errorf("under the trial's charter: %v", err)
	}
	c.must(os.WriteFile(file, production, 0o600))
	if out, err := c.run(present, "list", "--json"); err != nil || len(out) > 0 {
		t.Errorf("the group has %s, %v", out, err)
	}
	_, err = c.run(present, withdraw...)
	c.must(err)
}
