package order

// decidingRounds is how far above an epoch a quorum has made blocks, by the time that anybody decides it.
// Some slot of every round escapes the direct skip, and takes a quorum of certifiers, or an anchor.
const decidingRounds = 2

// Decidable returns the last epoch that this signer has decided, or that its blocks can have helped
// another to decide. Once anybody has decided an epoch, a quorum returns at least that. Reads rest on this.
func (o *Orderer) Decidable() uint64 {
	return max(o.next-1, max(o.pacer.last, decidingRounds)-decidingRounds)
}
