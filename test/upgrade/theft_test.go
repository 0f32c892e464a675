package upgrade

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"quorate/client"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/identity/directory"
	"quorate/internal/lab/knownbug"
)

// theft is a group under version 2 of the plan, which holds nothing. It is paused, with a stolen key
// removed and that key's request waiting.
type theft struct {
	*cluster
	old  string
	keys []string
	loot int64
}

func rob(t *testing.T, upgraded int) *theft {
	old := v020.program(t)
	c := &theft{cluster: start(t, setup{founder: old, signers: old}), old: old}
	c.upgradeUpTo(upgraded)
	var err error
	c.keys, err = filepath.Glob(filepath.Join(c.dir, "hosts/*/*.key"))
	c.must(err)
	shown, err := c.run(present, "rules", "show", "--toml")
	c.must(err)

	// The request waits while coins are merged, and without the ledger that can't end before the pause.
	c.loot = c.balance().Spendable
	c.must(c.Ledger(0).Kill())
	_, err = c.run(old, "withdraw", "--id", "loot", "--to", payee("loot"), "--amount", fmt.Sprint(c.loot))
	c.must(err)
	c.vote("pause")
	c.must(c.Ledger(0).Restart())

	name, _, _ := strings.Cut(string(shown[bytes.Index(shown, []byte("[[requester]]")):]), "key =")
	file := filepath.Join(t.TempDir(), "policy.toml")
	c.must(os.WriteFile(file, fmt.Appendf(nil, "version = 1\n%skey = '%x'\n", name, chartertest.Key("spare").Public()), 0o600))
	said, err := exec.CommandContext(c.ctx, present, "rules", "propose", file, "--key", c.keys[0], "--dir", c.dir).CombinedOutput()
	if err != nil || !bytes.Contains(said, []byte("tell every operator to stay paused")) {
		t.Errorf("removing the key: %v\n%s", err, said)
	}
	c.vote("rules", "propose", file)
	return c
}

func (c *theft) upgradeUpTo(signers int) {
	for signer := len(c.upgraded); signer < signers; signer++ {
		c.kill(signer)
		c.upgrade(signer)
		c.must(c.WaitReady(c.ctx))
	}
}

// vote is by five, of whom two have not upgraded.
func (c *theft) vote(args ...string) {
	for i, key := range c.keys[:5] {
		_, err := c.run([]string{present, present, present, c.old, c.old}[i], append(args, "--key", key)...)
		c.must(err)
	}
}

// resumeVia has five operators vote with the command of 0.2.0, at a signer of that release. The last
// vote's answer doesn't matter: that signer may be left behind by it.
func (c *theft) resumeVia(signer int) {
	defer c.onlyThrough(signer)()
	for i, key := range c.keys[:5] {
		if _, err := c.run(c.old, "resume", "--key", key, "--timeout", "3s"); i < 4 {
			c.must(err)
		}
	}
}

// onlyThrough sends every call of a command line to one signer, until undo.
func (c *theft) onlyThrough(signer int) (undo func()) {
	file := filepath.Join(c.dir, directory.FileName)
	text, err := os.ReadFile(file)
	c.must(err)
	api := regexp.MustCompile(`api = ['"][^'"]+['"]`)
	c.must(os.WriteFile(file, api.ReplaceAllLiteral(text, api.FindAll(text, -1)[signer]), 0o600))
	return func() { c.must(os.WriteFile(file, text, 0o600)) }
}

func (c *theft) balance() (b client.Balance) {
	out, err := c.run(present, "balance", "--json", "--key", c.keys[0])
	c.must(err)
	c.must(json.Unmarshal(out, &b))
	return b
}

func (c *theft) wantHeld() {
	if b := c.balance(); b.Held != c.loot || b.Owed != 0 {
		c.t.Errorf("the removed key's request is not held: %+v", b)
	}
}

func (c *theft) awaitUpgrade() {
	c.await("a later plan", func() bool { // the requester's key can no longer ask
		out, _ := c.run(present, "health", "--json", "--key", c.keys[0])
		return bytes.Count(out, []byte(`"phase":"ready"`)) == len(c.keys) && !bytes.Contains(out, []byte(`"plan_version":2`))
	})
}

func TestAnUpgradedSignerTakesNoResumeThatWouldPayAThief(t *testing.T) {
	t.Parallel()
	c := rob(t, 3)
	if _, err := c.run(present, "resume", "--key", c.keys[0]); err == nil || !strings.Contains(err.Error(), "quorate resume --pay-waiting") {
		t.Errorf("this release's resume: %v", err)
	}
	var pending struct{ Digest string }
	undo := c.onlyThrough(6)
	out, err := c.run(c.old, "resume", "--json", "--key", c.keys[6])
	c.must(errors.Join(err, json.Unmarshal(out, &pending)))
	undo()
	if _, err := c.run(present, "rules", "approve", pending.Digest, "--key", c.keys[0]); err == nil || !strings.Contains(err.Error(), "quorate resume --pay-waiting") {
		t.Errorf("this release's approval of a pending resume: %v", err)
	}
	undo = c.onlyThrough(0)
	for program, args := range map[string][]string{c.old: {"resume"}, present: {"resume", "--pay-waiting"}} {
		for _, key := range c.keys[:5] {
			if _, err := c.run(program, append(args, "--key", key)...); err == nil || !strings.Contains(err.Error(), "may be a removed key's") {
				t.Fatalf("%v under version 2: %v", args, err)
			}
		}
	}
	undo()
	c.upgradeUpTo(7)
	c.awaitUpgrade()
	c.vote("resume")
	c.wantHeld()
}

func TestFiveUpgradedSignersHoldAThiefsRequestWhoeverTookTheResume(t *testing.T) {
	t.Parallel()
	c := rob(t, 5)
	c.resumeVia(6)
	c.wantHeld()
	for _, signer := range []int{5, 6} {
		_ = c.Signer(signer).Kill() // it may have stopped, and asked for an upgrade
		c.upgrade(signer)
	}
	c.awaitUpgrade()
	c.wantHeld()
	_, err := c.run(present, "audit", "--key", c.keys[0])
	c.must(err)
}

func TestFourUpgradedSignersHoldAThiefsRequestWhoeverTookTheResume(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the removed key's request is not held")
	c := rob(t, 4)
	c.resumeVia(6)
	c.wantHeld()
}
