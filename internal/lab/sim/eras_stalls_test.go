package sim

import (
	"testing"
	"time"

	"quorate/internal/lab/knownbug"
)

// A signer that has not read the ledger since its start never says that it is ready, and the vote can't be taken back.
func TestAnEraEndsThoughThreeSignersHaveNotReadTheLedger(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `the era is still closing after a minute \(<nil>\)`)
	c := newCalm(t, 1, 100)
	c.play(time.Second)
	c.stopLedger()
	c.keepDown(0, 1, 2)
	c.bringUp(0, 1, 2)
	c.play(3 * time.Second)
	c.voteToEndEra()
	c.play(time.Minute)
	switch {
	case len(c.eras) > 0:
	case c.nodes[6].process.replica.Status().Closing.Voted:
		t.Errorf("the era is still closing after a minute (%v)", c.Err)
	default:
		t.Errorf("the vote did not pass (%v)", c.Err)
	}
}
