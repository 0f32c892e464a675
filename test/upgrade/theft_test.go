package upgrade

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"quorate/client"
	"quorate/internal/identity/charter/chartertest"
)

// Version 2 of the plan holds nothing, so the runbook for a stolen key must not get past the resume.
func TestATheftDuringTheUpgradeIsNotPaid(t *testing.T) {
	t.Parallel()
	old := v020.program(t)
	c := start(t, setup{founder: old, signers: old})
	upgrade := func(signers ...int) {
		for _, signer := range signers {
			c.kill(signer)
			c.upgrade(signer)
			c.must(c.WaitReady(c.ctx))
		}
	}
	upgrade(0, 1, 2)
	keys, err := filepath.Glob(filepath.Join(c.dir, "hosts/*/*.key"))
	c.must(err)
	vote := func(args ...string) { // by five, of whom two have not upgraded
		for i, key := range keys[:5] {
			_, err := c.run([]string{present, present, present, old, old}[i], append(args, "--key", key)...)
			c.must(err)
		}
	}
	balance := func() (b client.Balance) {
		out, err := c.run(present, "balance", "--json", "--key", keys[0])
		c.must(err)
		c.must(json.Unmarshal(out, &b))
		return b
	}
	shown, err := c.run(present, "rules", "show", "--toml")
	c.must(err)

	// The request waits while coins are merged, and without the ledger that can't end before the pause.
	loot := balance().Spendable
	c.must(c.Ledger(0).Kill())
	_, err = c.run(old, "withdraw", "--id", "loot", "--to", payee("loot"), "--amount", fmt.Sprint(loot))
	c.must(err)
	vote("pause")
	c.must(c.Ledger(0).Restart())

	name, _, _ := strings.Cut(string(shown[bytes.Index(shown, []byte("[[requester]]")):]), "key =")
	file := filepath.Join(t.TempDir(), "policy.toml")
	c.must(os.WriteFile(file, fmt.Appendf(nil, "version = 1\n%skey = '%x'\n", name, chartertest.Key("spare").Public()), 0o600))
	said, err := exec.CommandContext(c.ctx, present, "rules", "propose", file, "--key", keys[0], "--dir", c.dir).CombinedOutput()
	if err != nil || !bytes.Contains(said, []byte("tell every operator to stay paused")) {
		t.Errorf("removing the key: %v\n%s", err, said)
	}
	vote("rules", "propose", file)

	// Four votes gather, and neither way of adding the fifth works.
	var pending struct{ Digest string }
	for _, key := range keys[4:] {
		out, err := c.run(old, "resume", "--json", "--key", key)
		c.must(errors.Join(err, json.Unmarshal(out, &pending)))
	}
	_, err = c.run(present, "resume", "--key", keys[1], "--pay-waiting")
	c.must(err)
	for _, args := range [][]string{{"resume"}, {"rules", "approve", pending.Digest}} {
		if _, err := c.run(present, append(args, "--key", keys[0])...); err == nil || !strings.Contains(err.Error(), "quorate resume --pay-waiting") {
			t.Fatalf("%v under version 2: %v", args, err)
		}
	}

	upgrade(3, 4, 5, 6)
	c.await("plan version 3", func() bool { // the requester's key can no longer ask
		out, _ := c.run(present, "health", "--json", "--key", keys[0])
		return bytes.Count(out, []byte(`"phase":"ready"`)) == len(keys) && !bytes.Contains(out, []byte(`"plan_version":2`))
	})
	vote("resume")
	if b := balance(); b.Held != loot || b.Owed != 0 {
		t.Errorf("after the resume: %+v", b)
	}
}
