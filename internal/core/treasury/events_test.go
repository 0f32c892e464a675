package treasury

import (
	"errors"
	"testing"

	"quorate/internal/base/store/memstore"
	"quorate/internal/identity/charter/chartertest"
)

func TestOnlyEventsThatAnEarlierPlanDroppedExpire(t *testing.T) {
	tr := newTreasury(memstore.New().State, chartertest.New(5, 7).Charter)
	tr.group().events.add(outcome, 1, 1<<24+3*eventsInPage+5) // more than plans 1 to 4 kept
	read := func(after uint64) (uint64, error) {
		_, next, err := tr.Events(after, tr.Cursor(), Filter{Deposits: true}, 1)
		return next, err
	}
	if next, err := read(0); err != nil || next == 0 || next == tr.Cursor() {
		t.Errorf("a read from the start ends at %d: %v", next, err)
	}
	tr.group().books.firstEvent = tr.Cursor()
	tr.store.Delete(eventKey(0))
	if _, err := read(eventsInPage - 1); !errors.Is(err, errCursorExpired) {
		t.Errorf("a dropped event gives %v", err)
	}
	if next, err := read(eventsInPage); err != nil || next <= eventsInPage {
		t.Errorf("a read from the oldest cursor ends at %d: %v", next, err)
	}
}
