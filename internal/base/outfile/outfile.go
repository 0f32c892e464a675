// Package outfile writes the files that commands leave behind.
//
// An output replaces only an earlier output of its kind, or an empty file. A mistyped path can
// therefore cost no key and no input.
package outfile

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"

	"quorate/internal/base/durable"
)

// ErrInTheWay means that a path holds something other than an earlier output.
var ErrInTheWay = errors.New("it is left as it is; move it, or write elsewhere")

// Kind is one kind of output.
type Kind struct {
	Name string // with its article, such as "an export"
	// Is reports whether a file that is not empty is of this kind.
	Is func(file io.Reader) bool
}

// StartingWith returns the kind of the files whose start matches a regular expression.
func StartingWith(name, pattern string) Kind {
	start := regexp.MustCompile(`\A(?:` + pattern + `)`)
	return Kind{name, func(file io.Reader) bool { return start.MatchReader(bufio.NewReader(file)) }}
}

// CSV returns the kind of the files that have exactly this header. The later columns may follow it,
// or the last of them be missing, as in a file from an earlier release.
func CSV(name string, header []string, later ...string) Kind {
	var rest string
	for _, column := range slices.Backward(later) {
		rest = `(?:,` + regexp.QuoteMeta(column) + rest + `)?`
	}
	return StartingWith(name, regexp.QuoteMeta(strings.Join(header, ","))+rest+`\n`)
}

// Check returns an error unless an output of this kind may take the place of what is at path.
func (k Kind) Check(path string) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s is not an ordinary file, so %w", path, ErrInTheWay)
	case info.Size() == 0:
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	if !k.Is(file) {
		return fmt.Errorf("%s exists and is not %s, so %w", path, k.Name, ErrInTheWay)
	}
	return nil
}

// Write durably puts all that write writes at path, or leaves the path alone. It calls write only once it
// knows that the result can be kept.
func (k Kind) Write(path string, write func(io.Writer) error) error {
	if err := k.Check(path); err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o644), renameio.WithExistingPermissions())
	if err != nil {
		return fmt.Errorf("can't write %s: %w", path, err)
	}
	defer func() { _ = file.Cleanup() }()
	keepOwner(file.File, path)
	out := bufio.NewWriterSize(file, 1<<18)
	if err := write(out); err != nil {
		return err
	}
	// Writing may have taken hours, so look again.
	if err := errors.Join(out.Flush(), k.Check(path)); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return durable.SyncName(path)
}

// RemoveDrafts durably deletes what each killed [Kind.Write] to a path has left beside it. None may be under way.
func RemoveDrafts(path string) error {
	dir := filepath.Dir(path)
	// The number is a random one of 63 bits. One as short as a date is more likely a person's.
	draft := regexp.MustCompile(`\A\.` + regexp.QuoteMeta(filepath.Base(path)) + `[0-9]{15,19}\z`)
	files, err := os.ReadDir(dir)
	for _, file := range files {
		if draft.MatchString(file.Name()) {
			err = errors.Join(err, os.Remove(filepath.Join(dir, file.Name())), durable.SyncName(path))
		}
	}
	return err
}

// keepOwner gives a file the owner and group of the one that it will replace, so that a command
// under sudo doesn't lock a service out. Others may be allowed only the group, or neither.
func keepOwner(file *os.File, path string) {
	if info, err := os.Lstat(path); err == nil {
		old := info.Sys().(*syscall.Stat_t)
		if file.Chown(int(old.Uid), int(old.Gid)) != nil {
			_ = file.Chown(-1, int(old.Gid))
		}
	}
}

// ShareWith makes a new file readable by those who can read another, as far as the caller may.
func ShareWith(path, other string) error {
	other, err := filepath.EvalSymlinks(other)
	if err != nil {
		return err
	}
	info, err := os.Stat(other)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	keepOwner(file, other)
	return errors.Join(file.Chmod(info.Mode().Perm()), file.Sync(), file.Close())
}

// WriteBytes is Write for contents that are at hand.
func (k Kind) WriteBytes(path string, contents []byte) error {
	return k.Write(path, func(w io.Writer) error {
		_, err := w.Write(contents)
		return err
	})
}

// Remove removes the earlier output at path, if there is one.
func (k Kind) Remove(path string) error {
	if err := k.Check(path); err != nil {
		return err
	}
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
