package client

import (
	"encoding/json"
	"reflect"
	"testing"

	"quorate/internal/server/api/apitest"
)

func TestEveryKindOfResultSurvivesBeingStored(t *testing.T) {
	calmly(t, nil, func(w *world) {
		for _, c := range []struct {
			asked Withdrawal
			until Status
			want  Code
		}{
			{withdrawal("new", 1000), Received, ""},
			{withdrawal("paid", 1000), Confirmed, ""},
			{withdrawal("paid", 2000), Confirmed, CodeConflict},
			{withdrawal("old", 2000), Confirmed, CodeConflict},
			{withdrawal("no", 1000), Confirmed, CodeConflict},
			{withdrawal("big", apitest.MaxAmount+1), Confirmed, CodeAmountLimit},
			{withdrawal("dust", 1), Confirmed, CodeInvalidAmount},
			{Withdrawal{ID: "nowhere", Address: "x", Amount: 1000}, Confirmed, CodeInvalidAddress},
			{withdrawal("never", 1000), Refused, CodeMalformed},
		} {
			r, err := w.client.Withdraw(w.Context(), c.asked, c.until)
			text, _ := json.Marshal(r)
			var loaded Result
			w.must(json.Unmarshal(text, &loaded))
			var stored Code
			if loaded.Error != nil && loaded.Error.Final {
				stored = loaded.Error.Code
			}
			if !reflect.DeepEqual(loaded, r) || stored != c.want || (err == nil) != (c.want == "") {
				w.Errorf("%+v gave %v, and was stored as %s", c.asked, err, text)
			}
		}
	})
}
