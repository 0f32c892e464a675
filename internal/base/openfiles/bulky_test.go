package openfiles

import (
	"strings"
	"testing"
)

func TestStrangersWithLongHeadsDisplaceOnlyEachOther(t *testing.T) {
	l, query := serve(t, Room{Strangers: 5, Known: 5}), "?"+strings.Repeat("x", 2*longHead)
	plain, known := visit(t, l, "/open"), visit(t, l, "/known"+query)
	first, second, third := visit(t, l, "/open"+query), visit(t, l, "/open"+query), visit(t, l, "/open"+query)
	first.expectDropped(t)
	for _, v := range []visitor{plain, known, second, third} {
		must(t, v.get("/open"))
	}
}
