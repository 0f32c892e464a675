package payouts

import (
	"context"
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

// colleague is a clerk whose group also has another requester's requests.
type colleague struct {
	*fakeGroup
	other *fakeGroup
}

func (c colleague) Repeats(_ context.Context, ws []client.Withdrawal, found func([]int)) (bool, error) {
	for i, w := range ws {
		if pays(c.other.known[w.ID]) {
			found([]int{i})
		}
	}
	return true, nil
}

func (c colleague) SendTogether(ctx context.Context, list []client.Sending) {
	for _, s := range list {
		if s.StopIfRepeat && pays(c.other.known[s.ID]) {
			s.Progress(client.Result{ID: s.ID}, &client.Error{Code: client.CodeAmbiguous})
		} else {
			c.Send(ctx, s.Withdrawal, s.Progress)
		}
	}
}

// Copies share no lock, so only the group can tell, as the rows arrive.
func TestTwoCopiesThatAreCheckedAtOnceArePaidOnce(t *testing.T) {
	a, b := newFakeGroup(), newFakeGroup()
	var plans []*Plan
	for _, c := range []colleague{{a, b}, {b, a}} {
		file, err := load(fileOf("jan-1"), Statement{})
		if err != nil {
			t.Fatal(err)
		}
		plan, err := Prepare(t.Context(), c, file, func(int64) {})
		if err != nil {
			t.Fatal(err)
		}
		plans = append(plans, plan)
	}
	for _, plan := range plans {
		plan.Pay(t.Context(), client.Confirmed, func(int) {})
	}
	if a.sends+b.sends != 1 {
		t.Errorf("%d requesters paid", a.sends+b.sends)
	}
}
