package bitcoin

import (
	"errors"
	"os/exec"
	"strings"
	"testing"
)

// The auditor's node has every block that the group counts, and none of the payments.
func TestAnAuditFailsOnConfirmedPaymentsThatTheChainLacks(t *testing.T) {
	t.Parallel()
	w := startOn(t, [7]int{6: 2})
	node := w.chain.Nodes[2]
	w.must(w.chain.Isolate(w.ctx, node))
	w.must(w.Signers[6].Kill())
	w.pay("a")
	w.must(node.Mine(w.ctx, depth))
	out, err := w.Run(w.ctx, "audit", "--node", w.File(6, "signer.toml"))
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 1 || !strings.Contains(out, "lost_request:15") {
		t.Errorf("it gave %v:\n%s", err, out)
	}
}
