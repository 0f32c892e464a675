package bitcoin

import (
	"context"
	"testing"
	"time"

	"quorate/internal/lab/regtest"
)

// The other tests rely on this whenever a slow machine leaves a long pause between two blocks.
func TestNodesStayLevelAfterAPauseBetweenBlocks(t *testing.T) {
	t.Parallel()
	const pause = 46 * time.Second // btcd looks for stalls of 30 s every 15 s
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	w := &world{TB: t, ctx: ctx}
	var err error
	w.chain, err = regtest.Start(ctx, t.TempDir(), 2, regtest.QuickRelay)
	w.must(err)
	t.Cleanup(func() { w.must(w.chain.Stop()) })
	w.mine(1)
	time.Sleep(pause)
	w.mine(1)
}
