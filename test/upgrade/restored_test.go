package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/lab/knownbug"
)

// offerLookalike restores a group under version 3 to before a payment. While the ledger is down, a signer of 0.3.0 then
// takes another id with that payment's address and amount.
func offerLookalike(t *testing.T, upgraded int) {
	old := v030.program(t)
	c := start(t, setup{founder: old, signers: old})
	c.upgradeUpTo(upgraded)
	all, backups := []int{0, 1, 2, 3, 4, 5, 6}, t.TempDir()
	c.kill(all...)
	for _, i := range all {
		c.must(os.CopyFS(filepath.Join(backups, fmt.Sprint(i)), os.DirFS(c.Signer(i).DataDir())))
	}
	c.restart(all...)
	c.must(c.WaitReady(c.ctx))
	_, err := c.run(old, withdrawal("forgotten")...)
	c.must(err)

	c.kill(all...)
	c.must(c.Ledger(0).Kill())
	for _, i := range all {
		c.wipe(i)
		c.must(os.CopyFS(c.Signer(i).DataDir(), os.DirFS(filepath.Join(backups, fmt.Sprint(i)))))
	}
	c.restart(all...)
	c.must(c.WaitReady(c.ctx))
	c.awaitPlanVersion(3)
	undo := c.onlyThrough(6)
	_, err = c.run(old, "withdraw", "--id", "lookalike", "--to", payee("forgotten"), "--amount", "7000")
	c.must(err)
	undo()

	c.link(present)
	c.must(c.Ledger(0).Restart())
	c.await("verdict on the lookalike", func() bool {
		if out, _ := c.run(old, "status", "lookalike", "--json", "--timeout", "1s"); strings.Contains(string(out), `"confirmed"`) {
			t.Fatal("the lookalike is confirmed")
		}
		out, _ := c.run(present, "health", "--json")
		waiting := 0
		for line := range strings.Lines(string(out)) {
			if strings.Contains(line, "able to sign") {
				waiting++
			}
		}
		return waiting >= 5
	})
}

func TestARestoredGroupDoesNotConfirmALookalikeThatAnEarlierSignerTakes(t *testing.T) {
	t.Parallel()
	offerLookalike(t, 5)
}

// Three signers of 0.3.0 are enough to report the ledger's entry, and an epoch must derive the same in every release.
func TestARestoredGroupWithThreeEarlierSignersDoesNotConfirmALookalike(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the lookalike is confirmed")
	offerLookalike(t, 4)
}
