package store

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Shield puts a Pebble database that is no part of a store behind a [shield], so that no failure of its disk ends the
// process. The caller locks the folder, and calls failure after each operation: once that returns an error, no result
// counts, and the database must be closed.
func Shield(options *pebble.Options, fs vfs.FS) (failure func() error) {
	b := newBreaker()
	own := pebbleOptions(Options{FS: fs, Cache: new(Cache), Log: slog.New(slog.DiscardHandler)}, b, nil)
	options.FS, options.Logger, options.EventListener = shield{fs, b, func() error { return nil }, nil}, own.Logger, own.EventListener
	return b.err
}
