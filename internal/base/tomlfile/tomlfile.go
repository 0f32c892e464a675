// Package tomlfile reads and writes the TOML files that people edit.
//
// Reading is strict, because a mistyped key that is ignored is a limit that is not enforced, and
// errors name the file and the line.
package tomlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"reflect"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"quorate/internal/base/infile"
	"quorate/internal/base/outfile"
)

// maxItems bounds the decoder's memory, which may be 600 bytes for an item of three. A directory has
// about 35 for each treasury.
const maxItems = 500_000

// File is a file that was read. It places the caller's own objections on a line.
type File struct {
	path string
	data []byte
}

// Read decodes the file at path into v, which must have a field for the key "version". A file of
// another version is refused before any of its other keys is judged.
func Read(path string, version int, v any) (*File, error) {
	data, err := infile.Read(path)
	if err != nil {
		return nil, err
	}
	if bytes.Count(data, []byte(","))+bytes.Count(data, []byte("\n")) > maxItems {
		return nil, fmt.Errorf("%s has more than %d lines and commas", path, maxItems)
	}
	f := &File{path, bytes.TrimPrefix(data, byteOrderMark)}
	var header struct {
		Version *int `toml:"version"`
	}
	bad, known := findBadKey(f.data, structIn(reflect.TypeOf(v)))
	if err := toml.Unmarshal(known, &header); err != nil {
		return nil, f.locate(err)
	}
	if header.Version == nil {
		return nil, f.Errorf("version", "missing: the file must begin with version = %d", version)
	}
	if *header.Version != version {
		return nil, f.Errorf("version", "%d is unknown to this release, which reads version %d", *header.Version, version)
	}
	if bad != nil {
		return nil, f.at(1+bytes.Count(f.data[:bad.offset], []byte("\n")), bad.problem)
	}
	if err := decodeStrictly(f.data, v); err != nil {
		return nil, f.locate(err)
	}
	return f, nil
}

var byteOrderMark = []byte("\ufeff")

func decodeStrictly(data []byte, v any) error {
	return toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(v)
}

func (f *File) at(line int, problem string) error {
	return fmt.Errorf("%s:%d: %s", f.path, line, problem)
}

func (f *File) locate(err error) error {
	if strict, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := strict.Errors[0]
		line, _ := first.Position()
		return f.at(line, unknownKey(strings.Join(first.Key(), ".")))
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		return f.at(line, strings.TrimPrefix(bad.Error(), "toml: "))
	}
	return fmt.Errorf("%s: %w", f.path, err)
}

// Errorf returns an error about a key such as "treasury[2].name". It names the key's line, or the
// line of its table if the key is absent.
func (f *File) Errorf(key, format string, args ...any) error {
	err := fmt.Errorf(format, args...)
	lines := f.lines()
	for k := strings.ToLower(key); k != ""; k = k[:max(0, strings.LastIndexAny(k, ".["))] {
		if line, ok := lines[k]; ok {
			return fmt.Errorf("%s:%d: %s: %w", f.path, line, key, err)
		}
	}
	return fmt.Errorf("%s: %s: %w", f.path, key, err)
}

// Has reports whether the file gives a key, which tells a zero from an omission.
func (f *File) Has(key string) bool {
	_, ok := f.lines()[key]
	return ok
}

// lines maps each key and table, in lower case, to its line.
func (f *File) lines() map[string]int {
	lines, counts := map[string]int{}, map[string]int{}
	var p unstable.Parser
	table, line, counted := "", 1, uint32(0)
	for p.Reset(f.data); p.NextExpression(); {
		e, path := p.Expression(), ""
		if e.Kind == unstable.KeyValue {
			path = table
		}
		for parts := e.Key(); parts.Next(); {
			path = strings.TrimPrefix(path+"."+strings.ToLower(string(parts.Node().Data)), ".")
			at := parts.Node().Raw.Offset // Parser.Shape would count from the start each time
			line, counted = line+bytes.Count(f.data[counted:at], []byte("\n")), at
			if e.Kind == unstable.ArrayTable && parts.IsLast() {
				counts[path]++
			}
			if n := counts[path]; n > 0 {
				path = fmt.Sprintf("%s[%d]", path, n-1)
			}
		}
		lines[path] = line
		if e.Kind != unstable.KeyValue {
			table = path
		}
	}
	return lines
}

// Resolve reads a relative path as relative to the file's folder. An empty path stays empty.
func (f *File) Resolve(path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(f.path), path)
}

// Write writes v to a public file at path. A crash leaves the old file or the new one. It replaces
// only a file whose keys are all v's.
func Write[T any](path string, v T) error {
	data, err := toml.Marshal(v)
	if err != nil {
		return err
	}
	kind := outfile.Kind{Name: "a file of the kind being written", Is: func(file io.Reader) bool {
		old, err := io.ReadAll(io.LimitReader(file, infile.MaxFile+1))
		if err != nil || len(old) > infile.MaxFile {
			return false
		}
		bad, known := findBadKey(bytes.TrimPrefix(old, byteOrderMark), reflect.TypeFor[T]())
		return bad == nil && decodeStrictly(known, new(T)) == nil
	}}
	return kind.WriteBytes(path, data)
}
