package client

import (
	"context"
	"regexp"
	"testing"
)

func TestAResultThatLacksATimeSaysSo(t *testing.T) {
	confirmedAt := regexp.MustCompile(`"confirmed_at":"[^"]*"`)
	stopped := func(_ string, rank int, line []byte) []byte {
		if rank == 0 { // a liar
			return confirmedAt.ReplaceAll(line, []byte(`"undated":false`))
		}
		return confirmedAt.ReplaceAll(line, []byte(`"undated":true`))
	}
	calmly(t, stopped, func(w *world) {
		c := w.connect(Config{Key: w.group.Secrets.Requester})
		results, err := c.Status(w.Context(), "paid", "no", "never")
		if w.must(err); !results[0].Undated || results[1].Undated || results[2].Undated {
			w.Errorf("statuses: %+v", results)
		}
		ended, cancel := context.WithCancel(w.Context())
		cancel()
		if results[0].Undated = false; c.Itemize(ended, results) == nil || !results[0].Undated || results[1].Undated {
			w.Errorf("after a look-up that failed: %+v", results)
		}
	})
}

func TestSignersThatTrailDoNotHelpALiarBlankATime(t *testing.T) {
	dated := word{content: content{id: "a", number: 1}, status: Confirmed, txid: "t", figures: figures{fee: 300, received: 10, confirmed: 20}}
	blanked, trailing := dated, dated
	blanked.confirmed, trailing.confirmed, trailing.status = 0, 0, Submitted
	var b ballot
	for signer, w := range []word{blanked, dated, dated, trailing, trailing} {
		b.add(signer, &w)
	}
	if w, ok := b.believed(countsOf(3, 5)); ok && w.status == Confirmed && w.confirmed == 0 {
		t.Error("it is confirmed at no time")
	}
	b.add(3, &dated)
	if w, ok := b.believed(countsOf(3, 5)); !ok || w.figures != dated.figures {
		t.Errorf("believed %+v: %v", w, ok)
	}
}
