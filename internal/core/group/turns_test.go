package group

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMembersWriteACheckpointInTurnAndBeforeTheNext(t *testing.T) {
	for period, apart := range map[time.Duration]time.Duration{
		0: turnLength, 1400 * time.Millisecond: 100 * time.Millisecond, time.Hour: longestTurn,
	} {
		for member := range 7 {
			require.Equal(t, time.Duration(member)*apart, writingTurn(member, 7, period))
		}
	}
}
