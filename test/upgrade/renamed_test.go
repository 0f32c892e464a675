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

// Release 0.1.0 renames the requester, pays, and names it back. No release's command line may then call
// those ids unknown, or pay them again.
func TestWhat010PaidUnderARetiredNameIsNeverUnknown(t *testing.T) {
	t.Parallel()
	old := v010.program(t)
	c := start(t, setup{founder: old, signers: old})
	run := func(program string, args ...string) string {
		out, err := c.run(program, args...)
		c.must(err)
		return string(out)
	}
	write := func(text string) string {
		file := filepath.Join(t.TempDir(), "file")
		c.must(os.WriteFile(file, []byte(text), 0o600))
		return file
	}
	keys, err := filepath.Glob(filepath.Join(c.dir, "hosts/*/*.key"))
	c.must(err)
	policy := run(old, "rules", "show", "--toml")
	call := func(name string) {
		file := write(fmt.Sprintf("version = 1\n[[requester]]\nname = '%s'\n%s", name, policy[strings.LastIndex(policy, "key ="):]))
		for _, key := range keys[:5] {
			run(old, "rules", "propose", file, "--key", key)
		}
	}
	withdraw := func(program, id string) {
		run(program, "withdraw", "--id", id, "--to", payee(id), "--amount", "7000", "--wait")
	}
	programs := map[string]string{"first": old, "second": v020.program(t), "present": present}
	call("interim")
	for _, id := range []string{"first", "second", "present", "row"} {
		withdraw(old, id)
	}
	call("test")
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
		withdraw(program, id)
		if out := run(program, "status", id); !strings.Contains(out, "confirmed") {
			t.Errorf("after the %s program's retry: %s", id, out)
		}
	}
	out := run(present, "withdraw", "--file", write(fmt.Sprintf("id,address,amount\nrow,%s,7000\nnew,%s,7000\n", payee("row"), payee("new"))))
	if !strings.Contains(out, "1 of the new rows may have been sent before") || !strings.Contains(out, "2 confirmed") {
		t.Errorf("a payout file: %s", out)
	}
	if all := run(present, "list", "--json", "--key", keys[0]); strings.Count(all, `"confirmed"`) != 5 {
		t.Errorf("five withdrawals became %s", all)
	}
}
