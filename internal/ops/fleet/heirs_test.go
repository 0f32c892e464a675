package fleet

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
)

func group(name, before string) Treasury {
	return Treasury{Name: name, PackFrom: 1, address: name, predecessor: charter.Predecessor{Address: before, Treasuries: 3}}
}

func fundedGroup(name, before string) Treasury {
	t := group(name, before)
	t.funding = funded
	return t
}

func TestPackedNamesFollowTheirGroupsSuccessors(t *testing.T) {
	dir, plan, rows := t.TempDir(), &Plan{}, []Treasury{{Name: "first", PackFrom: 1, address: "first"}, {Name: "alice"}}
	k, err := plan.Pack(dir, nil, rows, unfounded)
	require.NoError(t, err)
	require.NoError(t, k.Save(dir))

	rows = append(rows, fundedGroup("third", "second"), group("second", "first"), Treasury{Name: "bob"})
	k, err = plan.Pack(dir, nil, rows, unfounded)
	require.NoError(t, err)
	require.Equal(t, []directory.Packed{{Name: "alice", Group: "third", Number: 1}, {Name: "bob", Group: "third", Number: 3}}, k.Packed)
	require.Contains(t, k.Summary(), "names now lead to the successor third")

	require.NoError(t, k.Save(dir))

	_, err = plan.Pack(dir, nil, append(rows, fundedGroup("rival", "third"), fundedGroup("other", "third")), unfounded)
	require.ErrorContains(t, err, "funds of third going to both rival and other")
}

func TestPackedNamesLeaveAnAbandonedSuccessor(t *testing.T) {
	dir, plan, rows := t.TempDir(), &Plan{}, []Treasury{{Name: "first", PackFrom: 1, address: "first"}, {Name: "alice"}}
	place := func() []directory.Packed {
		k, err := plan.Pack(dir, nil, rows, unfounded)
		require.NoError(t, err)
		require.NoError(t, k.Save(dir))
		return k.Packed
	}
	place()
	rows = append(rows, fundedGroup("given-up", "first"))
	require.Equal(t, "given-up", place()[0].Group)
	rows[2].funding = unstated // as in a list from before that column
	_, err := plan.Pack(dir, nil, rows, unfounded)
	require.ErrorContains(t, err, "alice leads to the successor given-up")
	rows[2].funding = unfunded
	require.Equal(t, "first", place()[0].Group)
	rows[2].funding = funded
	rows = append(rows, Treasury{Name: "bob"})
	place()

	rows = append(rows, fundedGroup("second", "first"))
	rows[4].PackFrom = 7
	_, err = plan.Pack(dir, nil, rows, unfounded)
	require.ErrorContains(t, err, "going to both given-up and second")

	rows[2].funding = unfunded
	_, err = plan.Pack(dir, nil, append(rows, fundedGroup("third", "given-up")), unfounded)
	require.ErrorContains(t, err, "going to both second and given-up")
	for range 2 {
		require.Equal(t, []directory.Packed{{Name: "alice", Group: "second", Number: 1}, {Name: "bob", Group: "second", Number: 7}}, place())
	}
}

func TestPackedNamesDoNotLeadToASuccessorThatNeverRan(t *testing.T) {
	dir, plan, rows := t.TempDir(), &Plan{}, []Treasury{{Name: "first", PackFrom: 1, address: "first"}, {Name: "alice"}}
	k, err := plan.Pack(dir, nil, rows, unfounded)
	require.NoError(t, err)
	require.NoError(t, k.Save(dir))
	k, err = plan.Pack(dir, nil, append(rows, group("given-up", "first")), unfounded)
	require.NoError(t, err)
	if got := k.Packed[0].Group; got != "first" {
		t.Errorf("alice leads to %s", got)
	}
	require.Contains(t, k.Summary(), "no name leads to the successor given-up")

	_, err = plan.Pack(dir, nil, append(rows, group("given-up", "first"), Treasury{Name: "bob"}), unfounded)
	require.ErrorContains(t, err, "add or mark one", "neither group may get a new name")
}

func TestANameLeavesAClosedGroupThatNeverCreatedItsNumber(t *testing.T) {
	dir, plan := t.TempDir(), &Plan{}
	rows := []Treasury{{Name: "first", PackFrom: 2, address: "first"}, {Name: "alice"}, {Name: "bob"}}
	k, err := plan.Pack(dir, nil, rows, unfounded)
	require.NoError(t, err)
	require.NoError(t, k.Save(dir))
	require.Equal(t, directory.Packed{Name: "bob", Group: "first", Number: 3}, k.Packed[1])

	rows = append(rows, fundedGroup("second", "first"))
	rows[3].Charter, rows[3].PackFrom = "second.toml", 0
	_, err = plan.Pack(dir, nil, rows, unfounded)
	require.ErrorContains(t, err, "treasury bob needs a number")

	rows[3].PackFrom = 5
	k, err = plan.Pack(dir, nil, rows, unfounded)
	require.NoError(t, err)
	require.Equal(t, []directory.Packed{{Name: "alice", Group: "second", Number: 2}, {Name: "bob", Group: "second", Number: 5}}, k.Packed)
	require.Contains(t, k.Summary(), "bob has a new number")
	require.Contains(t, k.Summary(), "to create in second: treasuries 5 to 5")
}

func TestOnlyASuccessorCanBeFunded(t *testing.T) {
	for list, want := range map[string]string{
		"name,funded\nalice,no\nbob,Yes\n":   "successor's charter",
		"name,funded\nalice,no\nbob,maybe\n": "yes or no",
		"name,abandoned\nalice,no\n":         "by one named funded",
	} {
		path := filepath.Join(t.TempDir(), "treasuries.csv")
		require.NoError(t, os.WriteFile(path, []byte(list), 0o600))
		_, err := ReadTreasuries(path)
		require.ErrorContains(t, err, want)
	}
}

func unfounded(string, *Treasury) (uint32, error) { return 0, nil }
