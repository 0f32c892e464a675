// Package rig runs a group of any release as real processes, and checks that an upgrade keeps all that
// the group has said. It serves test/stored and test/upgrade.
//
// It knows only what operators and requesters know: the commands, the configuration and the ledger.
// A data folder is opaque, and each release's own programs write and read it.
//
// Start with [Found] or [Unpack]. A [Group] keeps a [Record] of its answers, and [Group.Finish] judges it.
package rig

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"quorate/internal/lab/testbin"
)

// Release is a version of the project. An earlier one is built from the repository's history on first use.
type Release struct {
	Name     string
	Holds    bool // it holds the requests of a removed key
	Receipts bool // its receipts name the charter, and so check for ever
	Wallets  bool // it changes members, closes wallets and screens deposits

	commit string
	once   sync.Once
	err    error
}

// The releases.
var (
	V010    = &Release{Name: "v0.1.0", commit: "d9c197f"}
	V020    = &Release{Name: "v0.2.0", commit: "bf87e32"}
	V030    = &Release{Name: "v0.3.0", commit: "36f56d3", Holds: true, Receipts: true}
	V040    = &Release{Name: "v0.4.0", commit: "01c4113", Holds: true, Receipts: true}
	V050    = &Release{Name: "v0.5.0", commit: "683b6bd7", Holds: true, Receipts: true}
	V060    = &Release{Name: "v0.6.0", commit: "ab7d5f07", Holds: true, Receipts: true}
	V070    = &Release{Name: "v0.7.0", commit: "8c0cb01c", Holds: true, Receipts: true, Wallets: true}
	Present = &Release{Name: "present", Holds: true, Receipts: true, Wallets: true}

	Releases = []*Release{V010, V020, V030, V040, V050, V060, V070}
	// Rolling are those that upgrade one signer at a time.
	Rolling = Releases[5:]
	// Earlier are those that upgrade through the cut.
	Earlier = Releases[:4]
)

var present string

// Main is the body of a TestMain.
func Main(m *testing.M) { testbin.Main(m, &present) }

// Program returns the path of the release's quorate.
func (r *Release) Program(t testing.TB) string {
	if r == Present {
		return present
	}
	return filepath.Join(r.Source(t), "bin", "quorate")
}

// requester returns the path of the program in ./requester, as built on the release's Go client.
func (r *Release) requester(t *testing.T) string {
	if r != Present {
		return filepath.Join(r.Source(t), "bin", "requester")
	}
	path := filepath.Join(t.TempDir(), "requester")
	if out, err := exec.Command("go", "build", "-o", path, "quorate/test/rig/requester").CombinedOutput(); err != nil {
		t.Fatalf("building the requester: %v\n%s", err, out)
	}
	return path
}

// Source returns a folder with an earlier release's files. Its bin has quorate, and the program in
// ./requester as built on that release's Go client.
func (r *Release) Source(t testing.TB) string {
	const script = `cd ../..; mkdir "$1"; git archive "$0" | tar -x -C "$1"; cp -R test/rig/requester "$1/cmd"
		cd "$1"; go build -trimpath -o bin/ ./cmd/quorate ./cmd/requester`
	dir := filepath.Join(filepath.Dir(present), r.commit)
	r.once.Do(func() {
		if out, err := exec.Command("sh", "-euc", script, r.commit, dir).CombinedOutput(); err != nil {
			r.err = fmt.Errorf("building %s: %w\n%s", r.Name, err, out)
		}
	})
	if r.err != nil && exec.Command("git", "cat-file", "-e", r.commit).Run() != nil {
		t.Skip("it needs the repository's history")
	} else if r.err != nil {
		t.Fatal(r.err)
	}
	return dir
}
