// Package mounts tells whether a folder lies on the file system that its operator meant. Every call may block for as
// long as a network file system hangs.
package mounts

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Variable is the environment variable that names another table than /etc/fstab, as it does for mount(8).
const Variable = "LIBMOUNT_FSTAB"

// Table is the path of a file in the format of fstab(5). One that can't be read lists nothing, as in most containers.
type Table string

// System returns the host's table.
func System() Table { return Table(cmp.Or(os.Getenv(Variable), "/etc/fstab")) }

// Check fails if a path is at or under a mount point that the table lists, and that is not mounted. The path need
// not exist.
func (t Table) Check(path string) error {
	text, _ := os.ReadFile(string(t))
	path = filepath.Join(resolve(path))
	for line := range strings.Lines(string(text)) {
		if e, ok := parse(line); ok && e.covers(path) && !e.mounted() {
			return fmt.Errorf("%s is not mounted (mount it, or take it out of %s)", e.point, t)
		}
	}
	return nil
}

type entry struct {
	source, point string
	bind          bool
}

// parse returns false for comments, swap space and the root, which is always mounted.
func parse(line string) (entry, bool) {
	fields := strings.Fields(line)
	if len(fields) < 2 || strings.HasPrefix(fields[0], "#") {
		return entry{}, false
	}
	e := entry{source: unescape(fields[0]), point: filepath.Clean(unescape(fields[1]))}
	if len(fields) > 3 {
		options := strings.Split(fields[3], ",")
		e.bind = slices.Contains(options, "bind") || slices.Contains(options, "rbind")
	}
	return e, filepath.IsAbs(e.point) && e.point != "/"
}

var octal = regexp.MustCompile(`\\[0-3][0-7]{2}`)

func unescape(field string) string {
	return octal.ReplaceAllStringFunc(field, func(escape string) string {
		char, _ := strconv.Unquote(`"` + escape + `"`)
		return char
	})
}

// covers reports whether a path without links is at or under the mount point.
func (e entry) covers(path string) bool {
	rest, err := filepath.Rel(filepath.Join(resolve(e.point)), path)
	return err == nil && filepath.IsLocal(rest)
}

// mounted compares devices, and doesn't ask for the kernel's list of mounts. systemd binds each of a unit's
// ReadWritePaths onto itself, so that list has the bare mount point too.
func (e entry) mounted() bool {
	point, err := os.Stat(e.point)
	if err != nil {
		return false
	} else if e.bind {
		source, err := os.Stat(e.source)
		if err != nil || os.SameFile(source, point) { // a sandbox may hide the source
			return true
		}
	}
	return !Shared(e.point, filepath.Dir(filepath.Join(resolve(e.point))))
}

// Shared reports whether two paths are on one file system, or would be once they were made.
func Shared(a, b string) bool {
	a, _ = resolve(a)
	b, _ = resolve(b)
	var x, y unix.Stat_t
	return unix.Stat(a, &x) == nil && unix.Stat(b, &y) == nil && x.Dev == y.Dev
}

// resolve splits a path into the part that exists, made absolute and without links, and the rest.
func resolve(path string) (existing, rest string) {
	path, _ = filepath.Abs(path)
	for ; ; path, rest = filepath.Dir(path), filepath.Join(filepath.Base(path), rest) {
		if existing, err := filepath.EvalSymlinks(path); err == nil {
			return existing, rest
		} else if !os.IsNotExist(err) || path == filepath.Dir(path) {
			return path, rest
		}
	}
}
