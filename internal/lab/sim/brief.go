package sim

import (
	"slices"

	"quorate/internal/core/treasury"
)

// firstWide starts a million seeds that draw from wider choices, and so does its like in each range but that of the
// old plans. Policies may share only under a backlog, the cap on fee rates is near a spike, even small entries
// are reported briefly, and liars forge such reports. The other seeds are on record, and must draw what they did.
const firstWide = 77_000_000

func (w *world) drawsWide() bool { return w.inMillion(firstWide) && !w.upgrades() }

// forgeBriefs returns what a liar reports in place of its true reports. All liars make up the same entry.
func (w *world) forgeBriefs(genuine []treasury.Report, madeUp treasury.Report) []treasury.Report {
	w.count("liar: forged brief report")
	var forged []treasury.Report
	for _, r := range append(slices.Clip(genuine), madeUp) {
		brief, other := r, madeUp
		if other.Position = r.Position; r.Digest == [32]byte{} {
			brief = r.Brief()
		}
		forged = append(forged, pick(w,
			[]treasury.Report{brief},         // the whole is withheld, even in its turn to carry it
			[]treasury.Report{other},         // a false whole takes the place in the store
			[]treasury.Report{other.Brief()}, // another liar's is backed
			[]treasury.Report{other, brief},  // the true digest is backed, with a false whole in the store
			[]treasury.Report{{Position: r.Position, Digest: [32]byte{1}}},
		)...)
	}
	return forged[:min(len(forged), treasury.MaxReports)]
}
