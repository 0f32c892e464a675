package knownbug

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestAnExpectedFailureIsSkipped(t *testing.T) {
	var sub *testing.T
	t.Run("a case (1+1)", func(t *testing.T) {
		sub = t
		Expect(t, `paid \d times`)
		t.Fatal("paid 2 times")
	})
	if !sub.Skipped() {
		t.Error("it was not skipped")
	}
}

func TestAnyOtherEndIsAFailure(t *testing.T) {
	for name, c := range map[string]struct {
		body func(*testing.T)
		want string
	}{
		"passes":  {func(t *testing.T) { t.Log("paid twice") }, "no longer fails"},
		"differs": {func(t *testing.T) { t.Fatal("lost") }, "should fail with"},
		"dies":    {func(*testing.T) { println("paid twice"); os.Exit(2) }, "should fail with"},
	} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(inside) == t.Name() {
				c.body(t)
			} else if err := failsFor(t.Name(), regexp.MustCompile("paid twice")); err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %v, want %q", err, c.want)
			}
		})
	}
}
