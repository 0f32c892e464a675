package host

import (
	"fmt"
	"os"
	"time"

	"quorate/internal/server/config"
)

// A salvaged group must never run again: it could refuse or pay an id that its successor takes for new. It can't vote
// to close, so each operator ends its own signer, and the group is left without a quorum.

// endedInterval is how often a running signer looks for its mark. A command that opens no data folder can't tell that it runs.
const endedInterval = time.Second

// End keeps a seat's signer from running, for good. It returns the files that say so, and fails if it could write none.
func End(c *config.Config, seat config.Seat) (files []string, err error) {
	if files, err = (marks{c.Data, seat}).ofCharter(ended).write(nil); err != nil {
		return nil, fmt.Errorf("ending the old signer: %w", err)
	}
	return files, nil
}

func checkNotEnded(data string, seat config.Seat) error {
	for _, path := range (marks{data, seat}).ofCharter(ended) {
		if _, err := os.Stat(path); err == nil {
			return fmt.Errorf("the group was salvaged, and its operator has ended this signer for good (%s); use its successor", path)
		}
	}
	return nil
}
