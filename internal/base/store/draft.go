package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/invariant"
)

// A draft is a disk beside the folder's own, which it replaces at a switch. Until then the folder's disk is only
// read, so a crash or a failure at any step leaves it whole for the release that wrote it.
//
// sourceFile is in a draft of an earlier release's disk, once that is complete. It holds [describe] of that disk.
const sourceFile = "SOURCE"

// Logs says what logs a draft begins with.
type Logs bool

// The choices of [Convert].
const (
	KeepLogs  Logs = true
	EmptyLogs Logs = false
)

// Create gives a closed folder a new disk for an owner, if fill succeeds. Otherwise, or after a crash, the folder is
// as it was. A disk that is there already is replaced, provided that it opens with o.
func Create(dir string, o Options, owner Owner, fill func(draft Disk) error) error {
	return replaceDisk(dir, o, func(draft string, o Options) error {
		o.Owner = owner
		return createDisk(draft, o)
	}, fill)
}

// Convert changes the disk of a closed folder, all or nothing. It lends change a draft with the same contents.
func Convert(dir string, o Options, logs Logs, change func(draft Disk) error) error {
	return replaceDisk(dir, o, cloneOf(dir, logs), change)
}

// Renew closes the folder, and is then like [Convert] with empty logs. But it keeps nothing of the disk that it replaces. A
// draft takes over all that was kept before, so a folder that is converted again and again would otherwise double each time.
//
// A group may be waiting for it, so it makes few syncs one after another. It takes the options that the folder was opened with.
func (f *Folder) Renew(o Options, change func(draft Disk) error) error {
	invariant.Assert(!f.Draft() && len(f.parts) > 0, "only a folder's own disk is renewed, while that is open")
	defer o.fillIn()()
	defer release(f)
	if err := f.closeDisk(); err != nil {
		return err
	}
	files := &postponed{FS: o.FS}
	defer release(files)
	o.FS = files
	draft := &Folder{files: files, dir: f.dir}
	err := draft.fillDraft(o, cloneOf(f.dir, EmptyLogs), change)
	if err == nil {
		err = files.syncAll(draft.disk)
	}
	if err = errors.Join(err, files.Close()); err != nil {
		return errors.Join(err, f.discardDraft())
	}
	return errors.Join(f.takeDraft(giveUp), f.Close())
}

func cloneOf(dir string, logs Logs) func(draft string, o Options) error {
	return func(draft string, o Options) error {
		facts, err := readSuperblock(o.FS, DiskDir(dir))
		if err != nil {
			return err
		}
		return cloneDisk(o.FS, DiskDir(dir), draft, logs, facts.facts.Load().With(Changes{factFolder: nil}))
	}
}

func replaceDisk(dir string, o Options, begin func(draft string, o Options) error, change func(Disk) error) error {
	defer o.fillIn()()
	f, err := claim(dir, &o)
	if err != nil {
		return fmt.Errorf("open %s: %w", dir, err)
	}
	defer release(f)
	if f.disk != "" { // opening it shows whether it is a copy, and brings it to this format
		o.Tentative = false
		if err := cmp.Or(f.openOwn(o), f.closeDisk()); err != nil {
			return fmt.Errorf("open %s: %w", dir, err)
		}
	}
	if err := f.fillDraft(o, begin, change); err != nil {
		return errors.Join(err, f.discardDraft())
	}
	return errors.Join(f.takeDraft(moveOut), f.Close())
}

// fillDraft makes a new draft, lends it to change, and closes it.
func (f *Folder) fillDraft(o Options, begin func(draft string, o Options) error, change func(Disk) error) (err error) {
	f.disk, o.Accept, o.Owner = filepath.Join(f.dir, draftDir), change, Owner{}
	if err = f.discardDraft(); err == nil {
		err = begin(f.disk, o)
	}
	if err == nil {
		err = f.openDisk(o)
	}
	return cmp.Or(err, f.closeDisk()) // after a failure, closing only repeats it
}

// Draft reports whether the folder's own disk is still an earlier release's: see [Options.Tentative].
func (f *Folder) Draft() bool { return filepath.Base(f.disk) == draftDir }

// Switch closes the folder, and makes its draft its disk. After a crash the folder has one or the other, whole.
func (f *Folder) Switch() error { return errors.Join(f.switchDisk(), f.Close()) }

func (f *Folder) switchDisk() error {
	if !f.Draft() || len(f.parts) == 0 {
		panic("store: Switch without an open draft")
	}
	if err := f.closeDisk(); err != nil {
		return err
	}
	return f.takeDraft(moveOut)
}

