package sim

import (
	"testing"
	"time"

	"quorate/internal/core/checkpoint"
)

// Each load meets the next bad page, and suspends the signer again. That must not lose the query for it.
func TestASignerThatNeedsManyBadPagesWaitsForNoTimeout(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 100)
	n := c.nodes[0]
	n.shutDown()
	must(n.disk.Clone().State.Scan([]byte(checkpoint.FirstKey), nil, func(key, _ []byte) bool { return n.disk.Rot(key) }))
	c.rotten, n.badPages = true, true
	n.start()
	c.play(400 * time.Millisecond)
	if r, u := c.report(0), n.process.replica.Upkeep(); r.Phase != "ready" || u.Mended < 3 || c.Err != nil {
		t.Errorf("it is %s (%s), with %+v (error: %v)", r.Phase, r.Detail, u, c.Err)
	}
}
