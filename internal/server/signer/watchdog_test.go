package signer

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestALongTurnIsBlamedOnTheDiskOnlyOnceTheSignerIsLevel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, phase := range []string{"snapshot", "catching-up", "ready"} {
			var log strings.Builder
			w := watchdog{log: slog.New(slog.NewTextHandler(&log, nil))}
			w.beginTurn(time.Now(), phase)
			time.Sleep(2 * longestTurn)
			w.endTurn()
			if said := log.String(); !strings.Contains(said, "come round") || strings.Contains(said, "disk hangs") != (phase == "ready") {
				t.Errorf("%s: %s", phase, said)
			}
		}
	})
}
