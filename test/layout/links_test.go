package layout

import (
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	link        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInAnchor = regexp.MustCompile(`\]\(.*?\)|[^\pL\d_\- ]`)
)

// The release's archive has every tracked file outside testdata, so this covers its links too.
func TestNoLinkInTheDocsIsDead(t *testing.T) {
	t.Chdir("../..")
	out, err := exec.Command("git", "ls-files", "*.md").Output()
	if err != nil || len(out) == 0 {
		t.Fatalf("git ls-files: %v", err)
	}
	for page := range strings.FieldsSeq(string(out)) {
		for _, match := range link.FindAllStringSubmatch(textOf(t, page), -1) {
			if !strings.HasPrefix(match[1], "http") && !leadsSomewhere(t, page, match[1]) {
				t.Errorf("%s links to %s", page, match[1])
			}
		}
	}
}

func leadsSomewhere(t *testing.T, page, to string) bool {
	file, anchor, _ := strings.Cut(to, "#")
	if file != "" {
		page = path.Join(path.Dir(page), file)
	}
	if _, err := os.Stat(page); err != nil || strings.Contains(page, "testdata") {
		return false
	}
	return anchor == "" || slices.ContainsFunc(heading.FindAllStringSubmatch(textOf(t, page), -1), func(h []string) bool {
		return anchor == strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-")
	})
}

func textOf(t *testing.T, file string) string {
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}
