package objects_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"quorate/internal/base/objects"
	"quorate/internal/base/objects/objectstest"
)

func TestAFolderIsAStore(t *testing.T) {
	objectstest.Check(t, objects.NewFolder(t.TempDir(), "", ""), 3)
}

func TestMemoryIsAStore(t *testing.T) { objectstest.Check(t, objectstest.NewMemory(), 3) }

func TestAFolderThatVanishesIsNotMadeAgain(t *testing.T) {
	root := filepath.Join(t.TempDir(), "mounted")
	f := objects.NewFolder(root, "group/1", "")
	if err := errors.Join(os.MkdirAll(f.String(), 0o700), f.Prepare(t.Context(), false, "a")); err != nil {
		t.Fatal(err)
	}
	if err := os.RemoveAll(root); err != nil {
		t.Fatal(err)
	}
	_, listErr := f.List(t.Context(), "a")
	for _, err := range []error{listErr, f.Put(t.Context(), "a/1", nil), f.Prepare(t.Context(), true, "a")} {
		if !errors.Is(err, os.ErrNotExist) {
			t.Errorf("without its root, the store gives %v", err)
		}
	}
}
