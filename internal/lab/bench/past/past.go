// Package past makes a new group old, for benchmarks: it begins with the index, the manifest and the
// files of many earlier requests.
//
// Those are invented once, in a data folder of their own. The signers share its large files, which never
// change, by hard links.
package past

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// Past is an invented history.
type Past struct {
	dir   string
	count uint64
	log   *slog.Logger
}

// Invent returns a past of about count requests. It is kept under dir, and is used again if it is there.
func Invent(dir string, count uint64, log *slog.Logger) (*Past, error) {
	p := &Past{dir: filepath.Join(dir, strconv.FormatUint(count, 10)), log: log}
	done := filepath.Join(p.dir, "REQUESTS")
	if text, err := os.ReadFile(done); err == nil {
		p.count, err = strconv.ParseUint(string(text), 10, 64)
		return p, err
	}
	log.Info("inventing a past", "requests", count, "folder", p.dir)
	err := withState(p.dir, func(state store.KV) (err error) {
		if p.count, err = treasury.InventPast(state, count); err != nil {
			return err
		}
		return checkpoint.Index(state)
	})
	if err != nil {
		return nil, err
	}
	return p, os.WriteFile(done, fmt.Append(nil, p.count), 0o600)
}

func withState(dir string, work func(store.KV) error) error {
	cache := store.NewCache(128<<20, 1)
	defer cache.Close()
	folder, err := store.Open(dir, store.Options{Cache: cache})
	if err != nil {
		return err
	}
	return errors.Join(work(folder.State), folder.Close())
}

// Give gives the past to a group whose data folders were just founded.
func (p *Past) Give(c *charter.Charter, folders []string) error {
	aged := folders[0] + ".aged"
	err := clone(p.dir, aged)
	if err == nil {
		err = withState(aged, func(state store.KV) error {
			if err := withState(folders[0], func(founded store.KV) error { return p.graft(c, founded, state) }); err != nil {
				return err
			}
			return p.writeFilters(c, aged, state)
		})
	}
	for _, folder := range folders {
		if err == nil {
			err = replaceState(store.DiskDir(folder), store.DiskDir(aged))
		}
	}
	return errors.Join(err, os.RemoveAll(aged))
}

// replaceState gives a disk another's state and filters. It keeps its own superblock, or it would count as a copy.
func replaceState(disk, from string) error {
	for _, part := range []string{"state", "filters"} {
		source, target := filepath.Join(from, part), filepath.Join(disk, part)
		if _, err := os.Stat(source); errors.Is(err, fs.ErrNotExist) {
			continue // a short past has no file of filters
		}
		if err := errors.Join(os.RemoveAll(target), clone(source, target)); err != nil {
			return err
		}
	}
	return nil
}

// graft adds a founded state to the past's.
func (p *Past) graft(c *charter.Charter, founded, state store.KV) error {
	states, err := checkpoint.Open(state)
	if err != nil {
		return err
	}
	var replicated, own store.Batch
	err = founded.Scan(nil, nil, func(key, value []byte) bool {
		if string(key) >= checkpoint.FirstKey {
			replicated.Set(key, value)
		} else if !bytes.HasPrefix(key, []byte("\x00checkpoint/")) {
			own.Set(key, value)
		}
		return true
	})
	if err := errors.Join(err, states.Write(&replicated), treasury.AdoptPast(states, c, p.count)); err != nil {
		return err
	}
	states.Seal()
	return states.Commit(1, nil, &own)
}

// clone copies a closed data folder or a part of one, and links its tables and all volumes but the last.
func clone(from, to string) error {
	var last string
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		target := filepath.Join(to, path[len(from):])
		switch kind := filepath.Ext(path); {
		case err != nil:
			return err
		case entry.IsDir():
			volumes, err := filepath.Glob(filepath.Join(path, "*.volume"))
			last = slices.Max(append(volumes, last))
			return errors.Join(err, os.MkdirAll(target, 0o700))
		case kind == ".sst" || kind == ".volume" && path != last:
			return os.Link(path, target)
		}
		return copyFile(path, target)
	})
}

func copyFile(from, to string) error {
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	out, err := os.Create(to)
	if err != nil {
		return errors.Join(err, in.Close())
	}
	// The writes are as a signer's own of its file of filters, so the kernel keeps the copy in pieces of the same size.
	_, err = io.CopyBuffer(struct{ io.Writer }{out}, struct{ io.Reader }{in}, make([]byte, 512<<10))
	return errors.Join(err, out.Sync(), out.Close(), in.Close())
}
