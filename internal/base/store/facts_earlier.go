package store

import (
	"cmp"
	"slices"

	"quorate/internal/base/codec"
)

// Before format 4 each of these facts was a key of the state: a zero byte, and its name. The values are the same.
var earlierFacts = []Fact{Suspect, Forgot, "replica/witness", "replica/gaps", "replica/halt", "replica/mark", "replica/noticed", earlierEpoch}

const (
	earlierBehind Fact = "store/behind"  // batches were lost, and the start that found it died
	earlierEpoch  Fact = "replica/epoch" // the last checkpoint's proof without its certificate, which begins with the epoch
	earlierSpare  Fact = "replica/spare" // and a slash and a number: a piece of the whole proof, after its length
	laterProofs   Fact = "replica/proofs"
)

// keyGuarded says of an index of format 3 that its tables have every synced change of the facts that matter most.
const keyGuarded = prefixReserved + "guarded"

// liftFacts moves the facts of an earlier format from a draft's state to its superblock. A second run changes nothing.
func liftFacts(state KV, facts Facts) (err error) {
	var lifted Batch
	take := func(fact Fact) []byte {
		value, failed := state.Get([]byte("\x00" + fact))
		if err = cmp.Or(err, failed); value != nil {
			lifted.Delete([]byte("\x00" + fact))
		}
		return value
	}
	changes := Changes{}
	for _, fact := range earlierFacts {
		if value := take(fact); value != nil {
			changes[fact] = value
		}
	}
	if gaps := take(Gaps); gaps != nil {
		changes[Gaps] = DecodeBounds(gaps).Max(DecodeBounds(facts.Get(Gaps))).Append(nil)
	}
	if take(earlierBehind) != nil || slices.Equal(facts.Get(Suspect), severalLost) { // one of them may have changed a fact
		changes[Forgot] = []byte{}
	}
	if proof := changes[earlierEpoch]; proof != nil && err == nil {
		var spare []byte
		err = state.Scan([]byte("\x00"+earlierSpare+"/"), []byte("\x00"+earlierSpare+"0"), func(_, piece []byte) bool {
			spare = append(spare, piece...)
			return true
		})
		changes[laterProofs] = codec.AppendBytes(codec.AppendBytes(nil, codec.NewReader(spare).Bytes(copySpacing/2)), proof)
	}
	if err != nil {
		return err
	}
	if err := facts.Put(changes); err != nil || lifted.Len() == 0 {
		return err
	}
	return state.Write(&lifted)
}
