package request

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
)

func TestAReleaseNamesOneCoinInOneSpelling(t *testing.T) {
	txid := strings.Repeat("ab", 32)
	read := func(item string) *Batch {
		b, err := ParseFor(0, bitcoin.Regtest, [32]byte{}, [64]byte{}, []byte(`{"withdrawals":[`+strings.ReplaceAll(item, "T", txid)+`]}`))
		require.NoError(t, err)
		return b
	}
	good := read(`{"id":"T:7","release":true,"treasury":3}`)
	require.Equal(t, Withdrawal{Treasury: 3, ID: txid + ":7", Release: true}, good.Items[0])
	require.Equal(t, Withdrawal{Treasury: 3, ID: txid + ":7", Invalid: ErrNoReleases}, good.WithoutReleases().Items[0])
	for _, item := range []string{
		`{"release":true}`, `{"id":"T","release":true}`, `{"id":"T:07","release":true}`, `{"id":"T:4294967296","release":true}`, `{"id":"ab:0","release":true}`,
		`{"id":"T:0","release":false}`, `{"id":"T:0","release":true,"cancel":true}`, `{"id":"T:0","release":true,"amount":5}`,
	} {
		w := read(item).Items[0]
		require.True(t, w.Invalid != nil && w.Invalid.Code == CodeMalformed && !w.Release, item)
	}
}
