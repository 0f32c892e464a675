package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// salvageLogs starts each damaged log afresh. That of history keeps its records from a key on, if the damage lies
// before them. Otherwise [KeyForgot] is set first. A block's key says nothing of those before it.
func salvageLogs(files vfs.FS, disk string, state KV, neededFrom uint64) (parts []string, err error) {
	for _, name := range []string{blocksDir, historyDir} {
		dir := filepath.Join(disk, name)
		if err := checkLog(files, dir); err == nil {
			continue
		} else if !errors.Is(err, ErrCorrupt) {
			return parts, err
		}
		var kept []byte
		whole := false
		if name == historyDir {
			kept, whole = tailOf(files, dir, neededFrom)
		}
		// A crash while the log is replaced loses the kept records too, so the flag is set until they are synced.
		forgot, err := state.Get([]byte(KeyForgot))
		if err = cmp.Or(err, raise(state, KeyForgot)); err == nil {
			err = replaceLog(files, dir, kept)
		}
		if err == nil && whole && forgot == nil {
			var b Batch
			b.Delete([]byte(KeyForgot))
			err = state.Write(&b)
		}
		if parts = append(parts, name); err != nil {
			return parts, err
		}
	}
	return parts, nil
}

func checkLog(files vfs.FS, dir string) error {
	l, err := openLog(files, dir, segmentSize)
	if err != nil {
		return err
	}
	return cmp.Or(l.Read(0, func(uint64, []byte) bool { return true }), l.Close())
}

func replaceLog(files vfs.FS, dir string, records []byte) error {
	if err := files.RemoveAll(dir); err != nil {
		return err
	}
	if err := createLog(files, dir); err != nil {
		return err
	}
	l, err := openLog(files, dir, segmentSize)
	if err != nil {
		return err
	}
	var failed error
	_, err = scanRecords(bytes.NewReader(records), uint64(len(records)), func(key uint64, data []byte) bool {
		failed = l.Append(key, data)
		return failed == nil
	})
	return cmp.Or(err, failed, l.Close())
}

// tailOf returns the sound records from a key on in a log whose keys rise, and whether no such record is lost.
func tailOf(files vfs.FS, dir string, from uint64) (records []byte, whole bool) {
	var first uint64
	var last segment
	if readStamp(files, filepath.Join(dir, markFile), &first, &last.number, &last.size) != nil {
		return nil, false
	}
	whole = true
	for number := first; ; number++ {
		content, err := readFile(files, segmentPath(dir, number))
		if err != nil && number > last.number {
			return records, whole
		}
		var named, synced, maxKey uint64
		if readStamp(files, segmentPath(dir, number+1), &named, &synced, &maxKey) != nil && number == last.number {
			synced = last.size
		}
		whole = whole && err == nil && (synced > 0 || number > last.number)
		for at := segmentHeaderSize; at < max(synced, segmentHeaderSize+1); at++ {
			rest := content[min(at, uint64(len(content))):]
			if len(rest) >= recordHeaderSize && uint64(binary.LittleEndian.Uint32(rest[4:])&^packedBit) < uint64(len(rest)) {
				sound, _ := scanRecords(bytes.NewReader(rest), uint64(len(rest)), func(key uint64, data []byte) bool {
					if whole = whole || key <= from; key >= from {
						records = appendRecord(records, key, data)
					}
					return true
				})
				at += sound
			}
			whole = whole && at >= synced
		}
	}
}

func readFile(files vfs.FS, path string) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	defer release(file)
	return io.ReadAll(file)
}
