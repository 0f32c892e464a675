// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
package knownbug

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

const (
	// inside names the test that this process runs for another's [Expect]. Set it by hand to see a failure.
	inside = "QUORATE_KNOWN_BUG"
	limit  = 5 * time.Minute
)

// Expect is the first call of a test or subtest, after t.Parallel. It runs the rest of the test in
// another process, and skips it here if it failed there with output that matches the regular
// expression reason. The test fails if it passed, failed for another reason, or hung.
func Expect(t *testing.T, reason string) {
	t.Helper()
	if os.Getenv(inside) == t.Name() {
		return
	}
	if err := failsFor(t.Name(), regexp.MustCompile(reason)); err != nil {
		t.Fatal(err)
	}
	t.Skipf("failed as expected: %s", reason)
}

func failsFor(test string, reason *regexp.Regexp) error {
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(test), "/", "$/^") + "$"
	cmd := exec.Command(os.Args[0], "-test.run", only, "-test.timeout", limit.String())
	cmd.Env = append(os.Environ(), inside+"="+test)
	out, err := cmd.CombinedOutput()
	switch {
	case err == nil:
		return fmt.Errorf("%s no longer fails: remove its knownbug.Expect, and its known issue from the README", test)
	case !strings.Contains(string(out), "--- FAIL: "+test+" ") || !reason.Match(out):
		return fmt.Errorf("%s should fail with %q, but ended with %w:\n%s", test, reason, err, out)
	}
	return nil
}
