package main

import (
	"testing"

	"quorate/internal/core/request"
)

func TestOnlyItsOwnObjectionShowsPlan7ToAClosing(t *testing.T) {
	for objection, plan7 := range map[string]bool{
		"a vote that closes a wallet names only the wallet and the write-off":             true, // as release 0.7.0 words it
		"this change would stop payments, since too few of the other signers are at work": false,
	} {
		if got := refusesCleared(request.Errorf(request.CodeInvalidApproval, "change", "%s", objection)); got != plan7 {
			t.Errorf("%q is taken for plan 7's: %t", objection, got)
		}
	}
}
