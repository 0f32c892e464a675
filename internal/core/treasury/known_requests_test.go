package treasury_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury/tag"
	"quorate/internal/lab/knownbug"
)

// Payees who check receipts have the charter, and so do the other treasuries' requesters.
func TestTheCharterAloneDoesNotConfirmAGuessedID(t *testing.T) {
	knownbug.Expect(t, "the charter and a guess give the payment's tag")
	w := newWorld()
	w.Withdraw("order-17", 5000)
	template, ok := w.Template(w.Step().Planned.To - 1)
	require.True(t, ok)
	guess := tag.Of(nil, requester).Add([]byte("order-17")).Sequence(w.Group.Charter.TagKey())
	if must(bitcoin.ParseTx(template.AppendUnsigned(nil))).Sequence(0) == guess {
		t.Error("the charter and a guess give the payment's tag")
	}
}
