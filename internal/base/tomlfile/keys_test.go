package tomlfile

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"
)

func TestAHugeBadFileIsRefusedInLittleMemory(t *testing.T) {
	for _, c := range []struct{ start, each, end, want string }{
		{"", "k%d = 1\n", "", `:2: unknown key "k0"`},
		{"", "[k%d]\n", "", `:2: unknown key "k0"`},
		{"", "[[row]]\nNAME = 'a'\nother = %d\n", "", `:4: unknown key "row.other"`},
		{"free.any = 'a'\nrow = [\n{name = 'a'},\n", "{other = %d},\n", "]", `:5: unknown key "row.other"`},
		{"row = [", strings.Repeat("{},", 200) + "{name = '%d'},", "]", "more than 500000 lines and commas"},
	} {
		text := []byte("version = 1\n" + c.start)
		for n := range 3000 {
			text = fmt.Appendf(text, c.each, n)
		}
		path := filepath.Join(t.TempDir(), "file.toml")
		if err := os.WriteFile(path, append(text, c.end...), 0o600); err != nil {
			t.Fatal(err)
		}
		var into struct {
			Version int
			Free    map[string]string
			Rows    []*struct{ Name string } `toml:"row,omitempty"`
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Read(path, 1, &into)
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; err == nil || !strings.HasSuffix(err.Error(), c.want) || used > 16<<20 {
			t.Errorf("%q: %v, after %d MiB", c.each, err, used>>20)
		}
	}
}

func TestATableOfFreeKeysHasALimit(t *testing.T) {
	for _, c := range []struct{ start, each, end string }{
		{"[free]\n", "k%d = 'a'\n", ""},
		{"", "free.k%d = 'a'\n", ""},
		{"free = {", "k%d = 'a', ", "last = 'a'}"},
		{"", "[free.k%d]\n", ""},
	} {
		for _, keys := range []int{maxFreeKeys - 1, maxFreeKeys + 1} {
			text := []byte(c.start)
			for n := range keys {
				text = fmt.Appendf(text, c.each, n)
			}
			bad, _ := findBadKey(append(text, c.end...), reflect.TypeFor[struct{ Free map[string]any }]())
			if (bad != nil) != (keys > maxFreeKeys) || bad != nil && bad.problem != `"free" has more than 20000 keys` {
				t.Errorf("%d of %q: %v", keys, c.each, bad)
			}
		}
	}
}