// takeDraft puts a draft that is closed and durable in the place of the folder's disk.
func (f *Folder) takeDraft(retire func(vfs.FS, string) error) error {
	f.disk = DiskDir(f.dir)
	if err := swap(f.files, filepath.Join(f.dir, draftDir), f.disk, retire); err != nil {
		return err
	}
	// The seal is set at once, since the disk may be copied before it is next opened.
	return cmp.Or(f.files.RemoveAll(filepath.Join(f.disk, sourceFile)), f.openFacts(), f.closeDisk())
}

// draftEarlier turns to a draft of an earlier release's disk. The draft of the last run is kept, with what was
// repaired or added in it, unless that release has run since.
func (f *Folder) draftEarlier() error {
	own := f.disk
	f.disk = filepath.Join(f.dir, draftDir)
	source, err := describe(f.files, own)
	if err != nil {
		return err
	}
	if was, err := readFile(f.files, filepath.Join(f.disk, sourceFile)); bytes.Equal(was, source) || unlessDamage(err) != nil {
		return err
	}
	facts := Changes{}
	if overwritten, err := hasSuperblock(f.files, own); err != nil {
		return err
	} else if overwritten { // with a backup from before the upgrade
		facts[Copied] = []byte{}
	}
	if err := f.discardDraft(); err != nil {
		return err
	}
	if err := cloneDisk(f.files, own, f.disk, KeepLogs, facts); err != nil {
		return errors.Join(err, f.discardDraft()) // the earlier release may need the room
	}
	return writeFile(f.files, filepath.Join(f.disk, sourceFile), source)
}

// discardDraft renames it first, so that no half of it passes for a whole one.
func (f *Folder) discardDraft() error {
	names, err := f.files.List(f.dir)
	if err != nil || !slices.Contains(names, draftDir) {
		return err
	}
	if err := f.files.Rename(filepath.Join(f.dir, draftDir), DiskDir(f.dir)+freshSuffix); err != nil {
		return err
	}
	return settleSwap(f.files, DiskDir(f.dir))
}

// describe returns a digest of a disk's names, sizes, times and marks. Any run on the disk changes it.
func describe(files vfs.FS, disk string) ([]byte, error) {
	var text []byte
	_, err := anyFolder(files, disk, func(dir string, plain []string) (bool, error) {
		for _, name := range plain {
			info, err := files.Stat(filepath.Join(dir, name))
			var mark []byte
			if err == nil && name == markFile {
				mark, err = readFile(files, filepath.Join(dir, name))
			}
			if err != nil {
				return false, err
			}
			text = fmt.Appendln(text, filepath.Base(dir), name, info.Size(), info.ModTime().UnixNano(), sha256.Sum256(mark))
		}
		return false, nil
	})
	digest := sha256.Sum256(text)
	return digest[:], err
}

// cloneDisk makes a draft with a disk's contents and the given facts. The two share the files that neither will write.
func cloneDisk(files vfs.FS, disk, draft string, logs Logs, facts Changes) error {
	open := map[string]bool{}
	if _, err := anyFolder(files, disk, func(dir string, _ []string) (bool, error) { return false, noteOpenFiles(files, dir, open) }); err != nil {
		return err
	}
	err := cloneTree(files, disk, draft, func(path string) bool {
		atTop := filepath.Dir(path) == disk // those are replaced by renames
		return atTop || !open[path] && (isTable(path) || strings.HasSuffix(path, volumeSuffix) || strings.HasSuffix(path, segmentSuffix))
	})
	for _, name := range []string{blocksDir, historyDir} {
		if dir := filepath.Join(draft, name); err == nil && logs == EmptyLogs {
			err = cmp.Or(files.RemoveAll(dir), createLog(files, dir))
		}
	}
	if err != nil {
		return err
	}
	blocks := filepath.Join(draft, blocksDir) // with the disk's seal it would pass for a restored one
	if err := cmp.Or(files.RemoveAll(filepath.Join(blocks, sealFile)), syncDir(files, blocks)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return createSuperblock(files, draft, facts)
}

// noteOpenFiles adds the segments and volumes in dir that a start may write: a log's last segment, and the volumes
// from the one with the last synced batch on.
func noteOpenFiles(files vfs.FS, dir string, open map[string]bool) error {
	segments, listErr := listSegments(files, dir)
	open[segmentPath(dir, slices.Max(append(segments, 0)))] = true
	vs := &volumes{files: files, dir: dir, synced: math.MaxUint64} // with a damaged mark they are only read
	markErr := readStamp(files, filepath.Join(dir, markFile), &vs.synced)
	found, err := vs.survivors()
	for _, v := range slices.Backward(found) {
		if open[vs.path(v.number)] = true; v.first > 0 && v.first <= vs.synced {
			break
		}
	}
	return cmp.Or(listErr, unlessDamage(markErr), err)
}
