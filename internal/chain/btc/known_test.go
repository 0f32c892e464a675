package btc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/ledger"
	"quorate/internal/lab/knownbug"
)

// No call of Core's tells its dustrelayfee. Only a refusal shows it, and this node gives that for every transaction.
func TestASignerLearnsThatCoresDustLimitIsRaised(t *testing.T) {
	knownbug.Expect(t, "the signer reports the default limit")
	s := newSigner(t)
	s.node.change(func() { s.node.refusal = "dust" })
	var told ledger.Update
	must(t, s.follow(func(u ledger.Update) bool { told = u; return u.Current }))
	require.True(t, told.DustRises, "the signer reports the default limit")
}
