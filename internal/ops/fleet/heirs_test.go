package fleet

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/lab/knownbug"
)

func group(name, before string) Treasury {
	return Treasury{Name: name, PackFrom: 1, address: name, predecessor: charter.Predecessor{Address: before, Treasuries: 3}}
}

func TestPackedNamesFollowTheirGroupsSuccessors(t *testing.T) {
	dir, plan, rows := t.TempDir(), &Plan{}, []Treasury{{Name: "first", PackFrom: 1, address: "first"}, {Name: "alice"}}
	k, err := plan.Pack(dir, nil, rows)
	require.NoError(t, err)
	require.NoError(t, k.Save(dir))

	rows = append(rows, group("third", "second"), group("second", "first"), Treasury{Name: "bob"})
	k, err = plan.Pack(dir, nil, rows)
	require.NoError(t, err)
	require.Equal(t, []directory.Packed{{Name: "alice", Group: "third", Number: 1}, {Name: "bob", Group: "third", Number: 3}}, k.Packed)
	require.Contains(t, k.Summary(), "names now lead to the successor third")

	require.NoError(t, k.Save(dir))

	_, err = plan.Pack(dir, nil, append(rows, group("rival", "third"), group("other", "third")))
	require.ErrorContains(t, err, "both succeed third")
}

func TestPackedNamesLeaveAnAbandonedSuccessor(t *testing.T) {
	dir, plan, rows := t.TempDir(), &Plan{}, []Treasury{{Name: "first", PackFrom: 1, address: "first"}, {Name: "alice"}}
	place := func() []directory.Packed {
		k, err := plan.Pack(dir, nil, rows)
		require.NoError(t, err)
		require.NoError(t, k.Save(dir))
		return k.Packed
	}
	place()
	rows = append(rows, group("given-up", "first"))
	require.Equal(t, "given-up", place()[0].Group)
	rows[2].abandoned = true
	require.Equal(t, "first", place()[0].Group)
	rows[2].abandoned = false
	rows = append(rows, Treasury{Name: "bob"})
	place()

	rows = append(rows, group("second", "first"))
	rows[4].PackFrom = 7
	_, err := plan.Pack(dir, nil, rows)
	require.ErrorContains(t, err, "both succeed first")

	rows[2].abandoned = true
	_, err = plan.Pack(dir, nil, append(rows, group("third", "given-up")))
	require.ErrorContains(t, err, "third succeeds it")
	for range 2 {
		require.Equal(t, []directory.Packed{{Name: "alice", Group: "second", Number: 1}, {Name: "bob", Group: "second", Number: 7}}, place())
	}
}

func TestPackedNamesDoNotLeadToASuccessorThatNeverRan(t *testing.T) {
	knownbug.Expect(t, "alice leads to given-up")
	dir, plan, rows := t.TempDir(), &Plan{}, []Treasury{{Name: "first", PackFrom: 1, address: "first"}, {Name: "alice"}}
	k, err := plan.Pack(dir, nil, rows)
	require.NoError(t, err)
	require.NoError(t, k.Save(dir))
	k, err = plan.Pack(dir, nil, append(rows, group("given-up", "first")))
	require.NoError(t, err)
	if got := k.Packed[0].Group; got != "first" {
		t.Errorf("alice leads to %s", got)
	}
}

func TestOnlyASuccessorCanBeAbandoned(t *testing.T) {
	for mark, want := range map[string]string{"Yes": "successor's charter", "maybe": "yes or no"} {
		path := filepath.Join(t.TempDir(), "treasuries.csv")
		require.NoError(t, os.WriteFile(path, []byte("name,abandoned\nalice,no\nbob,"+mark+"\n"), 0o600))
		_, err := ReadTreasuries(path)
		require.ErrorContains(t, err, want)
	}
}
