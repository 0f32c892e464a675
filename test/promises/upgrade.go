package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// upgrades are the ways in which the first five of s come to run the new program. The seed picks one.
var upgrades = []episode{
	(*faults).followRunbook,
	func(f *faults, s []int) { // two of the five are far behind, and the mempool is lost
		f.kill(s[:2])
		f.hold()
		f.outage()
		f.kill(slices.Concat(s, theLedger))
		f.replace(s[:5])
		f.readLatest(s[:5])
		f.start(theLedger)
	},
	func(f *faults, s []int) { // crashes during the cut
		f.outage()
		f.kill(s)
		f.replace(s[:5])
		for range 8 {
			f.moment()
			f.replace([]int{s[f.random.IntN(5)]})
		}
	},
}

// followRunbook allows no outage but the cut's: the old five pay beside two new ones, and nobody pays beside three or four.
func (f *faults) followRunbook(s []int) {
	if !f.cuts {
		for i := range 5 {
			f.replace(s[i : i+1])
			f.awaitReady(s[i])
			f.resume()
		}
		return
	}
	f.replace(s[:2])
	f.resume()
	f.outage()
	f.replace(s[2:4])
	f.noQuorum()
	f.replace(s[4:5])
}

// upgradeSome upgrades the group, with the ledger first or last as the manual has it. Five must pay before the last two come.
// The first episode is the older program's.
func (f *faults) upgradeSome() {
	if f.steps++; f.current() || f.steps == 1 {
		return
	}
	if f.cuts {
		f.replaceLedger()
	}
	s := f.random.Perm(signers)
	upgrades[f.seed%uint64(len(upgrades))](f, s)
	f.resume()
	f.replace(s[5:])
	for _, signer := range s {
		f.awaitReady(signer)
		if f.cuts {
			f.must(os.RemoveAll(f.cluster.backup(signer))) // the manual forbids its use from now on
		}
	}
	if !f.cuts {
		f.replaceLedger()
	}
	f.upgraded.Store(true)
	f.rec.note(kindUpgraded, fmt.Sprint("all signers run ", f.program))
}

func (f *faults) replaceLedger() {
	f.outage()
	f.replace(theLedger)
	f.await("the upgraded ledger gives no totals", func() bool { _, ok := f.totals(); return ok })
	f.resume()
}

func (f *faults) replace(victims []int) {
	f.kill(victims)
	f.each("upgrade", victims, func(node int) error {
		f.cluster.programs[node] = f.program
		f.replaced[node].Store(true)
		if node != ledgerNode {
			f.must(f.cluster.writeConfig(node))
		}
		if node != ledgerNode && f.cuts {
			f.sayNeverRestored(node)
		}
		return f.cluster.start(node)
	})
}

// sayNeverRestored gives the word that the cut asks for while a payment of 0.3.0 or earlier is in flight.
func (f *faults) sayNeverRestored(signer int) {
	folder := filepath.Join(f.cluster.data(signer), "main")
	if _, err := os.Stat(folder); err == nil {
		f.must(os.WriteFile(filepath.Join(folder, "LIFT_HALT"), []byte("never-restored\n"), 0o600))
	}
}
