// Package layout checks that imports follow the map of the code in internal/README.md, that nothing new goes round
// the border of package plan, and that no link in the docs is dead.
package layout

import (
	"os/exec"
	"path"
	"strings"
	"testing"
)

var tiers = map[string]int{"base": 1, "crypto": 1, "identity": 2, "core": 2, "chain": 3, "past": 3, "server": 4, "ops": 5, "lab": 6}

// tier is zero for a package that is in none of the folders. A helper for tests, such as
// api/apitest, belongs to the lab.
func tier(pkg string) int {
	if path.Base(pkg) == path.Base(path.Dir(pkg))+"test" {
		return tiers["lab"]
	}
	folder, _, _ := strings.Cut(strings.TrimPrefix(pkg, "quorate/internal/"), "/")
	return tiers[folder]
}

func TestNoFolderImportsOneAboveIt(t *testing.T) {
	out, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "quorate/internal/...").Output()
	if err != nil || len(out) == 0 {
		t.Fatalf("go list: %v", err)
	}
	for line := range strings.Lines(string(out)) {
		pkgs := strings.Fields(line)
		own := tier(pkgs[0])
		if own == 0 {
			t.Errorf("%s is in no folder of the map", pkgs[0])
		}
		for _, pkg := range pkgs[1:] {
			if strings.HasPrefix(pkg, "quorate/internal/") && tier(pkg) > own {
				t.Errorf("%s imports %s", pkgs[0], pkg)
			}
		}
	}
}

// The group orders opaque payloads, so that it can run an earlier plan, or many treasuries.
func TestTheGroupKnowsNothingOfWhatItOrders(t *testing.T) {
	out, err := exec.Command("go", "list", "-deps", "quorate/internal/core/group").Output()
	if err != nil || len(out) == 0 {
		t.Fatalf("go list: %v", err)
	}
	for _, pkg := range strings.Fields(string(out)) {
		for _, barred := range []string{"core/treasury", "core/request", "core/ledger", "core/cosign", "core/replica", "past"} {
			if strings.HasPrefix(pkg, "quorate/internal/"+barred) {
				t.Errorf("package group depends on %s", pkg)
			}
		}
	}
}
