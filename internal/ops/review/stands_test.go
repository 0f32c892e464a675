package review

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/wire"
)

// historyFrom lists changes that took effect one after another.
func historyFrom(version uint64, changes ...charter.Change) (list []client.Amendment) {
	for _, c := range changes {
		c.Treasury, c.Version = charter.Group, version
		version++
		list = append(list, client.Amendment{Version: version, Change: wire.PendingChange{Action: c.Action.String(), Digest: Digest(c)}})
	}
	return list
}

var (
	pausing   = charter.Change{Action: charter.Pause}
	repealing = charter.Change{Action: charter.Repeal, Treasury: charter.Group, Version: 1}
	ending    = charter.Change{Action: charter.Amend, Treasury: charter.Group, Version: 1}
)

func TestACancelThatCameTooLateIsNotInForce(t *testing.T) {
	require.True(t, OnlyInHistory(repealing))
	require.False(t, Rules{Version: 2, Paused: true}.Satisfies(repealing))

	require.True(t, Stands(repealing, historyFrom(1, repealing)))
	require.True(t, Stands(repealing, historyFrom(1, pausing, repealing, ending)), "others voted again after a pause")
	require.False(t, Stands(repealing, historyFrom(1, pausing)))
	require.False(t, Stands(repealing, historyFrom(1, ending, repealing)), "it is the next era's end that was called off")
	voided := historyFrom(1, repealing)
	voided[0].Voided = true
	require.False(t, Stands(repealing, voided))
}

func TestAnEndOfTheEraThatLostIsNotInForce(t *testing.T) {
	require.True(t, OnlyInHistory(ending))
	require.False(t, Rules{Version: 2}.Satisfies(ending))

	rival := charter.Change{Action: charter.Amend, Replaces: chartertest.New(5, 7).NewWallet(0)}
	require.True(t, Stands(ending, historyFrom(1, ending)))
	require.True(t, Stands(ending, historyFrom(1, ending, rival, repealing)))
	require.False(t, Stands(ending, historyFrom(1, ending, repealing)))
	require.False(t, Stands(ending, historyFrom(1, rival)))
}
