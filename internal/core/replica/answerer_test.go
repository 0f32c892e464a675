package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

func TestASecondLookAnswersEveryItemThatTheFirstLeftUnrecorded(t *testing.T) {
	received := request.Answer{Record: request.Record{Status: request.Received}}
	retry := request.Answer{Record: received.Record, Retry: true}
	c := &call{answers: []request.Answer{received, {Err: treasury.ErrOld}}}
	second, want := []request.Answer{retry, {Err: treasury.ErrKeyNotListed}}, []request.Answer{received, {Err: treasury.ErrOld}}
	for _, code := range []request.Code{
		request.CodeUndecided, request.CodePaused, request.CodeFeeLimit, request.CodeShortOfFunds, request.CodeKeyNotListed,
		request.CodeUnknownTreasury, request.CodeUnavailable, request.CodeAmbiguous, request.CodeNotFound, request.CodeForbidden,
	} {
		c.answers = append(c.answers, request.Answer{Err: &request.Error{Code: code}})
		second, want = append(second, received), append(want, received)
	}
	c.merge(second)
	require.Equal(t, want, c.answers)
}
