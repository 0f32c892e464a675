package backup

import (
	"testing"

	"quorate/client"
)

func TestFivePayThoughOneIsRestoredAndAnotherEmpty(t *testing.T) {
	g := found(t, inFolder)
	g.Withdraw(present, "refused", 2000e8, client.Refused)
	g.Kill(5, 6)
	g.wipe(0, 1)
	g.restore(0)
	g.Start(present, 1)
	g.AwaitReady(0, 1, 2, 3, 4)
	g.Withdraw(present, "paid-by-five", 50_000, client.Confirmed)
	g.Start(present, 5, 6)
	g.AwaitReady(g.All...)
	g.Finish()
}
