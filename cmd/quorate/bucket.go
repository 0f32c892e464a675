package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"quorate/internal/server/config"
)

const bucketPatience = 15 * time.Second

// checkBucket fails unless the backup's bucket, if there is one, answers to its key. It writes nothing.
func checkBucket(ctx context.Context, c *config.Config) error {
	if c.Backup.Open == nil || c.Backup.Folder != "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, bucketPatience)
	defer cancel()
	bucket := c.Backup.Open("check")
	if _, err := bucket.List(ctx, "nothing"); err != nil {
		return fmt.Errorf("the backup's bucket can't be listed, so check backup, backup_endpoint and the bucket's key: %s: %w", bucket, err)
	}
	return nil
}

// exposedKey warns if every user of the host may read the bucket's key, with which they could delete the backup.
func exposedKey(c *config.Config) (warnings []string) {
	if info, err := os.Stat(c.Backup.KeyFile); err == nil && info.Mode()&0o004 != 0 {
		warnings = append(warnings, fmt.Sprintf("every user may read the bucket's key; run 'chmod o-r' on %s", c.Backup.KeyFile))
	}
	return warnings
}
