package signer_test

import (
	"testing"
	"time"

	"quorate/internal/lab/bench/workload"
	"quorate/internal/server/signer/signertest"
)

func TestASignerKnowsOfAShortOutageByItsAnswer(t *testing.T) {
	const length = 700 * time.Millisecond
	g := signertest.Start(t)
	g.Links.Apply(workload.Fault{Action: workload.Partition, Sides: [][]int{{0, 1, 2}, {3, 4, 5, 6}}})
	cut := time.Now()
	go func() {
		time.Sleep(length)
		g.Links.Apply(workload.Fault{Action: workload.Heal})
	}()
	g.Pay("through the outage")
	for i := range signertest.Size {
		if o := g.Signer(i).LatestOutage(); o.Began.After(cut) && o.Began.Before(cut.Add(length)) && o.Ended.After(cut.Add(length)) {
			return
		}
	}
	t.Error("no signer knows of it")
}
