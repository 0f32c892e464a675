package layout

import (
	"go/ast"
	"go/types"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/tools/go/packages"
)

const charterPackage = "quorate/internal/identity/charter"

// founders lists the files that read the founding members, by Charter.Members or Charter.Founding, and why they may.
// All other code is given a committee. Add a file only if the founders stay right for it after a change of members.
var founders = map[string]string{
	// Where a committee comes from. A change of members gives these two the later ones.
	"directory/members.go": "Treasury.Committee, which the host and the commands ask",
	"client/era.go":        "a client that is given no committee begins with the founders, and follows the chain from there",
	"client/proof.go":      "CheckReceipt, which takes only a charter, and refuses a later committee's receipt",

	// The founders stay right for these.
	"backup/format.go":       "a founder's backup lies under its number",
	"quorate/charter.go":     "the commands that make and show a charter",
	"fleet/charters.go":      "it makes charters",
	"treasury/state.go":      "the state before the first epoch",
	"treasury/invent.go":     "a benchmark's made-up past, in a group that was just founded",
	"cut/content.go":         "the old releases knew only the first era",
	"cut/report.go":          "likewise",
	"cut/signer.go":          "likewise",
	"convert/convert.go":     "likewise",
	"oldchange/oldchange.go": "likewise",
	"btc/poll.go":            "it knows spends from the founders' wallet by one of its keys",
	"succession/retired.go":  "a sweep goes to the wallet of the successor's founders, whoever has their seats by then",
}

// foundersWallet lists the files that use the founders' wallet for more than its script, which names the group for good.
// They are what must change before wallet keys can. Take files off it, and add none: use Committee.Wallet.
var foundersWallet = []string{
	"host/holder.go",                                    // addresses that are claimed
	"chain/search.go", "index/index.go", "live/live.go", // addresses that are watched
	"payouts/admit.go", "plan/pay.go", "plan/state.go", // sizes of inputs, the last two in the old releases' plan
	"salvage/check.go", "salvage/move.go", "succession/treasuries.go",
	"quorate/charter.go",
	"quorate/salvage_signer.go",
}

// productCode loads the program and the Go client, without their tests and what only serves those.
func productCode(t *testing.T) []*packages.Package {
	return slices.DeleteFunc(load(t, "quorate/cmd/...", "quorate/client/...", "quorate/internal/..."), func(p *packages.Package) bool {
		return p.PkgPath == charterPackage || strings.HasPrefix(p.PkgPath, "quorate/internal/lab/") || strings.HasSuffix(p.Name, "test")
	})
}

// readers returns the files that use one of a charter's fields or methods, other than in c.Wallet().Script().
func readers(code []*packages.Package, names ...string) []string {
	files := map[string]bool{}
	for _, p := range code {
		naming := map[ast.Expr]bool{}
		for selector := range p.TypesInfo.Selections {
			if call, ok := selector.X.(*ast.CallExpr); ok && selector.Sel.Name == "Script" && is(p.TypesInfo.TypeOf(call), "quorate/internal/base/bitcoin", "Wallet") {
				naming[call.Fun] = true
			}
		}
		for selector, selection := range p.TypesInfo.Selections {
			if slices.Contains(names, selector.Sel.Name) && is(declarer(selection), charterPackage, "Charter") && !naming[selector] {
				files[fileOf(p, selector)] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(files))
}

// declarer returns the type that has the selected field or method, which may be embedded in the receiver.
func declarer(s *types.Selection) types.Type {
	t, path := s.Recv(), s.Index()
	for _, field := range path[:len(path)-1] {
		if pointer, ok := t.Underlying().(*types.Pointer); ok {
			t = pointer.Elem()
		}
		t = t.Underlying().(*types.Struct).Field(field).Type()
	}
	return t
}

func TestNothingNewReadsTheFoundersKeys(t *testing.T) {
	code := productCode(t)
	require.ElementsMatch(t, slices.Collect(maps.Keys(founders)), readers(code, "Members", "Founding"), "take a *charter.Committee from the caller")
	require.ElementsMatch(t, foundersWallet, readers(code, "Wallet", "Deriver"), "use the committee's wallet")

	page, err := os.ReadFile("../../internal/server/admin/page.html") // the compiler doesn't see what it reads
	require.NoError(t, err)
	require.NotRegexp(t, `Charter\.(Members|Founding|Wallet)`, string(page))
}
