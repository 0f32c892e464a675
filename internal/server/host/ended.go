package host

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"quorate/internal/base/durable"
	"quorate/internal/server/config"
)

// A salvaged group must never run again: it could refuse or pay an id that its successor takes for new. It can't vote
// to close, so each operator ends its own signer, and the group is left without a quorum.

// endedInterval is how often a running signer looks for its mark. A command that opens no data folder can't tell that it runs.
const endedInterval = time.Second

// endMarks returns the files that end a seat. The one beside the key outlasts a lost or restored disk, and the one
// among the data serves where the keys are read-only.
func endMarks(data string, seat config.Seat) []string {
	fingerprint := seat.Charter.Fingerprint()
	name := fmt.Sprintf("ENDED-%x", fingerprint[:8])
	return []string{seat.KeyFile + "." + name, filepath.Join(data, name)}
}

// End keeps a seat's signer from running, for good. It returns the files that say so, and fails if it could write none.
func End(c *config.Config, seat config.Seat) (marks []string, err error) {
	for _, path := range endMarks(c.Data, seat) {
		if failure := writeMark(path); failure != nil {
			err = errors.Join(err, failure)
		} else {
			marks = append(marks, path)
		}
	}
	if marks == nil {
		return nil, fmt.Errorf("ending the old signer: %w", err)
	}
	return marks, nil
}

func writeMark(path string) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), durable.SyncName(path))
}

func checkNotEnded(data string, seat config.Seat) error {
	for _, path := range endMarks(data, seat) {
		if _, err := os.Stat(path); err == nil {
			return fmt.Errorf("the group was salvaged, and its operator has ended this signer for good (%s); use its successor", path)
		}
	}
	return nil
}
