package sim

import (
	"testing"
	"time"

	"quorate/internal/core/catchup"
	"quorate/internal/core/replica"
)

// A laggard's queries have been lost for a while. When they get through again, two of the peers whose
// offers it remembers are dead, and it is needed for the quorum.
func TestACopyDoesNotWaitLongForDeadPeers(t *testing.T) {
	for lost := 6 * time.Second; lost < 10*time.Second; lost += time.Second {
		c := newCalm(t, 1, 100)
		c.limits.HistoryBytes, c.limits.CheckpointEpochs = 1, 8
		c.keepDown(0, 1, 2, 3, 4, 5, 6)
		c.refound()
		c.bringUp(1, 2, 3, 4, 5, 6)
		c.payFor(time.Second)
		c.play(4 * time.Second)
		c.setScript(func(_ *node, _ int, m replica.Message) replica.Message {
			if q, ok := m.(catchup.Query); ok && q.Subject == catchup.Offer {
				return nil
			}
			return m
		})
		c.bringUp(0)
		c.play(lost)
		c.setScript(nil)
		c.keepDown(2, 3)
		began := c.now
		if _, paid := c.pay(); !paid || c.now-began > resumeLimit/2 {
			t.Errorf("after %v of losses, paid is %v after %v (%v):\n%s", lost, paid, c.now-began, c.Err, c.describe())
		}
	}
}
