package review

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/lab/knownbug"
)

func TestACancelThatCameTooLateIsNotInForce(t *testing.T) {
	knownbug.Expect(t, "the wallet has begun, and its cancel is said to be in force")
	g := chartertest.New(5, 7)
	cancel := charter.Change{Action: charter.Repeal, Treasury: charter.Group, Version: 1}
	require.True(t, Rules{Version: 2, Amended: 1, Committee: g.Committee}.Satisfies(cancel), "a cancel that came in time")

	pausedInTheNextEra := Rules{Version: 2, Amended: 1, Paused: true, Committee: g.WithNewWallet(0).Committee}
	require.False(t, pausedInTheNextEra.Satisfies(cancel), "the wallet has begun, and its cancel is said to be in force")
}
