package backup

import (
	"context"
	"errors"
	"fmt"
)

// CheckNotAhead fails unless the backup can be read, and has no block that a stopped signer's disk lacks. It writes nothing.
func (p Place) CheckNotAhead(ctx context.Context, disk Source) error {
	last, err := p.newest(ctx)
	if err != nil {
		return fmt.Errorf("its backup can't be read, and only that could show a folder that was rolled back: %w", err)
	}
	if disk.Round(last.facts, last.round) > disk.Reach() {
		return errors.New("its backup is further on, so the folder is an old one, such as a disk image that was rolled back")
	}
	return nil
}
