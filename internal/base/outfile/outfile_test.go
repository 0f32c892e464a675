package outfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
)

var table = CSV("a table", []string{"a", "b"})

func place(t *testing.T, contents string) string {
	path := filepath.Join(t.TempDir(), "out")
	if err := os.WriteFile(path, []byte(contents), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func expect(t *testing.T, path, want string) {
	t.Helper()
	if got, err := os.ReadFile(path); string(got) != want {
		t.Errorf("the file holds %q, want %q: %v", got, want, err)
	}
}

func TestOnlyAnEarlierOutputIsReplaced(t *testing.T) {
	for before, replaced := range map[string]bool{"": true, "a,b\n1,2\n": true, "a,b,note\n": false, "secret\na,b\n": false, "a": false} {
		path := place(t, before)
		err := table.WriteBytes(path, []byte("a,b\n"))
		if replaced {
			expect(t, path, "a,b\n")
		} else if expect(t, path, before); !errors.Is(err, ErrInTheWay) || !errors.Is(table.Remove(path), ErrInTheWay) {
			t.Errorf("over %q: %v", before, err)
		}
	}
}

func TestALinkIsNotAnOutput(t *testing.T) {
	link := filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(place(t, "a,b\n"), link); err != nil {
		t.Fatal(err)
	}
	if err := table.WriteBytes(link, nil); !errors.Is(err, ErrInTheWay) {
		t.Error(err)
	}
}

func TestAFileThatAppearsMeanwhileIsKept(t *testing.T) {
	path := filepath.Join(t.TempDir(), "out")
	err := table.Write(path, func(io.Writer) error { return os.WriteFile(path, []byte("secret"), 0o600) })
	if expect(t, path, "secret"); !errors.Is(err, ErrInTheWay) {
		t.Error(err)
	}
}
