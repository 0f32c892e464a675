package payouts

import (
	"context"
	"fmt"
	"testing"

	"quorate/client"
	"quorate/internal/lab/knownbug"
	"quorate/internal/server/api/wire"
)

// estimating counts the rows that it has estimated since the count was last cleared.
type estimating struct {
	*fakeGroup
	rows, most int
}

func (e *estimating) Estimate(ctx context.Context, ws []client.Withdrawal) ([]client.Estimate, error) {
	e.rows += len(ws)
	e.most = max(e.most, e.rows)
	return e.fakeGroup.Estimate(ctx, ws)
}

func TestEachAnsweredEstimateCountsAsProgress(t *testing.T) {
	knownbug.Expect(t, "rows were estimated with no sign of progress")
	text := "id,address,amount\n"
	for i := range 3 * wire.MaxIDs {
		text += fmt.Sprintf("pay-%d,$B,%d\n", i, 1000+i)
	}
	e := &estimating{fakeGroup: newFakeGroup()}
	file, err := load(text, Statement{})
	if err == nil {
		_, err = Prepare(t.Context(), e, file, func(int64) { e.rows = 0 })
	}
	if err != nil {
		t.Fatal(err)
	} else if e.most > wire.MaxIDs {
		t.Errorf("%d rows were estimated with no sign of progress", e.most)
	}
}
