package signer_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/server/signer/signertest"
)

func TestReplacedFilesStayUntilTheirMarkerIsDeleted(t *testing.T) {
	g := signertest.Start(t)
	old, marker := filepath.Join(store.DiskDir(g.Dirs[0]), "replaced", "old"), filepath.Join(g.Dirs[0], "KEEP_REPLACED")
	if err := errors.Join(os.MkdirAll(filepath.Dir(old), 0o700), os.WriteFile(old, []byte{1}, 0o600), os.WriteFile(marker, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	for _, kept := range []bool{true, false} {
		_, scrubErr := g.Signer(0).Scrub(g.Context())
		if _, err := os.Stat(old); (err == nil) != kept || scrubErr != nil {
			t.Fatalf("with the marker %v: %v, %v", kept, err, scrubErr)
		}
		if err := os.RemoveAll(marker); err != nil {
			t.Fatal(err)
		}
	}
}
