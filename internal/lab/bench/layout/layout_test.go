package layout

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func load(t *testing.T, text string) (*Layout, error) {
	path := filepath.Join(t.TempDir(), "layout.toml")
	require.NoError(t, os.WriteFile(path, []byte("version = 1\n"+text), 0o600))
	return Load(path)
}

const threeSites = `signers = ["a", "a", "a", "b", "b", "c", "c"]
client = "a"
ledger = "a"
`

// The figures were worked out apart from this code.
func TestFloors(t *testing.T) {
	world, err := load(t, threeSites+"[between]\n'a b' = 70\n'c a' = 150\n'b c' = 220\n")
	require.NoError(t, err)
	uniform, err := Load("uniform")
	require.NoError(t, err)
	oneSite, err := Load("one-site")
	require.NoError(t, err)
	for _, c := range []struct {
		layout *Layout
		down   []int
		backup bool
		ms     int
	}{
		{oneSite, nil, false, 11}, {oneSite, []int{0, 1}, true, 15},
		{uniform, nil, false, 211}, {uniform, []int{0, 1}, false, 211},
		{world, nil, false, 217}, {world, []int{3, 4}, false, 457}, {world, []int{0, 1}, false, 527},
	} {
		floor, ok := c.layout.Floor(c.down, c.backup)
		require.True(t, ok)
		require.Equal(t, time.Duration(c.ms)*time.Millisecond, floor, "%s without %v", c.layout.Name, c.down)
	}
	_, ok := world.Floor([]int{0, 1, 2}, false)
	require.False(t, ok, "four signers are no quorum")
}

func TestFourSitesCanLoseAnyOne(t *testing.T) {
	l, err := Load("four-sites")
	require.NoError(t, err)
	for _, site := range l.sites {
		down, err := l.Signers(site)
		require.NoError(t, err)
		_, ok := l.Floor(down, true)
		require.True(t, ok, site)
	}
}

func TestTheNearestAreNearestToTheClient(t *testing.T) {
	l, err := load(t, "signers = ['a', 'a', 'a', 'b', 'b', 'c', 'd']\nclient = 'd'\nround_trip_ms = 50\n[between]\n'c d' = 10\n")
	require.NoError(t, err)
	nearest, err := l.Signers("nearest")
	require.NoError(t, err)
	require.Equal(t, []int{6, 5}, nearest)
}

func TestBadLayoutsAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"signers = ['a']":                                 "each of 7 signers",
		threeSites:                                        `"a b" is missing`,
		threeSites + "sync_ms = -1":                       "sync_ms: want 0 to",
		threeSites + "round_trip_ms = nan":                "round_trip_ms: want 0 to",
		threeSites + "link_mbit = -5":                     "link_mbit",
		threeSites + "[between]\n'a z' = 1":               "not two sites",
		threeSites + "[between]\n'a b' = 1\n'b a' = 2":    "the other way round",
		threeSites + "round_trip_ms = 1\nsynchronize = 2": "unknown key",
	} {
		_, err := load(t, text)
		require.ErrorContains(t, err, want, text)
	}
	_, err := Load("five-sites")
	require.ErrorContains(t, err, "want one-site")
}
