package payouts

import (
	"testing"

	"quorate/client"
	"quorate/internal/server/api/wire"
)

func withID(cell string) string { return "id,address,amount\nfine,$B,700\n" + cell + ",$A,1000\n" }

// No search finds an id that is old enough, so its changed form must never get the chance to be paid.
func TestANewIDThatASpreadsheetWouldRewriteIsRefused(t *testing.T) {
	for _, cell := range []string{"007", "1E5", "1234567890123456789", `="007"`, "MARCH1", "2027-01-31"} {
		g := newFakeGroup()
		_, err := g.run(t, withID(cell), Statement{Repeats: 1}, "")
		if wantProblems(t, err, "row 3: id: a spreadsheet would rewrite"); g.sends > 0 {
			t.Errorf("%s: a row was sent", cell)
		}
	}
	for _, cell := range []string{"1001", "INV-1001", "pay-007", "'007"} {
		if _, err := newFakeGroup().run(t, withID(cell), Statement{}, ""); err != nil {
			t.Error(err)
		}
	}
}

func TestAnIDThatMayHaveBeenSentNeedsNoPrefix(t *testing.T) {
	for name, before := range map[string]func(clerk){
		"paid": func(a clerk) { a.pays(withID("'007"), hearAll) },
		"ambiguous": func(a clerk) {
			a.known["007"] = client.Result{Error: wire.NewError(&client.Error{Code: client.CodeAmbiguous})}
		},
		"on its way": func(a clerk) {
			a.pays(withID("'007"), hearNothing)
			delete(a.known, "007")
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, _ := twoClerks(t)
			before(a)
			if a.pays(withID("007"), hearAll); a.known["007"].Status != client.Confirmed {
				t.Error("the row was not paid")
			}
		})
	}
}
