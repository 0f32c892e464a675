package order

import "math/bits"

const (
	// benchMisses is how many of its last 16 slots a signer must have missed to be benched.
	benchMisses = 3
	// benchEpochs is how often everyone gets a fresh start.
	benchEpochs = 512
)

// bench tracks the signers that are often late.
//
// A block that arrives in time at some signers and too late at others leaves its slot undecided,
// and the whole epoch waits three rounds for an anchor. So all signers treat an unreliable one
// alike: they don't wait for its block, and reference it only a round later. Its slot is then
// skipped at once, and what it carries is ordered two rounds late. This is only a choice of
// references, which safety never rests on, and it ends whenever the order falls behind.
type bench struct {
	missed  []uint16 // by signer: one bit for each recent slot
	benched Set
}

// Benched returns the signers whose slots are being skipped. They are never needed for a quorum.
func (o *Orderer) Benched() Set { return o.benched }

// noteSlots follows the epochs, which are the same everywhere. A benched signer misses every slot,
// so a signer that restarts soon benches the same ones.
func (o *Orderer) noteSlots(e Epoch) {
	if e.Round%uint64(benchEpochs) == 0 {
		clear(o.missed)
	}
	for signer := range o.missed {
		o.missed[signer] <<= 1
		if !e.Slots.Has(signer) {
			o.missed[signer] |= 1
		}
	}
	o.benched = 0
	for range o.group.size() - o.group.Quorum {
		worst, most := -1, benchMisses-1
		for signer, missed := range o.missed {
			if n := bits.OnesCount16(missed); n > most && !o.benched.Has(signer) {
				worst, most = signer, n
			}
		}
		if worst >= 0 {
			o.benched = o.benched.With(worst)
		}
	}
}

// passedOver returns the authors whose blocks of round r the signer's next block leaves out.
func (o *Orderer) passedOver(r uint64) Set {
	if others := o.benched.Without(o.self); o.lag() == 0 && (o.peek(r).authors&^others).Len() >= o.group.Quorum {
		return others
	}
	return 0
}
