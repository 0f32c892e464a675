package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"quorate/client"
	"quorate/internal/base/store"
	"quorate/test/rig"
)

// image stops the group for an image of its disks. rollBack stops it again, and starts it on those.
func (g group) image() (rollBack func()) {
	putBack := g.takeImages(g.All...)
	return func() {
		putBack()
		g.Start(present, g.All...)
		g.AwaitReady(g.All...)
	}
}

// takeImages restarts some signers, and takes images of their disks. putBack leaves them stopped on those.
func (g group) takeImages(members ...int) (putBack func()) {
	g.Kill(members...)
	for _, member := range members {
		g.Must(os.CopyFS(g.path(member, "image"), os.DirFS(g.Data(member))))
	}
	g.Start(present, members...)
	g.AwaitReady(members...)
	return func() {
		g.wipe(members...)
		for _, member := range members {
			g.Must(os.Rename(g.path(member, "image"), g.Data(member)))
			folder, err := store.Open(filepath.Join(g.Data(member), "t0"), store.Options{})
			g.Must(err)
			g.Must(errors.Join(folder.Facts.Put(store.Changes{store.Copied: nil}), folder.Close())) // an image can't tell
		}
	}
}

// awaitHaltBy has a client read until all signers have halted on its milestone, and returns that one's epoch.
func (g group) awaitHaltBy(c *client.Client) string {
	return g.awaitHalt(func() {
		ctx, cancel := context.WithTimeout(g.T.Context(), time.Second)
		defer cancel()
		_, _ = c.Balance(ctx)
	})
}

func (g group) awaitHalt(read func()) string {
	var epochs [][]string
	g.Await("a halt", func() bool {
		read()
		epochs = regexp.MustCompile(`(?m)certified an epoch (\d+).*$`).FindAllStringSubmatch(g.Health(present, "--json"), -1)
		return len(epochs) == len(g.All)
	})
	return epochs[0][1]
}

func (g group) liftHalt(epoch string) {
	g.Kill(g.All...)
	for _, member := range g.All {
		g.Must(os.WriteFile(filepath.Join(g.Data(member), "t0", "LIFT_HALT"), []byte(epoch+"\n"), 0o600))
	}
	g.Start(present, g.All...)
	g.AwaitReady(g.All...)
}

func TestAClientHaltsImagesThatHaveForgottenItsRefusal(t *testing.T) {
	g := found(t, "")
	rollBack, c := g.image(), g.Client()
	if r, err := c.Withdraw(t.Context(), client.Withdrawal{ID: "large", Address: rig.Payee("large"), Amount: 2000e8}, client.Received); r.Status != client.Refused {
		t.Fatalf("it is %v (%v)", r.Status, err)
	}
	rollBack()
	g.liftHalt(g.awaitHaltBy(c))
	_, err := c.Withdraw(t.Context(), client.Withdrawal{ID: "next", Address: rig.Payee("next"), Amount: 50_000}, client.Confirmed)
	g.Must(err)
}

func TestAClientThatOnlyReadsHaltsImagesThatHaveForgottenAPause(t *testing.T) {
	g := found(t, "")
	rollBack := g.image()
	g.Vote(present, rig.Five, "pause")
	g.awaitHealth("have paused", 7)
	g.Do(present, "balance") // its rounds bring every signer the attestations
	c := g.Client()
	_, err := c.Balance(t.Context())
	g.Must(err)
	rollBack()
	g.awaitHaltBy(c)
}

func TestALaterCommandHaltsImagesThatHaveForgottenARefusal(t *testing.T) {
	g := found(t, "")
	rollBack := g.image()
	g.Withdraw(present, "large", 2000e8, client.Refused)
	rollBack()
	if out, err := g.Run(present, g.Withdrawal("large", 50_000, "--timeout", "3s")...); err == nil {
		t.Errorf("a refused id was taken anew: %s", out)
	}
	g.Await("a halt", func() bool { return strings.Contains(g.Health(present), "certified an epoch") })
}

// To the signers and the command, a rehearsal with the live keys is the run of the test above. So it must halt them too.
func TestTheHaltAfterARehearsalWithTheLiveKeysCanBeLifted(t *testing.T) {
	g := found(t, "")
	endRehearsal := g.image()
	g.Withdraw(present, "trial", 2000e8, client.Refused)
	endRehearsal()
	epoch := g.awaitHalt(func() { _, _ = g.Run(present, "balance", "--timeout", "1s") })
	g.liftHalt(epoch)
	g.Withdraw(present, "next", 50_000, client.Confirmed)
}
