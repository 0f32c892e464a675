package fleet_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/identity/directory"
	"quorate/internal/ops/fleet"
)

func customers(n int) []fleet.Treasury {
	rows := []fleet.Treasury{{Name: "a", Charter: "a", PackFrom: 1}, {Name: "b", Charter: "b", PackFrom: 8}, {Name: "own", Charter: "own"}}
	for i := range n {
		rows = append(rows, fleet.Treasury{Name: fmt.Sprint("c", i), Load: 500 / (i + 1)})
	}
	return rows
}

func TestPackingEvensOutTheLoadAndMovesNothingLater(t *testing.T) {
	dir, plan := t.TempDir(), &fleet.Plan{}
	first, err := plan.Pack(dir, nil, customers(3000), unfounded)
	if err != nil || first.Save(dir) != nil {
		t.Fatal(err)
	}
	if a, b := first.Groups[0].Load, first.Groups[1].Load; max(a, b) > min(a, b)+10 || first.Groups[2].Load > 0 {
		t.Errorf("the groups have loads of %d, %d and %d", a, b, first.Groups[2].Load)
	}
	rows := customers(4000)
	slices.Reverse(rows)
	second, err := plan.Pack(dir, nil, rows, unfounded)
	if err != nil || len(second.Packed) != 4000 || !slices.Equal(second.Packed[:3000], first.Packed) {
		t.Fatalf("a longer list moved or lost a treasury (%v)", err)
	}
	next := map[string]uint32{"a": 1, "b": 8}
	for _, p := range second.Packed {
		if next[p.Group]++; p.Number != next[p.Group]-1 || p.Group == "own" {
			t.Fatalf("%+v is out of turn", p)
		}
	}
	if next["a"] < 1900 || next["b"] < 1900 {
		t.Errorf("idle treasuries are not spread: %v", next)
	}
}

func TestPackingRefusesWhatCouldMisplaceMoney(t *testing.T) {
	dir, plan := t.TempDir(), &fleet.Plan{}
	if k, err := plan.Pack(dir, nil, customers(2), unfounded); err != nil || k.Save(dir) != nil {
		t.Fatal(err)
	}
	for want, edit := range map[string]func([]fleet.Treasury){
		"no longer listed":   func(rows []fleet.Treasury) { rows[3].Name = "renamed" },
		"can't become one":   func(rows []fleet.Treasury) { rows[3].Charter = "new" },
		"other operators":    func(rows []fleet.Treasury) { rows[1].Operators = []string{"stranger"} },
		"one of a's numbers": func(rows []fleet.Treasury) { rows[5].Name = "a.1" },
	} {
		rows := customers(3)
		edit(rows)
		if _, err := plan.Pack(dir, nil, rows, unfounded); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestPackingNeverNumbersANameTwice(t *testing.T) {
	dir, plan := t.TempDir(), &fleet.Plan{Version: 1}
	k, err := plan.Pack(dir, nil, customers(11), unfounded)
	require.NoError(t, err)
	require.NoError(t, k.Save(dir))
	path := filepath.Join(dir, directory.PackedFile)
	whole, err := os.ReadFile(path)
	require.NoError(t, err)

	require.NoError(t, os.WriteFile(path, whole[:len(whole)-2], 0o600)) // c10 has become c1
	_, err = plan.Pack(dir, nil, customers(11), unfounded)
	require.ErrorContains(t, err, "cut short")

	plan, err = fleet.Open(dir)
	require.NoError(t, err)
	require.NoError(t, directory.SavePacked(dir, k.Packed[:10]))
	_, err = plan.Pack(dir, nil, customers(11), unfounded)
	require.ErrorContains(t, err, "lists only 10")

	require.NoError(t, os.Remove(path))
	_, err = plan.Pack(dir, nil, customers(11), unfounded)
	require.ErrorContains(t, err, "lists only 0")
}

func unfounded(string, *fleet.Treasury) (uint32, error) { return 0, nil }

func TestAGroupThatIsNewToTheFleetIsAskedForItsCountToo(t *testing.T) {
	k, err := new(fleet.Plan).Pack(t.TempDir(), nil, customers(1), func(string, *fleet.Treasury) (uint32, error) { return 20, nil })
	require.NoError(t, err)
	require.EqualValues(t, 20, k.Packed[0].Number)

	_, err = new(fleet.Plan).Pack(t.TempDir(), nil, customers(1), func(string, *fleet.Treasury) (uint32, error) { return 0, os.ErrDeadlineExceeded })
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}
