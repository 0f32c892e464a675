package upgrade

import (
	"bytes"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"
)

// filesIn returns the content of every file in a folder, by path.
func (c *cluster) filesIn(dir string) map[string]string {
	files := map[string]string{}
	c.must(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		files[path] = string(content)
		return err
	}))
	return files
}

// An earlier release would leave out of date what this one relies on after damage.
func TestAnOperatorGoesBackOnlyWithAnEmptyFolder(t *testing.T) {
	t.Parallel()
	for _, r := range []*release{v020, v030} {
		t.Run(r.commit, func(t *testing.T) {
			old := r.program(t)
			c := start(t, setup{founder: old, signers: old, clients: []string{old}})
			c.awaitPayments()
			c.replace(0)
			c.awaitPaymentsWithout(1, 2)
			c.kill(0)
			signer := c.Signer(0)
			before := c.filesIn(signer.DataDir())
			c.upgraded[0] = false
			c.link(old)
			_ = signer.Restart() // it may have exited already
			c.await("refusal", func() bool {
				log, _ := os.ReadFile(signer.LogFile())
				return bytes.Contains(log, []byte("the folder has format 3"))
			})
			_ = signer.Kill()
			if !maps.Equal(before, c.filesIn(signer.DataDir())) {
				t.Error("the earlier release has changed the folder")
			}
			c.wipe(0)
			c.restart(0)
			c.awaitPaymentsWithout(1, 2)
			c.finish()
		})
	}
}
