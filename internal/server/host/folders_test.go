package host_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/base/room"
	"quorate/internal/base/store"
	"quorate/internal/identity/directory"
	"quorate/internal/lab/local"
	"quorate/internal/server/config"
	"quorate/internal/server/host"
	"quorate/internal/server/logsink"
)

func (c *cluster) load(file string) *config.Config {
	loaded, err := config.Load(file, "")
	must(c.t, err)
	return loaded
}

// rename gives the treasuries other names in the shared directory, and has a host's file name them by address. It returns that file's text.
func (c *cluster) rename(file string, names ...string) string {
	shared := filepath.Join(c.dir, directory.FileName)
	d, err := directory.Load(shared)
	must(c.t, err)
	raw, err := os.ReadFile(file)
	must(c.t, err)
	text := string(raw)
	for i, name := range names {
		text = strings.Replace(text, "'"+d.Treasuries[i].Name+"'", "'"+d.Treasuries[i].Charter.Address()+"'", 1)
		d.Treasuries[i].Name = name
	}
	must(c.t, errors.Join(d.Save(shared), os.WriteFile(file, []byte(text), 0o644)))
	return text
}

func TestARenameMovesNoFolder(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	file := c.takeOver()
	stop := c.run(file)
	c.reload(file, c.rename(file, "hot"))
	c.pay("hot", "after a reload")
	must(t, stop())

	c.rename(file, "warm")
	if err := c.found(c.ctx, file, ""); !errors.Is(err, host.ErrFounded) {
		t.Errorf("founding under the new name: %v", err)
	}
	stop = c.run(file)
	c.pay("warm", "after a restart")
	must(t, stop())
	entries, err := os.ReadDir(c.load(file).Data)
	if len(entries) != 3 || entries[0].Name() != room.ReserveFile || entries[1].Name() != "admin.token" || entries[2].Name() != "t0" {
		t.Errorf("the data folder holds %v (%v)", entries, err)
	}
}

func TestTwoFoldersOfOneCharterAreRefused(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	file := c.takeOver()
	latest, old := filepath.Join(c.load(file).Data, "t0"), filepath.Join(c.load(file).Data, "renamed")
	must(t, os.CopyFS(old, os.DirFS(latest)))
	c.rename(file, "renamed")
	for what, err := range map[string]error{"a start": host.Run(c.ctx, file, "", logsink.New(os.Stderr)), "founding": c.found(c.ctx, file, "")} {
		if err == nil || !strings.Contains(err.Error(), old+" and "+latest) {
			t.Fatalf("%s: %v", what, err)
		}
	}
	must(t, os.Rename(old, filepath.Join(c.dir, "moved")))
	stop := c.run(file)
	c.pay("renamed", "after")
	must(t, stop())
}

func TestALinkToAFolderIsNoSecondOne(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	file := c.takeOver()
	must(t, os.Symlink("t0", filepath.Join(c.load(file).Data, "link")))
	stop := c.run(file)
	c.pay("t0", "after")
	must(t, stop())
}

// earlierFolder makes a folder that names its charter only in its state, as those of release 0.3.0 do.
func earlierFolder(t *testing.T, dir string, seat config.Seat) {
	f, err := store.Open(dir, store.Options{})
	must(t, err)
	var b store.Batch
	fingerprint := seat.Charter.Fingerprint()
	b.Set([]byte("\x00replica/owner"), append(fingerprint[:], 0))
	must(t, errors.Join(f.State.Write(&b), f.Close(), os.Remove(f.Dir()+"/SUPERBLOCK.1"), os.Remove(f.Dir()+"/SUPERBLOCK.2")))
	must(t, os.WriteFile(f.Dir()+"/FORMAT", []byte("quorate data folder, format 2\n"), 0o600))
}

func TestAnEarlierReleasesFolderIsFoundUnderAnyName(t *testing.T) {
	c := start(t, local.Options{Binary: binary, Treasuries: 2})
	loaded, err := config.Load(c.takeOver(), t.TempDir())
	must(t, err)
	seat := loaded.Seats[0]
	at := filepath.Join(loaded.Data, seat.Name)
	earlierFolder(t, at, seat)
	for _, name := range []string{"retired", loaded.Seats[1].Name, ".renaming-0123"} {
		must(t, os.Rename(at, filepath.Join(loaded.Data, name)))
		at = filepath.Join(loaded.Data, name)
		if found, err := host.Folder(loaded, seat); found != at {
			t.Errorf("as %s: found %q (%v)", name, found, err)
		}
	}
	earlierFolder(t, filepath.Join(loaded.Data, seat.Name), seat)
	if found, err := host.Folder(loaded, seat); err == nil {
		t.Errorf("of two folders, it chose %s", found)
	}
}

func TestATreasuryWhoseNameAnothersFolderHasGetsItsOwn(t *testing.T) {
	c := start(t, local.Options{Binary: binary, Treasuries: 2})
	file := c.takeOver()
	data := c.load(file).Data
	must(t, errors.Join(os.RemoveAll(data+"/t1"), os.Rename(data+"/t0", data+"/t1")))
	for _, id := range []string{"first", "after a restart"} {
		stop := c.run(file)
		c.pay("t0", id)
		c.pay("t1", id)
		must(t, stop())
	}
}

func TestAFolderThatAnEarlierStayLeftCountsAsACopy(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	file := c.takeOver()
	for i := range 4 {
		must(t, c.Signer(i).Kill())
	}
	loaded, moves := c.load(file), config.Moves{}
	for _, member := range []int{1, 0} { // another's moves, and then its own
		moves.Add(loaded.Seats[0].Charter.Address(), member)
		moves.Add(loaded.Seats[0].Charter.Address(), member)
		must(t, moves.Save(filepath.Join(c.dir, directory.FileName)))
		must(t, c.run(file)())
		if copied, err := store.ReadFact(loaded.Data+"/t0", store.Copied); (copied != nil) != (member == 0) {
			t.Errorf("after member %d went there and back, the folder is a copy: %t (%v)", member, copied != nil, err)
		}
	}
}
