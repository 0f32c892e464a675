package treasury

import "fmt"

// CheckSleepers wakes, on trial, each treasury that the last epoch told news and left asleep. None may find work.
func (t *Treasury) CheckSleepers() (err error) {
	t.store.Try(func() {
		g := t.group()
		last, templates, noted := g.epoch, g.flights.next, len(g.transcript)
		g.epoch++
		for _, line := range t.WokenLines() {
			if t.boxOf(line.Treasury).Peek().woken >= last {
				continue
			}
			a := t.prepare(t.wake(line.Treasury), true)
			t.pass.begin(planBudget, g.flights.next)
			a.plan(&t.pass)
			a.followOutflow()
			if g.flights.next > templates || len(g.transcript) > noted || a.mayGoOnLater() && !a.listed[later] && !a.listed[soon] {
				err = fmt.Errorf("treasury %d has slept through its work", a.number)
				return
			}
		}
	})
	return err
}
