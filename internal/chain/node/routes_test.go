package node

import (
	"errors"
	"testing"
)

func TestANodeRefusesAnotherNodesFolder(t *testing.T) {
	r, trs := run(t, Config{}), []*treasury{newTreasury(t, 1), newTreasury(t, 2)}
	const other = "127.0.0.1:1"
	d := place(t, trs, r.addr, other)
	must(t, r.UseDirectory(d, r.addr))
	coin := r.fund(t, trs[0], 1)[0]
	r.now(t, trs[0])
	if err := r.UseDirectory(d, other); err == nil || errors.Is(err, errMisplaced) {
		t.Errorf("it would take payments to the other node's treasuries: %v", err)
	}
	must(t, r.UseDirectory(d, r.addr))
	r.spendsOnce(t, trs[0], coin)
}
