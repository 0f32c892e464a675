package stored

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"quorate/test/rig"
)

var release = flag.String("release", "", "write testdata/RELEASE.zip.zst")

// TestWriteArchive has a release's own programs make a history, and kills them under load just after a pause.
func TestWriteArchive(t *testing.T) {
	if *release == "" {
		t.Skip("it runs only with -release")
	}
	i := slices.IndexFunc(rig.Releases, func(r *rig.Release) bool { return r.Name == *release })
	if i < 0 {
		t.Fatalf("add %s to rig.Releases", *release)
	}
	r := rig.Releases[i]
	g := rig.Found(t, r)
	g.MakeHistory(r)
	if r.Wallets {
		g.MakeLaterHistory(r)
	}
	g.KillLedger()
	g.StartLedger(r, time.Second) // longer than the votes take, so that the pause leaves payments in flight
	g.Crash(r, func() {
		if r.Wallets {
			g.SendBack(r)
		}
		g.Pause(r)
	})
	time.Sleep(100 * time.Millisecond) // some payments in flight confirm unseen, and the rest are lost with the mempool
	g.KillLedger()
	if t.Logf("%d payments are in flight", g.InFlight()); g.InFlight() == 0 {
		t.FailNow()
	}
	g.Must(os.WriteFile(filepath.Join(g.Dir, passphrase), []byte("only for this test\n"), 0o600))
	g.Do(r, "keygen", "signer", "--name", "operator", "--dir", "operator", "--passphrase-file", passphrase)
	g.Pack(filepath.Join("testdata", r.Name+".zip.zst"))
}
