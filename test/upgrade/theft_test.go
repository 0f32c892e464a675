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
	"sync"
	"testing"
	"time"

	"quorate/client"
	"quorate/internal/core/replica"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/lab/bench/workload"
	"quorate/internal/lab/knownbug"
)

// theft is a group under version 2 of the plan, which holds nothing. It is paused, with a stolen key
// removed and that key's request waiting.
type theft struct {
	*cluster
	old  string
	loot int64
}

func rob(t *testing.T, upgraded int) *theft { return robVia(t, upgraded, nil) }

func robVia(t *testing.T, upgraded int, route func(from, to int, endpoint string) string) *theft {
	old := v020.program(t)
	c := &theft{cluster: start(t, setup{founder: old, signers: old, route: route}), old: old}
	c.upgradeUpTo(upgraded)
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

// vote is by five, of whom two have not upgraded.
func (c *theft) vote(args ...string) {
	for i, key := range c.keys[:5] {
		_, err := c.run([]string{present, present, present, c.old, c.old}[i], append(args, "--key", key)...)
		c.must(err)
	}
}

// resumeVia has five operators vote with the command of 0.2.0, at a signer of that release. It returns the
// errors of the first four, which fail if the order stops. The fifth may leave that signer behind.
func (c *theft) resumeVia(signer int) (problems error) {
	defer c.onlyThrough(signer)()
	for i, key := range c.keys[:5] {
		if _, err := c.run(c.old, "resume", "--key", key, "--timeout", "3s"); i < 4 {
			problems = errors.Join(problems, err)
		}
	}
	return problems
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

func (c *theft) wantRefused(why, program string, args ...string) {
	c.t.Helper()
	if _, err := c.run(program, args...); err == nil || !strings.Contains(err.Error(), why) {
		c.t.Fatalf("%v under version 2: %v", args, err)
	}
}

// wantNoResume has operators vote at each upgraded signer, with either release's command.
func (c *theft) wantNoResume(keys []string) {
	c.t.Helper()
	c.wantRefused("quorate resume --pay-waiting", present, "resume", "--key", keys[0])
	for signer := range c.upgraded {
		undo := c.onlyThrough(signer)
		for _, key := range keys {
			c.wantRefused("may be a removed key's", c.old, "resume", "--key", key)
			c.wantRefused("may be a removed key's", present, "resume", "--pay-waiting", "--key", key)
		}
		undo()
	}
}

func TestAnUpgradedSignerTakesNoResumeThatWouldPayAThief(t *testing.T) {
	t.Parallel()
	c := rob(t, 3)
	c.wantNoResume(c.keys[:5])

	// Four votes gather at an earlier signer, and no way of adding the fifth works.
	c.upgradeUpTo(5)
	var pending struct{ Digest string }
	undo := c.onlyThrough(6)
	for _, key := range c.keys[3:] {
		out, err := c.run(c.old, "resume", "--json", "--key", key)
		c.must(errors.Join(err, json.Unmarshal(out, &pending)))
	}
	undo()
	c.wantRefused("quorate resume --pay-waiting", present, "rules", "approve", pending.Digest, "--key", c.keys[0])
	c.wantNoResume(c.keys[:1])

	c.upgradeUpTo(7)
	c.awaitUpgrade()
	_, err := c.run(present, "rules", "approve", pending.Digest, "--key", c.keys[0])
	c.must(err)
	c.wantHeld()
}

func TestFiveUpgradedSignersHoldAThiefsRequestWhoeverTookTheResume(t *testing.T) {
	t.Parallel()
	c := rob(t, 5)
	c.must(c.resumeVia(6))
	c.wantHeld()
	for _, signer := range []int{5, 6} {
		c.await("request for an upgrade", func() bool {
			log, _ := os.ReadFile(c.Signer(signer).LogFile())
			return bytes.Contains(log, []byte("upgrade this signer's program"))
		})
		_ = c.Signer(signer).Kill() // it may have stopped
		c.upgrade(signer)
	}
	c.awaitUpgrade()
	c.wantHeld()
	_, err := c.run(present, "audit", "--key", c.keys[0])
	c.must(err)
}

// The last has five upgraded, of which one is down. Overruling the other two would cost them their data.
func TestTooFewUpgradedSignersWaitRatherThanPayAThief(t *testing.T) {
	t.Parallel()
	for _, upgraded := range []int{3, 4, 5} {
		t.Run(fmt.Sprint(upgraded), func(t *testing.T) {
			t.Parallel()
			c := rob(t, upgraded)
			if upgraded == 5 {
				c.kill(4)
			}
			_ = c.resumeVia(6)
			c.awaitHealthSays("waits for a quorum that runs this release")
			for signer := upgraded; signer < 7; signer++ {
				c.kill(signer)
				c.upgrade(signer)
			}
			if upgraded == 5 {
				c.restart(4)
			}
			c.awaitUpgrade()
			c.vote("resume")
			c.wantHeld()
			c.wantNothingSetAside()
		})
	}
}

func TestTheWaitEndsWithTheFifthUpgrade(t *testing.T) {
	t.Parallel()
	c := rob(t, 3)
	_ = c.resumeVia(6)
	c.kill(3, 4)
	c.upgrade(3, 4)
	c.must(c.WaitReady(c.ctx))
	_ = c.resumeVia(6)
	c.wantHeld()
}

// Signer 3 is upgraded during the wait, so its peers have only its word.
func TestASignerThatGoesBackNoLongerCountsAsUpgraded(t *testing.T) {
	t.Parallel()
	c := rob(t, 3)
	_ = c.resumeVia(6)
	c.kill(3)
	c.upgrade(3)
	c.awaitHealthSays("upgrade or bring back: signer4,")
	c.kill(3)
	c.wipe(3)
	delete(c.upgraded, 3)
	c.restart(3)
	c.await("wait for signer 3, though it is linked", func() bool {
		out, _ := c.run(present, "health", "--key", c.keys[0])
		return bytes.Count(out, []byte("upgrade or bring back: signer3,")) == 3 && !bytes.Contains(out, []byte("not heard from"))
	})
}

// The plan waits for the last two until they have missed some epochs, and a paused group is idle.
func TestFiveUpgradedSignersResumeWithoutTheOthers(t *testing.T) {
	t.Parallel()
	c := rob(t, 5)
	c.kill(5, 6)
	c.await("version 4 at five signers", func() bool {
		out, _ := c.run(present, "health", "--json", "--key", c.keys[0])
		return bytes.Count(out, []byte(`"plan_version":4,"peers"`)) == 5
	})
	for _, key := range c.keys[:5] {
		_, err := c.run(present, "resume", "--key", key)
		c.must(err)
	}
	c.wantHeld()
}

// Signer 0 hears the earlier signer only through the others. That one misses no epochs, however many are run.
func TestAnEarlierSignerBehindACutLinkKeepsNoPausedGroupBusy(t *testing.T) {
	t.Parallel()
	network, route := newNetwork(t)
	c := robVia(t, 6, route)
	epoch := func() uint64 {
		var h client.Health
		out, _ := c.run(present, "health", "--json", "--key", c.keys[0]) // it fails while a link is cut
		c.must(json.NewDecoder(bytes.NewReader(out)).Decode(&h))
		if h.PlanVersion != 2 {
			t.Fatalf("version %d, with the earlier signer at work", h.PlanVersion)
		}
		return h.Epoch
	}
	last := epoch()
	network.Apply(workload.Fault{Action: workload.Cut, Signers: []int{0, 6}})
	network.Apply(workload.Fault{Action: workload.Cut, Signers: []int{6, 0}})
	c.await("rounds after the cut", func() bool { return epoch() > last+32 })
	cut := last
	c.await("rest", func() bool {
		time.Sleep(2 * replica.MaxIdleDelay)
		before := last
		if last = epoch(); last > cut+1000 {
			t.Fatalf("%d epochs since the cut, with nothing to do", last-cut)
		}
		return last == before
	})

	c.kill(6)
	c.await("version 4 at six signers", func() bool {
		out, _ := c.run(present, "health", "--json", "--key", c.keys[0])
		return bytes.Count(out, []byte(`"plan_version":4,"peers"`)) == 6
	})
}

// The other votes wait at an earlier signer. Six signers could order them all before the fifth's first block arrives.
func TestTheWaitOutlastsASlowFifthSigner(t *testing.T) {
	t.Parallel()
	network, route := newNetwork(t)
	c := robVia(t, 4, route)
	network.Apply(workload.Fault{Action: workload.Delay, Signers: []int{4}, Delay: 400 * time.Millisecond})
	undo := c.onlyThrough(6)
	_, _ = c.run(c.old, "resume", "--key", c.keys[0], "--timeout", "3s") // the order stops
	var votes sync.WaitGroup
	for _, key := range c.keys[1:5] {
		votes.Go(func() { _, _ = c.run(c.old, "resume", "--key", key, "--timeout", "15s") })
	}
	c.kill(4)
	c.upgrade(4)
	votes.Wait()
	undo()
	_ = c.resumeVia(6) // should any have run out of time
	c.wantHeld()
}

// The other five are a quorum, and have five keys.
func TestTwoUpgradedSignersHoldAThiefsRequestWhoeverTookTheResume(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the removed key's request is not held")
	c := rob(t, 2)
	c.must(c.resumeVia(6))
	c.wantHeld()
}
