package main

import (
	"os"
	"testing"

	"quorate/internal/lab/knownbug"
)

// knownScript runs a script that shows an open bug.
func knownScript(t *testing.T, name, reason string) {
	knownbug.Expect(t, reason)
	runScripts(t, "", "../../test/cli/known/"+name+".txtar")
}

func TestTheHistoryShowsATreasurysFirstPolicy(t *testing.T) {
	knownScript(t, "first-policy", "no match for .* found in history")
}

func TestTheHistoryDoesNotMisstateAnothersCancel(t *testing.T) {
	knownScript(t, "others-cancel", "unexpected match for `every held request`")
}

func TestRootRestoresAFolderForItsOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	knownScript(t, "restore-as-root", "unexpected match for `data/main`")
}
