package node

// No peer could make up for what a node loses, so it keeps its data twice: in its folder, and in a second folder
// within that. Package mirror mends single values. This file replaces a whole copy that is lost.

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"quorate/internal/base/store"
	"quorate/internal/base/store/mirror"
)

const mirrorDir = "mirror"

var ledgerOwner = store.Owner{Kind: store.Ledger}

// copies is a node's two folders. The first is the one that it reads, and the only one of an earlier release.
type copies struct {
	dirs [2]string
	log  *slog.Logger
}

func copiesOf(c Config) copies {
	return copies{[2]string{c.Dir, filepath.Join(c.Dir, mirrorDir)}, c.Log}
}

func (cs copies) openCopy(i int, cache *store.Cache) (*store.Folder, error) {
	return store.Open(cs.dirs[i], store.Options{
		Cache: cache, Log: cs.log, Owner: ledgerOwner,
		Tight:  true, // each volume mixes history with what the sweep replaces
		Accept: func(d store.Disk) error { return accept(d, cs.log) },
	})
}

// open makes a copy that is missing or far behind from the other, and joins the two.
func (cs copies) open() (_ store.KV, closeBoth func() error, err error) {
	if err := cs.complete(); err != nil {
		return nil, nil, err
	}
	cache := store.NewCache(cacheBytes, 1)
	defer cache.Close()
	first, err := cs.openCopy(0, cache)
	if err != nil {
		return nil, nil, err
	}
	second, err := cs.openCopy(1, cache)
	if err != nil {
		return nil, nil, errors.Join(err, first.Close())
	}
	closeBoth = func() error { return errors.Join(second.Close(), first.Close()) }
	kv, err := mirror.Pair(first.State, second.State, func(key []byte) {
		cs.log.Warn("mended a damaged value from the other copy", "key", fmt.Sprintf("%x", key))
	})
	if err == nil {
		return kv, closeBoth, nil
	}
	err = errors.Join(err, closeBoth())
	if apart, is := errors.AsType[*mirror.Apart](err); is {
		behind := 0
		if apart.Behind == second.State {
			behind = 1
		}
		if err = cs.giveUp(behind, err); err == nil {
			return cs.open()
		}
	}
	return nil, nil, err
}

// complete makes the first folder from the second if only that has a disk, and otherwise a missing second from the first.
func (cs copies) complete() error {
	hasFirst, firstErr := store.HasDisk(cs.dirs[0])
	hasSecond, err := store.HasDisk(cs.dirs[1])
	if err := cmp.Or(firstErr, err); err != nil || hasFirst && hasSecond {
		return err
	}
	missing := 1
	if hasSecond {
		missing = 0
		if err := cs.checkWhole(1); err != nil { // the copy would lack a bad value's key, and no read would notice
			return err
		}
	}
	from, err := cs.openCopy(1-missing, nil)
	if err != nil {
		return err
	}
	if hasFirst || hasSecond {
		cs.log.Info("making a second copy of the ledger's data", "folder", cs.dirs[missing])
	}
	err = store.Create(cs.dirs[missing], store.Options{Log: cs.log}, ledgerOwner, func(d store.Disk) error { return mirror.Copy(d.State, from.State) })
	return errors.Join(err, from.Close())
}

// repair is for the closed folders, in which cause was met. It rebuilds what can be rebuilt with no loss, and gives up
// a copy that has lost something, if the other is whole.
func (cs copies) repair(cause error) error {
	var rebuilt []string
	var harm [2]error
	for i, dir := range cs.dirs {
		if used, err := store.HasDisk(dir); !used {
			harm[i] = err
			continue
		}
		parts, err := store.Salvage(dir, store.Options{Log: cs.log, Exact: true, Owner: ledgerOwner}, func(store.Facts) uint64 { return 0 })
		rebuilt, harm[i] = append(rebuilt, parts...), err
	}
	if len(rebuilt) > 0 {
		cs.log.Warn("rebuilt damaged files, and lost nothing", "parts", rebuilt, "cause", cause)
	}
	for i, err := range harm {
		if err == nil && len(rebuilt) == 0 && harm[1-i] == nil { // only a value can be to blame
			err = cs.checkWhole(i)
		}
		if errors.Is(err, store.ErrCorrupt) {
			return cs.giveUp(i, fmt.Errorf("%w; it can't be rebuilt whole: %w", cause, err))
		} else if err != nil {
			return errors.Join(cause, err)
		}
	}
	if len(rebuilt) == 0 {
		return cause
	}
	return nil
}

// giveUp sets a closed copy aside, so that the next opening makes it anew. It returns cause if the other is not whole.
func (cs copies) giveUp(i int, cause error) error {
	if err := cs.checkWhole(1 - i); err != nil {
		return fmt.Errorf("%w; and the other copy can't replace it: %w", cause, err)
	}
	cs.log.Warn("setting one copy of the data aside, and lost nothing", "folder", cs.dirs[i], "cause", cause)
	return store.SetAside(cs.dirs[i])
}

func (cs copies) checkWhole(i int) error {
	if used, err := store.HasDisk(cs.dirs[i]); !used {
		return cmp.Or(err, fmt.Errorf("%s has no data", cs.dirs[i]))
	}
	f, err := cs.openCopy(i, nil)
	if err != nil {
		return err
	}
	return errors.Join(mirror.CheckWhole(f.State), f.Close())
}
