package replica

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/access"
)

func TestKeysTakeTurnsAndSoDoEachKeysNames(t *testing.T) {
	var q Turns[string]
	for item := range strings.FieldsSeq("ax1 ax2 ax3 ay1 az1 bx1 bx2") {
		q.Add(Caller{access.Key{item[0]}, item[1:2]}, item)
	}
	var served []string
	for !q.Empty() {
		served = append(served, q.Next())
	}
	require.Equal(t, strings.Fields("ax1 bx1 ay1 bx2 az1 ax2 ax3"), served)
	require.Empty(t, q.Next())
	require.Empty(t, q.keys.values)
}
