package rig

import (
	"archive/zip"
	"bytes"
	"compress/flate"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"

	"quorate/internal/base/store"
)

const recordFile = "record.json"

// Pack writes a stopped group and its record to a zip file, without the logs. The file is compressed as a
// whole, with zstd, since the signers' folders have most of their bytes in common.
func (g *Group) Pack(file string) {
	logs, err := filepath.Glob(g.path("*", "log"))
	g.Must(err)
	for _, log := range logs {
		g.Must(os.Remove(log))
	}
	text, err := json.Marshal(g.record)
	g.Must(err)
	g.Must(os.WriteFile(filepath.Join(g.Dir, recordFile), text, 0o600))
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	archive.RegisterCompressor(zip.Deflate, func(w io.Writer) (io.WriteCloser, error) { return flate.NewWriter(w, flate.NoCompression) })
	g.Must(errors.Join(archive.AddFS(os.DirFS(g.Dir)), archive.Close()))
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	g.Must(err)
	g.Must(os.WriteFile(file, encoder.EncodeAll(packed.Bytes(), nil), 0o644))
}

// Unpack returns the stopped group in a zip file, with its record if it has one.
func Unpack(t *testing.T, file string) *Group {
	g := newGroup(t)
	g.unpacked = true
	packed := []byte(g.Read(file))
	if filepath.Ext(file) == ".zst" {
		decoder, err := zstd.NewReader(nil)
		g.Must(err)
		defer decoder.Close()
		packed, err = decoder.DecodeAll(packed, nil)
		g.Must(err)
	}
	archive, err := zip.NewReader(bytes.NewReader(packed), int64(len(packed)))
	g.Must(err)
	g.Must(os.CopyFS(g.Dir, archive))
	if text, err := os.ReadFile(filepath.Join(g.Dir, recordFile)); !errors.Is(err, fs.ErrNotExist) {
		g.Must(errors.Join(err, json.Unmarshal(text, &g.record)))
	}
	g.adopt()
	for _, member := range g.All {
		g.Must(asOriginal(filepath.Join(g.Data(member), "t0")))
	}
	return g
}

// asOriginal has a sealed folder forget that unpacking made it a copy, since an upgrade runs on the original.
func asOriginal(dir string) error {
	if _, err := os.Stat(filepath.Join(store.DiskDir(dir), "SEAL")); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	folder, err := store.Open(dir, store.Options{})
	if err != nil {
		return err
	}
	return errors.Join(folder.Facts.Put(store.Changes{store.Copied: nil}), folder.Close())
}
