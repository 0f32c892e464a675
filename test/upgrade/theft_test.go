package upgrade

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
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
	vote := func(args ...string) {
		for _, key := range keys[:5] {
			_, err := c.run(present, append(args, "--key", key)...)
			c.must(err)
		}
	}
	propose := func(policy string) {
		file := filepath.Join(t.TempDir(), "policy.toml")
		c.must(os.WriteFile(file, []byte(policy), 0o600))
		vote("rules", "propose", file)
	}
	shown, err := c.run(present, "rules", "show", "--toml")
	c.must(err)
	gathering := "version = 1\nshare_up_to = 10\nshare_wait = '1h'\n"
	requester := string(shown[bytes.Index(shown, []byte("[[requester]]")):])
	propose(gathering + requester)
	_, err = c.run(present, "withdraw", "--id", "loot", "--to", payee("loot"), "--amount", "7000")
	c.must(err)

	vote("pause")
	name, _, _ := strings.Cut(requester, "key =")
	propose(fmt.Sprintf("version = 1\n%skey = '%x'\n", name, chartertest.Key("spare").Public()))
	if _, err := c.run(present, "resume", "--key", keys[0]); err == nil || !strings.Contains(err.Error(), "--pay-waiting") {
		t.Fatalf("a vote to resume under version 2: %v", err)
	}
	_, err = c.run(present, "resume", "--key", keys[0], "--pay-waiting")
	c.must(err)

	upgrade(3, 4, 5, 6)
	c.await("plan version 3", func() bool { // the requester's key can no longer ask
		out, _ := c.run(present, "health", "--json", "--key", keys[0])
		return bytes.Count(out, []byte(`"phase":"ready"`)) == len(keys) && !bytes.Contains(out, []byte(`"plan_version":2`))
	})
	vote("resume")
	out, err := c.run(present, "balance", "--json", "--key", keys[0])
	c.must(err)
	var balance client.Balance
	if c.must(json.Unmarshal(out, &balance)); balance.Held != 7000 {
		t.Errorf("after the resume: %s", out)
	}
}
