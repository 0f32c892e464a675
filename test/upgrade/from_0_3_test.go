package upgrade

import (
	"fmt"
	"strings"
	"testing"

	"quorate/internal/core/treasury"
)

func TestPaymentsGoOnWhileEachOperatorLeaves030(t *testing.T) {
	t.Parallel()
	old := v030.program(t)
	c := start(t, setup{founder: old, signers: old, clients: []string{old, old, present}})
	c.awaitPayments()
	for signer := range 7 {
		c.awaitPlanVersion(3)
		if signer == 6 {
			c.mustAudit(old)
		}
		c.replace(signer)
		c.awaitHealth(old, present)
		c.awaitPayments()
		c.askTooMuch(signer)
	}
	c.awaitPlanVersion(treasury.Version)
	c.awaitPayments()
	c.awaitHealth(old, present)
	c.wantTagsRefused(old)
	c.finish()
}

func (c *cluster) mustAudit(programs ...string) {
	for _, program := range programs {
		_, err := c.run(program, "audit")
		c.must(err)
	}
}

// wantTagsRefused checks that an earlier release's audit gives no verdict on the transactions of version 4, and says why.
func (c *cluster) wantTagsRefused(programs ...string) {
	for _, program := range programs {
		if _, err := c.run(program, "audit"); err == nil || !strings.Contains(err.Error(), "the lock time is not 0") {
			c.t.Errorf("the audit of %s: %v", program, err)
		}
	}
}

// askTooMuch has both programs' signers refuse a request for funds, which takes a second look.
func (c *cluster) askTooMuch(step int) {
	for _, signer := range []int{0, 6} {
		id, via := fmt.Sprint("too-much-", step, signer), c.Directory().Treasuries[0].Charter.Members[signer].Name
		_, _ = c.run(present, "withdraw", "--id", id, "--to", payee(id), "--amount", "2000000000000000", "--via", via)
		c.refused[id] = true
	}
}

func TestTheLastTwoOf030ComeBackAfterTheRulesHaveChanged(t *testing.T) {
	t.Parallel()
	old := v030.program(t)
	c := start(t, setup{founder: old, signers: old, clients: []string{old, present}})
	c.awaitPayments()
	for signer := range 5 {
		c.kill(signer)
		if signer == 0 {
			c.wipe(0) // it copies the state of 0.3.0
		}
		c.upgrade(signer)
		c.must(c.WaitReady(c.ctx))
	}
	c.awaitPlanVersion(3)
	c.kill(5, 6)
	c.awaitPlanVersion(treasury.Version)
	c.upgrade(5, 6)
	c.awaitPaymentsWithout(0, 1)
	c.finish()
}
