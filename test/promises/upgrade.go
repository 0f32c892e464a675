package main

import "fmt"

// mixedUpTo is how many signers are upgraded with an episode of faults after each. Once five are, the
// plan's new rules begin without any signer that stays away, and its old program then stops, as it should.
const mixedUpTo = 4

// upgradeSome takes the next steps of a rolling upgrade, by the runbook: one operator at a time, the ledger first.
func (f *faults) upgradeSome() {
	if f.current {
		return
	}
	for _, signer := range f.random.Perm(signers) {
		if f.cluster.programs[signer] == f.program {
			continue
		}
		if f.upgraded == 0 {
			f.outage()
			f.replace(ledgerNode)
			f.await("the upgraded ledger gives no totals", func() bool { _, ok := f.totals(); return ok })
			f.over()
		}
		f.replace(signer)
		f.awaitReady(signer)
		if f.upgraded++; f.upgraded <= mixedUpTo {
			return
		}
	}
	if f.upgraded == signers {
		f.current = true
		f.rec.note(kindUpgraded, fmt.Sprint("all signers run ", f.program))
	}
}

func (f *faults) replace(node int) {
	f.kill([]int{node})
	f.each("upgrade", []int{node}, func(node int) error {
		f.cluster.programs[node] = f.program
		if node != ledgerNode {
			f.must(f.cluster.writeConfig(node))
		}
		return f.cluster.start(node)
	})
}
