package upgrade

import (
	"net"
	"strings"
	"testing"

	"quorate/internal/core/treasury"
	"quorate/internal/ops/fleet"
)

// Signers of 0.2.0 and of the present program work together, so every client must be paid at every step.

// The group is from 0.1.0, since that release's client can't read a later charter.
func TestPaymentsGoOnWhileEachOperatorLeaves020(t *testing.T) {
	t.Parallel()
	first, old := v010.program(t), v020.program(t)
	c := start(t, setup{founder: first, signers: old, clients: []string{first, old, present}})
	c.awaitPayments()
	for signer := range 7 {
		c.awaitPlanVersion(2)
		if signer == 6 {
			c.mustAudit(first, old)
		}
		c.replace(signer)
		c.awaitHealth(old, present)
		if signer == 2 {
			c.voteToCloseTooSoon()
		}
		c.awaitPayments()
		c.checkReceipts(old, present)
	}
	c.awaitPlanVersion(treasury.Version)
	c.awaitPayments()
	c.checkReceipts(old, present)
	for _, program := range []string{first, old} {
		for _, command := range []string{"balance", "health --wait", "rules show", "events --after 0 --follow=false"} {
			_, err := c.run(program, strings.Fields(command)...)
			c.must(err)
		}
	}
	c.wantTagsRefused(first, old)
	c.finish()
}

// voteToCloseTooSoon sends an approval that 0.2.0 can't read. In a block, it would split the mix.
func (c *cluster) voteToCloseTooSoon() {
	key := fleet.KeyFile(c.dir, c.Signer(0).Name(), c.Directory().Treasuries[0].Name)
	if _, err := c.run(present, "succession", "close", "--key", key); err == nil || !strings.Contains(err.Error(), "version 3") {
		c.t.Errorf("a vote to close, under version 2: %v", err)
	}
}

func TestEitherProgramRecoversFromTheOther(t *testing.T) {
	t.Parallel()
	old := v020.program(t)
	// Signers 5 and 6 stay on 0.2.0 the longest, and have no link, so that neither can copy the other.
	deaf, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = deaf.Close() })
	c := start(t, setup{founder: old, signers: old, clients: []string{old, present}, route: func(from, to int, endpoint string) string {
		if min(from, to) == 5 {
			return deaf.Addr().String()
		}
		return endpoint
	}})
	c.awaitPayments()

	c.kill(0)
	c.wipe(0)
	c.upgrade(0)
	c.awaitPaymentsWithout(1, 6)

	for signer := 1; signer < 5; signer++ {
		c.kill(signer)
		c.upgrade(signer)
		c.must(c.WaitReady(c.ctx))
	}
	c.kill(6)
	c.wipe(6)
	c.restart(6)
	c.awaitPaymentsWithout(0, 5)
	c.awaitPlanVersion(2)

	// The new rules begin without the last two, which come back with the data of 0.2.0.
	c.kill(5, 6)
	c.awaitPlanVersion(treasury.Version)
	c.upgrade(5, 6)
	c.awaitPaymentsWithout(0, 1)
	c.checkReceipts(old, present)
	c.finish()
}

// awaitPaymentsWithout has all become ready, and then makes five of them do the work.
func (c *cluster) awaitPaymentsWithout(a, b int) {
	c.must(c.WaitReady(c.ctx))
	c.kill(a, b)
	c.awaitPayments()
	c.restart(a, b)
	c.must(c.WaitReady(c.ctx))
}
