package layout

import (
	"go/ast"
	"go/types"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/tools/go/packages"
)

// holders lists the files of a signer that may have the plan itself, and why no job can be running then.
var holders = map[string]string{
	"replica/read.go":   "Replica.Treasury hands it to the files below, and to the simulation's checks",
	"signer/remains.go": "the signer has stopped, and is being salvaged",
	"signer/upgrade.go": "an old release's signer has no runner until its cut is over",
}

const (
	planPackage     = "quorate/internal/core/plan"
	treasuryPackage = "quorate/internal/core/treasury"
)

// load type-checks packages, without their tests.
func load(t *testing.T, patterns ...string) []*packages.Package {
	mode := packages.NeedName | packages.NeedFiles | packages.NeedSyntax | packages.NeedTypes | packages.NeedTypesInfo
	all, err := packages.Load(&packages.Config{Mode: mode}, patterns...)
	require.NoError(t, err)
	require.Zero(t, packages.PrintErrors(all))
	return all
}

// signerCode loads the packages that run beside a signer's plan.
func signerCode(t *testing.T) []*packages.Package {
	all := load(t, "quorate/internal/core/...", "quorate/internal/server/...")
	return slices.DeleteFunc(all, func(p *packages.Package) bool {
		return p.PkgPath == planPackage || strings.HasPrefix(p.PkgPath, treasuryPackage) || tier(p.PkgPath) == tiers["lab"]
	})
}

// fileOf names the file that has a node, with its folder.
func fileOf(p *packages.Package, n ast.Node) string {
	path := p.Fset.Position(n.Pos()).Filename
	return filepath.Base(filepath.Dir(path)) + "/" + filepath.Base(path)
}

// is reports whether a type, or one that it points to, has a name in a package.
func is(t types.Type, pkg, name string) bool {
	if pointer, ok := types.Unalias(t).(*types.Pointer); ok {
		t = pointer.Elem()
	}
	named, ok := types.Unalias(t).(*types.Named)
	return ok && named.Obj().Name() == name && named.Obj().Pkg() != nil && named.Obj().Pkg().Path() == pkg
}

func TestNothingGoesRoundThePlansBorder(t *testing.T) {
	code := signerCode(t)

	t.Run("holders of the plan", func(t *testing.T) {
		files := map[string]bool{}
		for _, p := range code {
			for expression, found := range p.TypesInfo.Types {
				if is(found.Type, treasuryPackage, "Treasury") {
					files[fileOf(p, expression)] = true
				}
			}
		}
		require.ElementsMatch(t, slices.Collect(maps.Keys(holders)), slices.Collect(maps.Keys(files)), "only a plan.Runner holds a *treasury.Treasury")
	})

	t.Run("keepers of a view", func(t *testing.T) {
		for _, p := range code {
			for name, object := range p.TypesInfo.Defs {
				v, ok := object.(*types.Var)
				if !ok || !v.IsField() && v.Parent() != p.Types.Scope() {
					continue
				}
				if is(v.Type(), planPackage, "View") || is(v.Type(), treasuryPackage, "Account") {
					t.Errorf("%s keeps a %v in %s, which would outlast its job", fileOf(p, name), v.Type(), name)
				}
			}
		}
	})
}
