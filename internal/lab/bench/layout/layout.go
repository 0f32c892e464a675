// Package layout says where a benchmark's hosts stand, and how slow their links and disks are.
//
// [Load] reads a layout, and [Layout.Floor] gives the least wait that it allows. Packages faults and local stage it.
package layout

import (
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"quorate/internal/base/tomlfile"
	"quorate/internal/lab/bench/workload"
)

// Hosts are numbered. The signers come first.
const (
	Client = workload.Signers + iota
	Ledger
	Hosts
)

// Layout is a checked layout file.
type Layout struct {
	Name       string
	Sync       time.Duration // added to each sync in a signer's data folder
	BackupSync time.Duration // added to each sync in a backup's folder

	sites [Hosts]string // "" is beside every host
	links [Hosts][Hosts]Link
}

// Link is one direction between two hosts. The zero value costs nothing.
type Link struct {
	Delay          time.Duration
	BytesPerSecond float64 // 0: no cap
}

type file struct {
	Version    int                `toml:"version"`
	Signers    []string           `toml:"signers"`
	Client     string             `toml:"client"`
	Ledger     string             `toml:"ledger"`
	Sync       float64            `toml:"sync_ms"`
	BackupSync float64            `toml:"backup_sync_ms"`
	Mbit       float64            `toml:"link_mbit"`
	RoundTrip  *float64           `toml:"round_trip_ms"`
	Between    map[string]float64 `toml:"between"`
}

//go:embed *.toml
var shipped embed.FS

// Load returns the layout with this name, or else the one in the file at this path.
func Load(name string) (*Layout, error) {
	var f file
	text, err := shipped.ReadFile(name + ".toml")
	if err == nil {
		err = toml.Unmarshal(text, &f)
	} else if _, err = os.Stat(name); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no layout %q: want one-site, uniform, four-sites or a file", name)
	} else {
		_, err = tomlfile.Read(name, 1, &f)
	}
	if err != nil {
		return nil, err
	}
	l, err := f.layout(name)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return l, nil
}

func (f *file) layout(name string) (*Layout, error) {
	if err := f.check(); err != nil {
		return nil, err
	}
	l := &Layout{Name: name, Sync: duration(f.Sync), BackupSync: duration(f.BackupSync), sites: [Hosts]string(f.sites())}
	for from, a := range l.sites {
		for to, b := range l.sites {
			if a == "" || b == "" || a == b {
				continue
			}
			trip, err := f.roundTrip(a, b)
			if err != nil {
				return nil, err
			}
			l.links[from][to] = Link{Delay: duration(trip / 2), BytesPerSecond: f.Mbit * 1e6 / 8}
		}
	}
	return l, nil
}

func (f *file) sites() []string { return append(slices.Clone(f.Signers), f.Client, f.Ledger) }

func (f *file) check() error {
	if len(f.Signers) != workload.Signers || slices.Contains(f.Signers, "") {
		return fmt.Errorf("signers: want the site of each of %d signers", workload.Signers)
	}
	if !(f.Mbit == 0 || f.Mbit >= 0.1) {
		return errors.New("link_mbit: want 0.1 or more, or leave it out")
	}
	times := map[string]float64{"sync_ms": f.Sync, "backup_sync_ms": f.BackupSync}
	if f.RoundTrip != nil {
		times["round_trip_ms"] = *f.RoundTrip
	}
	for pair, ms := range f.Between {
		a, b, _ := strings.Cut(pair, " ")
		if a == "" || b == "" || a == b || !slices.Contains(f.sites(), a) || !slices.Contains(f.sites(), b) {
			return fmt.Errorf("between: %q is not two sites with a space between them", pair)
		}
		if _, twice := f.Between[b+" "+a]; twice {
			return fmt.Errorf("between: %q is also given the other way round", pair)
		}
		times[pair] = ms
	}
	for key, ms := range times {
		if !(0 <= ms && ms <= 10_000) {
			return fmt.Errorf("%s: want 0 to 10000 milliseconds", key)
		}
	}
	return nil
}

func (f *file) roundTrip(a, b string) (float64, error) {
	for _, pair := range []string{a + " " + b, b + " " + a} {
		if ms, ok := f.Between[pair]; ok {
			return ms, nil
		}
	}
	if f.RoundTrip == nil {
		return 0, fmt.Errorf("between: %q is missing, and there is no round_trip_ms for it to fall back on", a+" "+b)
	}
	return *f.RoundTrip, nil
}

func duration(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }

// Link returns the link from one host to another. Without a layout, none costs anything.
func (l *Layout) Link(from, to int) Link {
	if l == nil {
		return Link{}
	}
	return l.links[from][to]
}

// HasDistance reports whether there is a layout, and any of its links costs anything.
func (l *Layout) HasDistance() bool { return l != nil && l.links != [Hosts][Hosts]Link{} }

// Signers returns the signers that a name stands for: a site's, or with "nearest" as many as the group can
// spare, nearest to the client first.
func (l *Layout) Signers(name string) (signers []int, _ error) {
	for s, site := range l.sites[:workload.Signers] {
		if site == name || name == "nearest" {
			signers = append(signers, s)
		}
	}
	if name == "nearest" {
		slices.SortStableFunc(signers, func(a, b int) int { return int(l.links[Client][a].Delay - l.links[Client][b].Delay) })
		return signers[:workload.Signers-workload.Threshold], nil
	}
	if len(signers) == 0 {
		return nil, fmt.Errorf("layout %s has no signer at a site %q", l.Name, name)
	}
	return signers, nil
}
