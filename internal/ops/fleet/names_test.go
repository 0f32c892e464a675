package fleet

import (
	"strings"
	"testing"
)

func TestNoGroupTakesTheNameOfAnothersTreasury(t *testing.T) {
	for ending, refused := range map[string]bool{".1": true, ".all": true, ".north": false, "-1": false} {
		p, list := &Plan{Test: true}, treasuries(0, 0)
		list[1].Name = list[0].Name + ending
		must(t, p.Update(machines(7, 2, 1), list, DefaultBusy))
		if err := p.Write(t.TempDir(), nil); (err != nil) != refused || refused && !strings.Contains(err.Error(), "another name") {
			t.Errorf("%s: %v", list[1].Name, err)
		}
	}
}
