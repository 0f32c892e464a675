package host

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/durable"
	"quorate/internal/crypto/ecdsa"
	"quorate/internal/crypto/lanes"
	"quorate/internal/server/config"
)

// alarmFile lies in the data folder from a failed check until the operator removes it, so that a
// restart doesn't give the fault another chance. No treasury can have this name.
const alarmFile = "_signing-alarm"

// signingAlarm returns the alarm that all groups share, already raised if an earlier run raised it.
func signingAlarm(c *config.Config, log *slog.Logger) *ecdsa.Alarm {
	path, alarm := filepath.Join(c.Data, alarmFile), new(ecdsa.Alarm)
	report := func(cause error) {
		log.Error("a check of this host's signatures failed, so libsecp256k1 alone signs until the file is removed", "cause", cause, "file", path)
	}
	if text, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) {
		alarm.Raised = report
		alarm.Raise(errors.Join(fmt.Errorf("before the last start, %.200s", text), err))
		return alarm
	}
	bitcoin.VectorMarkers.Store(c.VectorSigning)
	alarm.Raised = func(cause error) {
		bitcoin.VectorMarkers.Store(false)
		report(cause)
		if err := errors.Join(renameio.WriteFile(path, []byte(cause.Error()), 0o644), durable.SyncName(path)); err != nil {
			log.Error("can't record the signing alarm; turn vector_signing off before a restart", "error", err)
		}
	}
	if c.VectorSigning && !lanes.Available {
		log.Warn("vector_signing has no effect: it needs a processor with AVX2")
	}
	return alarm
}
