package fleet

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/server/config"
	"quorate/internal/server/host"
)

// movable lays out a fleet, and returns a way to move the signers of h0 to h7.
func movable(t *testing.T) (dir string, move func() error) {
	dir, p := t.TempDir(), &Plan{Test: true}
	must(t, p.Update(machines(7, 2, 1), treasuries(0, 0), DefaultBusy))
	must(t, p.Write(dir, nil))
	return dir, func() error {
		p, err := Open(dir)
		must(t, err)
		_, err = p.Move(dir, "", "h0", "h7")
		return err
	}
}

func TestAMoveSwitchesNoBackupOff(t *testing.T) {
	dir, move := movable(t)
	set := func(host, settings string) {
		must(t, os.WriteFile(ConfigFile(dir, host), []byte(settings+"\nversion = 1\n"), 0o600))
	}
	set("h0", `backup = "/a"`)
	require.ErrorContains(t, move(), "would switch a backup off")
	set("h7", "backup = '/b'\nbackup_required = false")
	require.ErrorContains(t, move(), "would switch a backup off")
	set("h7", `backup = "/b"`)
	set("h1", "backup = '/c'\na slip")
	require.ErrorContains(t, move(), ConfigFile(dir, "h1"))
	set("h1", `backup = "/c"`)
	require.NoError(t, move())
}

func TestAnEndedSignerStaysEndedOnItsNewHost(t *testing.T) {
	for lost := range 2 { // either mark is enough
		dir, move := movable(t)
		c, err := config.Load(ConfigFile(dir, "h0"), "")
		must(t, err)
		must(t, os.MkdirAll(c.Data, 0o700))
		marks, err := host.End(c, c.Seats[0])
		must(t, err)
		must(t, os.Remove(marks[lost]))
		must(t, move())
		carried, _ := filepath.Glob(filepath.Join(HostFolder(dir, "h7"), "*ENDED*"))
		require.Equal(t, []string{filepath.Join(HostFolder(dir, "h7"), filepath.Base(marks[0]))}, carried)
	}
}

func TestALeftBackupStaysLeftOnTheNewHost(t *testing.T) {
	dir, move := movable(t)
	c, err := config.Load(ConfigFile(dir, "h0"), "")
	must(t, err)
	const mark = ".LEFT-0123456789abcdef-0123456789abcdef"
	must(t, os.WriteFile(c.Seats[0].KeyFile+mark, nil, 0o600))
	must(t, move())
	require.FileExists(t, KeyFile(dir, "h7", c.Seats[0].Name)+mark)
}
