// Package mounts tells whether a folder lies on the file system that its operator meant. Every call may block for as
// long as a network file system hangs.
package mounts

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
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

// Table is the path of a file in the format of fstab(5). One that doesn't exist lists nothing, as in most containers.
// The mount units in systemd/system beside it count as its lines.
type Table string

// System returns the host's table.
func System() Table { return Table(cmp.Or(os.Getenv(Variable), "/etc/fstab")) }

// Check fails if a path is at or under a mount point that the table lists, and that is not mounted. The path need
// not exist.
func (t Table) Check(path string) error {
	entries, err := t.entries()
	if err != nil {
		return fmt.Errorf("can't tell whether its disk is mounted: %w", err)
	}
	return check(entries, path)
}

func check(entries []entry, path string) error {
	path = filepath.Join(resolve(path))
	for i, e := range entries {
		switch {
		case !under(e.point, path):
		case e.bind && same(e.source, e.point): // the source may itself be a bare mount point
			if err := check(slices.Delete(slices.Clone(entries), i, i+1), e.source); err != nil {
				return err
			}
		case !e.hasOwnDevice():
			return fmt.Errorf("%s is not mounted (mount it, or take it out of %s)", e.point, e.listedIn)
		}
	}
	return nil
}

func (t Table) entries() (entries []entry, _ error) {
	text, err := os.ReadFile(string(t))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for line := range strings.Lines(string(text)) {
		if e, ok := parse(line); ok {
			e.listedIn = string(t)
			entries = append(entries, e)
		}
	}
	units, err := readUnits(filepath.Join(filepath.Dir(string(t)), "systemd", "system"))
	return append(entries, units...), err
}

type entry struct {
	source, point string
	bind          bool
	listedIn      string
}

func isBind(options string) bool {
	return slices.ContainsFunc(strings.Split(options, ","), func(o string) bool { return o == "bind" || o == "rbind" })
}

// parse returns false for comments, swap space and the root, which is always mounted.
func parse(line string) (entry, bool) {
	fields := strings.Fields(line)
	if len(fields) < 2 || strings.HasPrefix(fields[0], "#") {
		return entry{}, false
	}
	e := entry{source: unescape(fields[0]), point: filepath.Clean(unescape(fields[1]))}
	e.bind = len(fields) > 3 && isBind(fields[3])
	return e, filepath.IsAbs(e.point) && e.point != "/"
}

var escapes = regexp.MustCompile(`\\[0-3][0-7]{2}|\\x[[:xdigit:]]{2}`)

func unescape(field string) string {
	return escapes.ReplaceAllStringFunc(field, func(escape string) string {
		char, _ := strconv.Unquote(`"` + escape + `"`)
		return char
	})
}

// under reports whether a path without links is at or under a folder.
func under(folder, path string) bool {
	rest, err := filepath.Rel(filepath.Join(resolve(folder)), path)
	return err == nil && filepath.IsLocal(rest)
}

func same(a, b string) bool {
	x, xErr := os.Stat(a)
	y, yErr := os.Stat(b)
	return xErr == nil && yErr == nil && os.SameFile(x, y)
}

// hasOwnDevice doesn't ask for the kernel's list of mounts. systemd binds each of a unit's ReadWritePaths onto
// itself, so that list has the bare mount point too.
func (e entry) hasOwnDevice() bool {
	_, err := os.Stat(e.point)
	return err == nil && !Shared(e.point, filepath.Dir(filepath.Join(resolve(e.point))))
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
