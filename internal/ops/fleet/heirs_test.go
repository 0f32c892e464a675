package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
)

func TestPackedNamesFollowTheirGroupsSuccessors(t *testing.T) {
	group := func(name, before string) Treasury {
		return Treasury{Name: name, PackFrom: 1, address: name, predecessor: charter.Predecessor{Address: before, Treasuries: 3}}
	}
	dir, plan, rows := t.TempDir(), &Plan{}, []Treasury{{Name: "first", PackFrom: 1, address: "first"}, {Name: "alice"}}
	k, err := plan.Pack(dir, nil, rows)
	require.NoError(t, err)
	require.NoError(t, k.Save(dir))

	rows = append(rows, group("third", "second"), group("second", "first"), Treasury{Name: "bob"})
	k, err = plan.Pack(dir, nil, rows)
	require.NoError(t, err)
	require.Equal(t, []directory.Packed{{Name: "alice", Group: "third", Number: 1}, {Name: "bob", Group: "third", Number: 3}}, k.Packed)

	require.NoError(t, k.Save(dir))

	_, err = plan.Pack(dir, nil, append(rows, group("rival", "third"), group("other", "third")))
	require.ErrorContains(t, err, "both succeed third")
}
