package payouts

import (
	"context"
	"fmt"
	"testing"

	"quorate/client"
	"quorate/internal/server/api/wire"
)

// estimating counts the rows that it has estimated since the count was last cleared.
type estimating struct {
	*fakeGroup
	rows, most int
}

func (e *estimating) EstimateInParts(ctx context.Context, ws []client.Withdrawal, each func([]client.Estimate)) error {
	return e.fakeGroup.EstimateInParts(ctx, ws, func(part []client.Estimate) {
		e.rows += len(part)
		e.most = max(e.most, e.rows)
		each(part)
	})
}

func TestEachAnsweredEstimateCountsAsProgress(t *testing.T) {
	text := "id,address,amount\n"
	for i := range 3 * wire.MaxIDs {
		text += fmt.Sprintf("pay-%d,$B,%d\n", i, 1000+i)
	}
	e := &estimating{fakeGroup: newFakeGroup()}
	file, err := load(text, Statement{})
	if err == nil {
		_, err = Prepare(t.Context(), e, e.sender(), file, func(int64) { e.rows = 0 })
	}
	if err != nil {
		t.Fatal(err)
	} else if e.most > wire.MaxIDs {
		t.Errorf("%d rows were estimated with no sign of progress", e.most)
	}
}
