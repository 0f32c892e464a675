package treasury

import "crypto/sha256"

// Deposits make a report large, and one copy of them is enough. So a signer may make a brief report, which has only
// the digest of the whole one. It counts as that would, but the entry also needs some signer's whole report.

// heldAhead is for how many positions a whole report is stored before enough others match it. That bounds
// the room that a liar's can take.
const heldAhead = 64

// BriefReach is how far past [Treasury.Position] one whole report is sure to be enough. Further on, it counts only if it
// is ordered after the brief ones.
const BriefReach = heldAhead

// Brief returns the brief form of a whole report.
func (p *Report) Brief() Report {
	return Report{Position: p.Position, Digest: sha256.Sum256(p.append(make([]byte, 0, p.Size())))}
}

func (p *Report) isBrief() bool { return p.Digest != [32]byte{} }
