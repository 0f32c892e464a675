package host

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/server/config"
)

func TestTheSigningAlarmLastsUntilItsFileIsRemoved(t *testing.T) {
	var logged bytes.Buffer
	c, log := &config.Config{Data: t.TempDir()}, slog.New(slog.NewTextHandler(&logged, nil))
	first := signingAlarm(c, log)
	if first.Cause() != nil || logged.Len() > 0 {
		t.Fatalf("a new host begins with %v: %s", first.Cause(), &logged)
	}
	first.Raise(errors.New("a wrong point"))
	if cause := signingAlarm(c, log).Cause(); cause == nil || !strings.Contains(cause.Error(), "a wrong point") {
		t.Errorf("after a restart the cause is %v", cause)
	}
	if n := strings.Count(logged.String(), "level=ERROR"); n != 2 {
		t.Errorf("want one error in each run's log: %s", &logged)
	}
	if err := os.Remove(filepath.Join(c.Data, alarmFile)); err != nil {
		t.Fatal(err)
	}
	if cause := signingAlarm(c, log).Cause(); cause != nil {
		t.Errorf("without the file the cause is %v", cause)
	}
}
