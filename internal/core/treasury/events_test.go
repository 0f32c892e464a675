package treasury

import (
	"errors"
	"testing"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter/chartertest"
)

func TestOldEventsExpire(t *testing.T) {
	tr := newTreasury(memstore.New().State, chartertest.New(5, 7).Charter)
	tr.group().events.add(outcome, 1, RetainedEvents+3*eventsInPage+5)
	oldest := tr.Cursor() - RetainedEvents
	if _, next, err := tr.Events(oldest, tr.Cursor(), Filter{Deposits: true}, 1); err != nil || next <= oldest || next == tr.Cursor() {
		t.Errorf("a read from the oldest cursor, %d, ends at %d: %v", oldest, next, err)
	}
	_, _, err := tr.Events(oldest-1, tr.Cursor(), Filter{Deposits: true}, 1)
	if e, ok := errors.AsType[*request.Error](err); !ok || e.Code != request.CodeCursorExpired {
		t.Errorf("an older cursor gives %v", err)
	}
	if tr.store.Find(eventKey(2)) != nil {
		t.Error("an expired page is kept")
	}
}
