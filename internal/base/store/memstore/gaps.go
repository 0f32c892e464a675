package memstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/store"
)

// LoseBlocks damages a run of the [Disk.BoundedBlocks] after a power loss: one record gets a flipped bit, and several
// read as zeros. The real store decides what is left, and what the facts say. So its log, its mark and its
// salvage are under test wherever this is used.
// The second copies that it keeps of its last records are lost too.
func (d *Disk) LoseBlocks(from, to int) error { return d.damageBlocks(from, to, true) }

// DamageBlocks is like [Disk.LoseBlocks], but leaves the second copies. It suits only the records of the last few syncs.
func (d *Disk) DamageBlocks(from, to int) error { return d.damageBlocks(from, to, false) }

func (d *Disk) damageBlocks(from, to int, andCopies bool) error {
	l := d.blocks
	d.mu.Lock()
	files, err := l.damagedCopy(from, to)
	if err == nil && andCopies {
		err = loseCopies(files)
	}
	var told store.Facts
	if err == nil {
		told, err = l.keepSalvaged(files)
	}
	d.mu.Unlock()
	if err == nil && told.Get(store.Forgot) != nil {
		err = d.Facts.Put(store.Changes{store.Forgot: {}})
	}
	if err != nil || told.Get(store.Gaps) == nil {
		return err
	}
	return store.RaiseGaps(d.Facts, store.DecodeBounds(told.Get(store.Gaps)))
}

// BoundedBlocks returns the records of the log of blocks that its bounds hold for.
func (d *Disk) BoundedBlocks() (records [][]byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, r := range d.blocks.records[:d.blocks.markedRecords] {
		records = append(records, r.data)
	}
	return records
}

const (
	copyDir = "/data"
	endSize = 45 // of the stamp that follows the last record
)

var (
	copiedSegment = filepath.Join(store.DiskDir(copyDir), "blocks", "0000000001.segment")
	copiedMark    = filepath.Join(store.DiskDir(copyDir), "blocks", "SYNCED")
)

// damagedCopy writes the log to a real folder, with each record's place as its data. The power goes after the bounded
// records are synced. The mark trails the later ones, as when it goes in the middle of their sync.
func (l *log) damagedCopy(from, to int) (*vfs.MemFS, error) {
	live := vfs.NewCrashableMem()
	f, err := openUsed(live)
	if err != nil {
		return nil, err
	}
	next := 0
	syncUpTo := func(end int) []byte {
		for ; next < end; next++ {
			err = errors.Join(err, f.Blocks.Append(l.records[next].key, append(binary.AppendUvarint(nil, uint64(next)), 1)))
		}
		err = errors.Join(err, f.Blocks.Sync())
		content, readErr := readFile(live, copiedSegment)
		err = errors.Join(err, readErr)
		return content
	}
	f.Blocks.Note(l.marked.Note)
	before, after := syncUpTo(from), syncUpTo(to)
	syncUpTo(l.markedRecords)
	files := live.CrashClone(vfs.CrashCloneCfg{})
	content := syncUpTo(len(l.records))
	if err := errors.Join(err, f.Close()); err != nil {
		return nil, err
	}
	before = append(before, make([]byte, len(after)-len(before))...)
	start := 0
	for before[start] == after[start] {
		start++
	}
	if run := content[start : len(bytes.TrimRight(after, "\x00"))-endSize]; to-from == 1 {
		run[0] ^= 1
	} else {
		clear(run)
	}
	return files, writeFile(files, copiedSegment, content)
}

// loseCopies leaves of the log's mark only the two sectors with its stamps.
func loseCopies(files vfs.FS) error {
	content, err := readFile(files, copiedMark)
	if err != nil {
		return err
	}
	return writeFile(files, copiedMark, content[:min(len(content), 8<<10)])
}

func writeFile(files vfs.FS, path string, content []byte) error {
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

// keepSalvaged opens a damaged copy as a signer does, and keeps the records that it still has.
func (l *log) keepSalvaged(files vfs.FS) (store.Facts, error) {
	o := store.Options{FS: files, Genuine: func(uint64, []byte) bool { return true }, Own: func([]byte) bool { return false }}
	if _, err := store.Salvage(copyDir, o, func(store.Facts) uint64 { return 0 }); err != nil {
		return nil, err
	}
	f, err := store.Open(copyDir, o)
	if err != nil {
		return nil, err
	}
	var kept []record
	readErr := f.Blocks.Read(0, func(_ uint64, data []byte) bool {
		place, _ := binary.Uvarint(data)
		kept = append(kept, l.records[place])
		return true
	})
	l.records, l.size, l.unsynced, l.markedRecords = kept, size(kept), 0, 0
	l.reopen()
	return f.Facts, errors.Join(readErr, f.Close())
}

func readFile(files vfs.FS, path string) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}
