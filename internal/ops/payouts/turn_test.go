package payouts

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"quorate/client"
)

// suspend stands for another run that was stopped while it wrote the results.
func (c clerk) suspend() (resume func()) {
	other := &Records{Results: c.results}
	if err := other.holdStill(c.t.Context()); err != nil {
		c.t.Fatal(err)
	}
	return other.EndTurn
}

func (c clerk) prepareInAHurry(text string) (*Records, *Plan) {
	records, plan, err := c.prepare(text)
	if err != nil {
		c.t.Fatal(err)
	}
	records.Timeout = time.Millisecond
	return records, plan
}

func TestARunGivesUpOnASuspendedOneAndLosesNoRow(t *testing.T) {
	a, b := twoClerks(t)
	records, plan := a.prepareInAHurry(fileOf("jan-1"))
	resume := a.suspend()
	if err := records.Recall(t.Context(), &File{}, fakeCharter.Network); !errors.Is(err, ErrHeld) {
		t.Errorf("reading: %v", err)
	}
	resume()
	_, err := records.Keep(t.Context(), plan, func() {
		plan.Pay(t.Context(), client.Confirmed, func(int) {})
		resume = a.suspend()
	})
	if resume(); !errors.Is(err, ErrHeld) {
		t.Errorf("ending: %v", err)
	}
	b.findsOneRepeat(fileOf("jan-1"))
	a.pays(fileOf("jan-1"), hearAll)
}

// The other run may be about to set the results aside under the same name.
func TestDroppedRowsTakeNoNameWhileAnotherRunEnds(t *testing.T) {
	a, _ := twoClerks(t)
	a.pays(fileOf("jan-1"), hearNothing)
	records, plan := a.prepareInAHurry(otherPayee)
	defer a.suspend()()
	_, err := records.Keep(t.Context(), plan, func() { t.Error("it paid") })
	if taken, _ := filepath.Glob(stem(a.results) + ".1.csv"); !errors.Is(err, ErrHeld) || taken != nil {
		t.Errorf("it wrote %v: %v", taken, err)
	}
}
