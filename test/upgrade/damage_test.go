package upgrade

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestTheFirstToUpgradeIsRepairedByPeersOf020(t *testing.T) {
	t.Parallel()
	old := v020.program(t)
	c := start(t, setup{founder: old, signers: old, clients: []string{old}})
	c.awaitPayments()
	c.kill(0)
	volumes, err := filepath.Glob(filepath.Join(c.Signer(0).DataDir(), "*", "current", "state", "*.volume"))
	c.must(err)
	path := volumes[len(volumes)-1]
	content, err := os.ReadFile(path)
	c.must(err)
	const key = "\x01progress" // every checkpoint writes it
	content[bytes.LastIndex(content, []byte(key))+len(key)+2] ^= 1
	c.must(os.WriteFile(path, content, 0o600))
	c.upgrade(0)
	c.awaitPaymentsWithout(1, 2)
	log, err := os.ReadFile(c.Signer(0).LogFile())
	c.must(err)
	if !bytes.Contains(log, []byte("is whole again")) && !bytes.Contains(log, []byte("copied a peer's state")) {
		t.Error("it fetched nothing")
	}
	c.finish()
}
