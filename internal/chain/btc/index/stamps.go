package index

// The index takes a key that is absent for one that it never wrote, so it must have all of its steps up to the head.
// Pebble doesn't promise that after damage. It takes a bad record for the end of its manifest or log, begins anew without a
// manifest, and replays later logs all the same. So each step stores its number along with its changes, and a start counts them.

import (
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

func stampKey(step uint64) []byte { return be.AppendUint64([]byte{spaceStamp}, step) }

// countSteps returns how many steps the files have. It fails if one before the last is missing.
func countSteps(db *pebble.DB, hasHead bool) (steps uint64, _ error) {
	stamps, err := db.NewIter(within([]byte{spaceStamp}, []byte{spaceStamp + 1}))
	if err != nil {
		return 0, err
	}
	more := stamps.First()
	for ; more && be.Uint64(stamps.Key()[1:]) == steps; more = stamps.Next() {
		steps++
	}
	if more || hasHead != (steps > 0) {
		err = fmt.Errorf("it lacks step %d", steps)
	}
	return steps, cmp.Or(stamps.Close(), err)
}
