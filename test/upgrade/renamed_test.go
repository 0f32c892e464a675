package upgrade

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/core/treasury"
)

// renamed is a group of 0.1.0 that renamed the requester, paid some ids, and named it back.
type renamed struct{ *cluster }

func rename(t *testing.T, ids ...string) renamed {
	old := v010.program(t)
	c := renamed{start(t, setup{founder: old, signers: old})}
	policy := c.say(old, "rules", "show", "--toml")
	call := func(name string) {
		file := c.write(fmt.Sprintf("version = 1\n[[requester]]\nname = '%s'\n%s", name, policy[strings.LastIndex(policy, "key ="):]))
		for _, key := range c.keys[:5] {
			c.say(old, "rules", "propose", file, "--key", key)
		}
	}
	call("interim")
	for _, id := range ids {
		c.say(old, withdrawal(id)...)
	}
	call("test")
	return c
}

func withdrawal(id string) []string {
	return []string{"withdraw", "--id", id, "--to", payee(id), "--amount", "7000", "--wait"}
}

func (c renamed) say(program string, args ...string) string {
	c.t.Helper()
	out, err := c.run(program, args...)
	c.must(err)
	return string(out)
}

func (c renamed) write(text string) string {
	file := filepath.Join(c.t.TempDir(), "file")
	c.must(os.WriteFile(file, []byte(text), 0o600))
	return file
}

func (c renamed) wantPaid(requests int) {
	if all := c.say(present, "list", "--json", "--key", c.keys[0]); strings.Count(all, `"confirmed"`) != requests || strings.Count(all, `"id"`) != requests {
		c.t.Errorf("%d withdrawals became %s", requests, all)
	}
}

// Overruling the last two would cost them their data, and leave four to go on.
func TestFiveUpgradedSignersWithOneDownWaitAtARetry(t *testing.T) {
	t.Parallel()
	c := rename(t, "invoice")
	c.kill(0, 1, 2, 3, 4, 5, 6)
	c.signers = v020.program(t)
	c.restart(0, 1, 2, 3, 4, 5, 6)
	c.must(c.WaitReady(c.ctx))
	c.kill(0, 1, 2, 3, 4)
	c.upgrade(0, 1, 2, 3, 4)
	c.must(c.WaitReady(c.ctx))
	c.kill(0, 1, 2, 3, 4) // a running signer takes a moment to see that a link is down
	c.restart(0, 1, 2, 3)
	c.await("six ready signers", func() bool {
		out, _ := c.run(present, "health", "--json")
		return strings.Count(string(out), `"phase":"ready"`) == 6
	})
	undo := c.onlyThrough(6)
	_, _ = c.run(c.signers, append(withdrawal("invoice"), "--timeout", "3s")...) // the order stops
	undo()
	c.awaitHealthSays("waits for a quorum that runs this release")
	c.kill(5, 6)
	c.upgrade(5, 6)
	c.awaitPlanVersion(treasury.Version)
	c.restart(4)
	c.must(c.WaitReady(c.ctx))
	c.wantPaid(1)
	c.wantNothingSetAside()
}

// No release's command line may call those ids unknown, or pay them again.
func TestWhat010PaidUnderARetiredNameIsNeverUnknown(t *testing.T) {
	t.Parallel()
	c := rename(t, "first", "second", "present", "row")
	programs := map[string]string{"first": c.founder, "second": v020.program(t), "present": present}
	c.kill(0, 1, 2, 3, 4, 5, 6)
	c.upgrade(0, 1, 2, 3, 4, 5, 6)
	c.must(c.WaitReady(c.ctx))
	c.awaitPlanVersion(treasury.Version)

	for id, program := range programs {
		_, err := c.run(program, "status", id)
		exit, failed := errors.AsType[*exec.ExitError](err)
		if !failed || !strings.Contains(err.Error(), "send the same withdrawal again") || strings.Contains(err.Error(), "has no request") ||
			(exit.ExitCode() == 3) != (program == present) {
			t.Errorf("the %s program's status: %v", id, err)
		}
		c.say(program, withdrawal(id)...)
		if out := c.say(program, "status", id); !strings.Contains(out, "confirmed") {
			t.Errorf("after the %s program's retry: %s", id, out)
		}
	}
	out := c.say(present, "withdraw", "--file", c.write(fmt.Sprintf("id,address,amount\nrow,%s,7000\nnew,%s,7000\n", payee("row"), payee("new"))))
	if !strings.Contains(out, "1 of the new rows may have been sent before") || !strings.Contains(out, "2 confirmed") {
		t.Errorf("a payout file: %s", out)
	}
	c.wantPaid(5)
}
