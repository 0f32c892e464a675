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

func TestRootRestoresAFolderForItsOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	runScripts(t, "", "../../test/cli/root/restore.txtar")
}
