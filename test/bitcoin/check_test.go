package bitcoin

import (
	"encoding/json"
	"strings"
	"testing"

	"quorate/internal/chain/btc/rpc"
)

func TestANodeCheckPassesOnBtcdAndSpendsNothing(t *testing.T) {
	w := start(t)
	w.submit("a")
	before, err := w.miner.Mempool(w.ctx)
	w.must(err)
	out := w.run("node", "check", w.File(0, "signer.toml"), "--json")
	t.Log(out)
	for line := range strings.Lines(out) {
		var found rpc.Finding
		w.must(json.Unmarshal([]byte(line), &found))
		// btcd has no packages and no search by script, and whether it has an estimate depends on what it saw in its mempool.
		lacks := found.Check == "submitpackage" || found.Check == "getdescriptoractivity" || strings.Contains(found.Detail, "has no estimate")
		if found.Result != map[bool]rpc.Result{false: rpc.OK, true: rpc.Warning}[lacks] {
			t.Errorf("got %+v", found)
		}
	}
	after, err := w.miner.Mempool(w.ctx)
	if w.must(err); len(after) != len(before) || !strings.Contains(out, `"charter"`) {
		t.Errorf("the mempool went from %d to %d transactions", len(before), len(after))
	}
	w.must(w.miner.Kill())
	w.refuses("can't serve a signer yet", "node", "check", "--node", w.File(0, "signer.toml"))
}
