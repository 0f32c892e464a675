package index

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
)

// spaceScriptOfFormat2 is where release 0.5.0 kept what [spaceScript] has.
const spaceScriptOfFormat2 = 10

// Has reports whether the index in dir watches a script. It changes nothing. An index that can't be read has none.
func Has(fs vfs.FS, dir string, script []byte) bool {
	options := &pebble.Options{ReadOnly: true}
	store.Shield(options, fs)
	db, err := pebble.Open(dir, options)
	if err != nil {
		return false
	}
	defer func() { _ = db.Close() }()
	start := hashIn(script).start
	return slices.ContainsFunc([]byte{spaceScript, spaceScriptOfFormat2}, func(space byte) bool {
		found, err := get(db, append([]byte{space}, start[:]...), func(r *codec.Reader) { r.Take(r.Len()) })
		return found && err == nil
	})
}
