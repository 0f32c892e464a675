package group

import (
	"math"
)

// goneCheckpoints is after how many checkpoints' worth of history a copy of the state is quicker than a replay.
const goneCheckpoints = 32

// absences says whom history is written for. A member that has been silent through much of it is gone:
// it would copy the state in any case, and the others have the least time to spare just while it is away.
type absences struct {
	limit   int      // of missed
	missed  []int    // by member: bytes of history since it last gave a sign of life
	heights []uint64 // by member: its attestation then
}

func newAbsences(size int, limits *Limits) absences {
	return absences{goneCheckpoints * limits.CheckpointBytes, make([]int, size), make([]uint64, size)}
}

func (a *absences) add(bytes int) {
	for member, missed := range a.missed {
		a.missed[member] = min(missed+bytes, a.limit)
	}
}

// needed returns the epoch after which some member may want to replay, and whether any member is gone.
func (a *absences) needed(chain *Outcomes) (after uint64, gone bool) {
	after = math.MaxUint64
	for member := range a.missed {
		if height := chain.HeightOf(member); height != a.heights[member] {
			a.heights[member], a.missed[member] = height, 0
		}
		if a.missed[member] < a.limit {
			after = min(after, a.heights[member])
		} else {
			gone = true
		}
	}
	return min(after, chain.Attested()), gone
}
