package host_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quorate/internal/identity/directory"
	"quorate/internal/lab/knownbug"
	"quorate/internal/lab/local"
	"quorate/internal/server/config"
	"quorate/internal/server/host"
	"quorate/internal/server/logsink"
)

func TestANewNameDoesNotPutAGroupOnAnOldCopyOfThatName(t *testing.T) {
	for _, labelled := range []bool{false, true} {
		c := start(t, local.Options{Binary: binary})
		file, shared := c.takeOver(), filepath.Join(c.dir, directory.FileName)
		loaded, err := config.Load(file, "")
		must(t, err)
		seat := loaded.Seats[0]
		latest, old := loaded.Folder(seat), filepath.Join(loaded.Data, "renamed")
		must(t, os.CopyFS(old, os.DirFS(latest)))
		if !labelled { // as release 0.3.0 leaves it
			must(t, os.Remove(filepath.Join(old, "GROUP")))
		}
		stop := c.run(file) // the copy is no obstacle while no treasury has its name
		c.pay(seat.Name, "before")
		must(t, stop())

		d, err := directory.Load(shared)
		must(t, err)
		text, err := os.ReadFile(file)
		must(t, err)
		d.Treasuries[0].Name = "renamed"
		byAddress := strings.ReplaceAll(string(text), "'"+seat.Name+"'", "'"+seat.Charter.Address()+"'")
		must(t, errors.Join(d.Save(shared), os.WriteFile(file, []byte(byAddress), 0o644)))
		ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
		err = host.Run(ctx, file, "", logsink.New(os.Stderr))
		cancel()
		if err == nil || !strings.Contains(err.Error(), "last ran on "+latest) {
			t.Fatalf("beside a copy (labelled: %t): %v", labelled, err)
		}

		must(t, os.Rename(old, filepath.Join(c.dir, "moved")))
		stop = c.run(file)
		c.pay("renamed", "after")
		must(t, stop())
		if _, err := os.Stat(latest); err == nil {
			t.Error("the latest folder did not follow the name")
		}
	}
}

// Neither folder has a label, and the latest looks like a retired treasury's.
func TestAnOldNameInTheStepOfTheUpgradeDoesNotPutAGroupOnItsOldFolder(t *testing.T) {
	knownbug.Expect(t, "the group ran on the old folder")
	c := start(t, local.Options{Binary: binary})
	file := c.takeOver()
	loaded, err := config.Load(file, "")
	must(t, err)
	old := loaded.Folder(loaded.Seats[0])
	must(t, os.Remove(filepath.Join(old, "GROUP")))
	must(t, os.CopyFS(filepath.Join(loaded.Data, "latest"), os.DirFS(old)))
	must(t, c.run(file)())
	if _, err := os.Stat(filepath.Join(old, "GROUP")); err == nil {
		t.Error("the group ran on the old folder")
	}
}
