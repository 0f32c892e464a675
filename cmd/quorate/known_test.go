package main

import (
	"os"
	"testing"
)

func TestRootRestoresAFolderForItsOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	runScripts(t, "", "../../test/cli/root/restore.txtar")
}
