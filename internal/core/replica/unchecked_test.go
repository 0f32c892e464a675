package replica

import (
	"bytes"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/checkpoint"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/lab/knownbug"
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// rewrite changes the state's files that have an extension.
func rewrite(t *testing.T, files vfs.FS, ext string, change func([]byte) []byte) {
	dir := filepath.Join(store.DiskDir("/data"), "state")
	names, err := files.List(dir)
	check(t, err)
	for _, name := range names {
		if !strings.HasSuffix(name, ext) {
			continue
		}
		file, err := files.Open(filepath.Join(dir, name))
		check(t, err)
		content, err := io.ReadAll(file)
		check(t, err, file.Close())
		file, err = files.Create(filepath.Join(dir, name), vfs.WriteCategoryUnspecified)
		check(t, err)
		_, err = file.Write(change(content))
		check(t, err, file.Close())
	}
}

func TestDamageNeitherLosesNorRevivesTheNote(t *testing.T) {
	flipLast := func(volume []byte) []byte {
		volume[bytes.LastIndex(volume, keyUnchecked)] ^= 1
		return volume
	}
	const triple = "both batches and the tables"
	for name, harm := range map[string]func(*testing.T, vfs.FS){
		"one bit": func(t *testing.T, files vfs.FS) { rewrite(t, files, ".volume", flipLast) },
		"two bits": func(t *testing.T, files vfs.FS) {
			rewrite(t, files, ".volume", func(volume []byte) []byte { return flipLast(flipLast(volume)) })
		},
		triple: func(t *testing.T, files vfs.FS) {
			rewrite(t, files, ".volume", func(volume []byte) []byte { return flipLast(flipLast(volume)) })
			rewrite(t, files, ".sst", func(table []byte) []byte { return table[:10] })
		},
		"one bit, and the tables": func(t *testing.T, files vfs.FS) {
			rewrite(t, files, ".volume", flipLast)
			rewrite(t, files, ".sst", func(table []byte) []byte { return table[:10] })
		},
	} {
		t.Run(name, func(t *testing.T) {
			if name == triple {
				knownbug.Expect(t, `the note is \{noted:true.*and was \{noted:false`)
			}
			noted := unchecked{noted: true, from: 7}
			for _, notes := range [][]unchecked{{noted}, {noted, {}}} {
				live := vfs.NewCrashableMem()
				o := store.Options{FS: live, Checked: checkpoint.Checked, Vital: Vital(), Repeated: Repeated()}
				f, err := store.Open("/data", o)
				check(t, err)
				e := &env{outbox: new(outbox), disk: f.Disk}
				for _, note := range notes {
					e.storeUnchecked(note)
				}
				o.FS = live.CrashClone(vfs.CrashCloneCfg{})
				check(t, e.err, f.Close())

				harm(t, o.FS)
				if f, err = store.Open("/data", o); errors.Is(err, store.ErrCorrupt) {
					_, err = store.Salvage("/data", o, NeededHistory)
					check(t, err)
					f, err = store.Open("/data", o)
				}
				check(t, err)
				e.disk = f.Disk
				if got, want := e.readUnchecked(), notes[len(notes)-1]; got != want {
					t.Errorf("the note is %+v, and was %+v", got, want)
				}
				check(t, e.err, f.Close())
			}
		})
	}
}

// The store can't say that such a note was not dropped since.
func TestASignerThatForgotDropsTheNote(t *testing.T) {
	e := &env{outbox: new(outbox), disk: memstore.New().Disk}
	e.storeUnchecked(unchecked{noted: true})
	e.set([]byte(store.KeyForgot), []byte{})
	check(t, e.err, reviewSalvage(e.disk.State, NewParser(group.Charter)))
	if e.readUnchecked().noted {
		t.Error("it keeps the note")
	}
}

// Earlier releases vet a lookalike, so fewer peers than it takes to report an entry must not end the doubt.
func TestTwoPeersDoNotEndTheDoubt(t *testing.T) {
	for _, shape := range [][2]int{{3, 5}, {3, 7}, {4, 7}, {5, 7}} {
		r := founded(t, chartertest.New(shape[0], shape[1])).running
		r.recovery.stage = settling
		for peer := 1; peer <= 3; peer++ {
			if r.recovery.vetted = r.recovery.vetted.With(peer); r.checked() != (peer == 3) {
				t.Errorf("%d-of-%d: with %d peers, checked is %v", shape[0], shape[1], peer, r.checked())
			}
		}
	}
}
