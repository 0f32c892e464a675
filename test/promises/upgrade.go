package main

import (
	"fmt"
	"time"
)

// upgradeSome takes the next step of an upgrade, by the runbook, with the ledger first. Old and new signers
// refuse each other, so all go in one step: one that was left behind would count among the next episode's faults.
// The first episode is the older program's.
func (f *faults) upgradeSome() {
	if f.steps++; f.current || f.steps == 1 {
		return
	}
	f.outage()
	f.replace(ledgerNode)
	f.await("the upgraded ledger gives no totals", func() bool { _, ok := f.totals(); return ok })
	for _, signer := range f.random.Perm(signers) {
		f.replace(signer)
		sleep(f.ctx, 200*time.Millisecond)
	}
	for signer := range signers {
		f.awaitReady(signer)
	}
	f.over()
	f.current = true
	f.rec.note(kindUpgraded, fmt.Sprint("all signers run ", f.program))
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
