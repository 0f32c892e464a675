package host_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/remote"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
	"quorate/internal/lab/local"
)

func TestCreatedTreasuriesPayEachOtherAndPassTheAudit(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	group, cl := c.Directory().Treasuries[0], c.connect("t0")
	node := remote.New(group.Ledger.Address, group.Ledger.Key)
	defer node.Close()
	at := func(treasury, index uint32) []byte {
		return group.Charter.Deriver().Script(bitcoin.Place{Treasury: treasury, Index: index})
	}
	must(t, node.Mint(c.ctx, at(1, 5), "before it exists", []bitcoin.Amount{500_000, 500_000}))

	policy := group.Charter.Policy
	policy.Addresses = 9
	create := charter.Change{Action: charter.Create, Treasury: charter.Group, Creates: charter.NewCreation(1, slices.Repeat([]*charter.Policy{&policy}, 4))}
	keyFiles, err := filepath.Glob(filepath.Join(c.dir, "hosts", "signer*", "t0.key"))
	must(t, err)
	for _, file := range keyFiles[:3] {
		secrets, err := keys.Load(file, &keys.Lock{})
		must(t, err)
		approval, err := group.Committee().Approve(secrets.Identity, create, time.Now().Add(time.Hour))
		must(t, err)
		must(t, cl.Treasury(client.All).Approve(c.ctx, approval))
	}
	c.eventually("the treasuries exist", func() bool { _, err := cl.Treasury(3).Balance(c.ctx); return err == nil })
	for from := uint32(1); from <= 3; from++ {
		next := bitcoin.FormatAddress(bitcoin.Regtest, at(from%3+1, 9))
		_, err := cl.Treasury(from).Withdraw(c.ctx, client.Withdrawal{ID: "the same", Address: next, Amount: 1_000_000 - 100_000*int64(from)}, client.Confirmed)
		must(t, err)
		if restarted := []*local.Process{c.Ledger(0), c.Signer(0), nil}[from-1]; restarted != nil {
			must(t, restarted.Kill())
			must(t, restarted.Restart())
		}
	}
	for treasury, payments := range map[string]int{"t0.all": 3, "t0.2": 1, "t0": 0} {
		said, err := exec.CommandContext(c.ctx, binary, "audit", "--dir", c.dir, "--key", keyFiles[0], "--treasury", treasury, "--json").CombinedOutput()
		if err != nil || !strings.Contains(string(said), fmt.Sprintf(`"passed":true,"requests":%d,"payments":%[1]d,`, payments)) {
			t.Errorf("%s: %s, %v", treasury, said, err)
		}
	}

	// Only the fourth has no funds.
	_, _ = cl.Treasury(4).Withdraw(c.ctx, client.Withdrawal{ID: "a", Address: group.Charter.Address(), Amount: 5000}, client.Received)
	c.eventually("the log has the empty treasury", func() bool { return logged(c.Signer(1), "the treasury can't pay the smallest") > 0 })
	if h, err := cl.Health(c.ctx, 1); err != nil || len(h.Stalls) > 0 && h.Stalls[0].Cause == "no-funds" {
		t.Errorf("one empty treasury stalls the group: %+v, %v", h.Stalls, err)
	}
	ended := logged(c.Signer(1), "treasuries are no longer stalled")
	must(t, node.Mint(c.ctx, at(4, 0), "a refill", []bitcoin.Amount{500_000}))
	c.eventually("the stall ends", func() bool { return logged(c.Signer(1), "treasuries are no longer stalled") > ended })
}
