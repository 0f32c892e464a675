// Package backup wipes real signers, and restores them as their operators would.
package backup

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/client"
	"quorate/internal/base/objects/s3/s3test"
	"quorate/internal/identity/keys"
	"quorate/internal/lab/knownbug"
	"quorate/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

var present = rig.Present

type group struct{ *rig.Group }

// found returns a running group that has been restarted with some settings.
func found(t *testing.T, settings string) group {
	t.Parallel()
	g := group{rig.Found(t, present)}
	g.configure(settings, g.All...)
	g.AwaitReady(g.All...)
	return g
}

func (g group) path(member int, name string) string {
	return filepath.Join(filepath.Dir(g.Data(member)), name)
}

var backupSettings = regexp.MustCompile(`(?m)^backup.*\n`)

func (g group) set(settings string, members ...int) {
	for _, member := range members {
		file := g.path(member, "signer.toml")
		g.Must(os.WriteFile(file, []byte(settings+"\n"+backupSettings.ReplaceAllString(g.Read(file), "")), 0o600))
	}
}

func (g group) configure(settings string, members ...int) {
	g.set(settings, members...)
	g.Replace(present, members...)
}

func (g group) backup(command string, member int) error {
	_, err := g.Run(present, "backup", command, "--config", g.path(member, "signer.toml"))
	return err
}

func (g group) wantRefusal(command string, member int, words string) {
	g.T.Helper()
	if err := g.backup(command, member); err == nil || !strings.Contains(err.Error(), words) {
		g.T.Errorf("%s at signer %d gives %v, want %q", command, member, err, words)
	}
}

func (g group) wipe(members ...int) {
	g.Kill(members...)
	for _, member := range members {
		g.Must(os.RemoveAll(g.Data(member)))
	}
}

func (g group) restore(members ...int) {
	for _, member := range members {
		g.Must(g.backup("restore", member))
	}
	g.Start(present, members...)
}

// unplug leaves empty folders in place of some backups, as unmounting them would.
func (g group) unplug(members ...int) (undo func()) {
	for _, member := range members {
		g.Must(os.Rename(g.path(member, "backup"), g.path(member, "away")))
		g.Must(os.MkdirAll(g.path(member, "backup"), 0o700))
	}
	return func() {
		for _, member := range members {
			g.Must(os.Remove(g.path(member, "backup")))
			g.Must(os.Rename(g.path(member, "away"), g.path(member, "backup")))
		}
	}
}

func (g group) healthy() bool {
	_, err := g.Run(present, "health", "--key", g.Key(0))
	return err == nil
}

func (g group) awaitHealth(words string, signers int) {
	g.T.Helper()
	g.Await(fmt.Sprintf("%q from %d signers", words, signers), func() bool { return strings.Count(g.Health(present), words) == signers })
}

const inFolder = `backup = "backup"`

func TestAWipedGroupComesBackFromFolders(t *testing.T) { wipeUnderLoad(found(t, inFolder)) }

func TestAWipedGroupComesBackFromS3(t *testing.T) {
	endpoint, location := s3test.Place(t)
	wipeUnderLoad(found(t, inBucket(t, endpoint, location)))
}

// wipeUnderLoad loses every disk twice. The second time only five are restored, just after a pause.
func wipeUnderLoad(g group) {
	g.MakeHistory(present)
	load := g.StartLoad(present)
	load.AwaitPayments()
	g.Must(g.backup("verify", 0))
	g.wipe(g.All...)
	g.restore(g.All...)
	load.AwaitPayments()

	g.Await("health", g.healthy)
	g.Withdraw(present, "refused-last", 2000e8, client.Refused)
	g.Pause(present)
	g.wipe(g.All...)
	load.Kill()
	before := len(g.Log(2))
	g.restore(2, 3, 4, 5, 6)
	g.AwaitReady(2, 3, 4, 5, 6)
	if strings.Contains(g.Log(2)[before:], "are copies") {
		g.T.Error("a signer has called for its operators in a sound restore")
	}
	g.Start(present, 0, 1)
	g.AwaitReady(g.All...)
	g.Finish()
	g.WantNothingSetAside(g.All...)
}

func TestBackupsThatLapsedNeverPassForCurrent(t *testing.T) {
	g := found(t, inFolder)
	g.Kill(5, 6)
	plugIn := g.unplug(0)
	began := time.Now()
	g.Withdraw(present, "needs-the-unbacked", 50_000, client.Confirmed)
	t.Log("a bare quorum paid after", time.Since(began))
	g.Start(present, 5, 6)
	g.AwaitReady(g.All...)
	if g.awaitHealth("unbacked", 1); g.healthy() {
		t.Error("health passes while a backup is out of reach")
	}
	plugInMore := g.unplug(1)
	g.Withdraw(present, "refused-unbacked", 2000e8, client.Refused)
	g.awaitHealth("it goes on without a backup", 2)
	g.Pause(present)

	g.wipe(g.All...)
	plugIn()
	plugInMore()
	g.restoreFiveInVain(2)
	g.restore(5, 6)
	g.AwaitReady(g.All...)
	g.Finish()
	g.Await("health", g.healthy)
}

func (g group) restoreFiveInVain(lapsed int) {
	g.restore(rig.Five...)
	g.awaitHealth("went on without that backup", lapsed)
	for _, member := range rig.Five {
		if g.Ready(member) {
			g.T.Errorf("signer %d is ready among %d old backups", member, lapsed)
		}
	}
}

func TestFourCurrentBackupsLeaveItToTheOperators(t *testing.T) {
	g := found(t, inFolder)
	g.Await("health", g.healthy)
	plugIn := g.unplug(0, 1, 2)
	g.Withdraw(present, "refused-unbacked", 2000e8, client.Refused)
	g.awaitHealth("it goes on without a backup", 3)
	g.wipe(g.All...)
	plugIn()
	g.restoreFiveInVain(3)
	g.restore(5, 6)
	g.awaitHealth("went on without that backup", 3)
	g.awaitHealth("counts as current once 1 more", 4)
	g.awaitHealth("are copies", 7)
}

func TestAGroupWithoutItsBackupsWaitsUnlessItChoosesProgress(t *testing.T) {
	g := found(t, inFolder)
	plugIn := g.unplug(g.All...)
	if out, err := g.Run(present, g.Withdrawal("waits", 50_000, "--timeout", "4s")...); err == nil {
		t.Fatalf("a request that no backup has was acknowledged: %s", out)
	}
	g.awaitHealth("it waits until 4 peers", 7)
	plugIn()
	g.Withdraw(present, "waits", 50_000, client.Confirmed)
	g.Await("health", g.healthy)

	g.configure(inFolder+"\nbackup_required = false", g.All...)
	g.Await("health", g.healthy)
	plugIn = g.unplug(g.All...)
	g.Replace(present, g.All...)
	g.AwaitReady(g.All...)
	g.Withdraw(present, "refused-unbacked", 2000e8, client.Refused)
	g.wipe(g.All...)
	plugIn()
	g.set(inFolder, g.All...) // the restore needs no setting to tell it
	g.restore(g.All...)
	g.awaitHealth("are copies", 7)
	if out, err := g.Run(present, g.Withdrawal("after-the-loss", 50_000, "--timeout", "4s")...); err == nil {
		t.Errorf("backups that were behind passed for current: %s", out)
	}
}

func TestOldFoldersAndEmptyOnesLeaveTheBackupsAlone(t *testing.T) {
	g := found(t, inFolder)
	g.Kill(g.All...)
	for _, member := range g.All {
		g.Must(os.CopyFS(g.path(member, "old"), os.DirFS(g.Data(member))))
	}
	g.Start(present, g.All...)
	g.Await("health", g.healthy)
	g.Withdraw(present, "refused", 2000e8, client.Refused)
	g.wipe(g.All...)
	for _, member := range rig.Five {
		g.Must(os.Rename(g.path(member, "old"), g.Data(member)))
	}
	g.Start(present, g.All...)
	g.awaitHealth("are copies", 7)
	time.Sleep(2 * time.Second) // long enough for a lapse
	g.wipe(g.All...)
	g.restore(g.All...)
	g.AwaitReady(g.All...)
	g.Finish()
}

func TestAGroupThatGetsItsBackupsWithAnUpgradeComesBack(t *testing.T) {
	t.Parallel()
	g := group{rig.Unpack(t, "../stored/testdata/v0.4.0.zip.zst")}
	g.StartLedger(present, rig.Delay)
	g.configure(inFolder, g.All...)
	g.AwaitReady(g.All...)
	g.awaitHealth("unbacked", 0)
	g.wipe(g.All...)
	g.restore(g.All...)
	g.AwaitReady(g.All...)
	g.Finish()
}

func TestBadBackupsAreRefusedClearly(t *testing.T) {
	g := found(t, inFolder)
	g.Withdraw(present, "paid", 50_000, client.Confirmed)
	g.wantRefusal("restore", 0, "stop it first")
	g.Kill(g.All...)
	g.wantRefusal("restore", 0, "is not empty")
	g.wantNoKeyIn(6)
	g.wipe(g.All...)

	objects := func(member int, kind string) []string {
		files, err := filepath.Glob(g.path(member, "backup/*/*/"+kind+"/*"))
		g.Must(err)
		return files
	}
	g.Must(os.WriteFile(objects(0, "segments")[0], []byte("\x01changed"), 0o600))
	log := objects(1, "log") // the head is last
	// The kill may have left an entry after the head's own. Nothing rests on that one, so it is no loss.
	newest := slices.IndexFunc(log, func(entry string) bool { return g.Read(entry) == g.Read(log[len(log)-1]) })
	for _, entry := range log[newest-1 : len(log)-1] {
		g.Must(os.Remove(entry))
	}
	own, other := filepath.Dir(objects(2, "log")[0]), filepath.Dir(objects(3, "log")[0])
	g.Must(os.RemoveAll(own))
	g.Must(os.Rename(other, own))
	for member, words := range []string{"damaged, or was tampered with", "has lost objects", "belongs to member 4", "there is no backup"} {
		g.wantRefusal("verify", member, words)
		g.wantRefusal("restore", member, words)
	}
	g.Must(os.Rename(own, other))
	g.Must(g.backup("restore", 3)) // a failure has left the folder empty
}

func (g group) wantNoKeyIn(member int) {
	secret, err := keys.Load(g.Key(member), keys.Plain())
	g.Must(err)
	g.Must(filepath.WalkDir(g.path(member, "backup"), func(path string, file fs.DirEntry, err error) error {
		if err != nil || file.IsDir() {
			return err
		}
		for _, key := range [][]byte{secret.Identity.Seed(), secret.Wallet[:]} {
			if bytes.Contains([]byte(g.Read(path)), key) {
				g.T.Errorf("%s holds a key", path)
			}
		}
		return nil
	}))
}

// The way on from backups that are all out of reach is a new place. The old ones are told so once they are back.
func TestBackupsThatWereAllLeftBehindKeepAPause(t *testing.T) {
	g := found(t, inFolder)
	g.Await("health", g.healthy)
	plugIn := g.unplug(g.All...)
	g.configure(inFolder+"\nbackup_required = false", g.All...)
	g.awaitHealth("name another", 7)
	if out, err := g.Run(present, g.Withdrawal("waits", 50_000, "--timeout", "4s")...); err == nil {
		t.Fatalf("the group went on, and its backups would pass for current: %s", out)
	}
	g.configure(`backup = "other"`, g.All...)
	g.AwaitReady(g.All...)
	g.Withdraw(present, "waits", 50_000, client.Confirmed)
	g.Await("health", g.healthy)
	g.Pause(present)
	g.awaitHealth(stillClaims, 7)
	plugIn()
	g.awaitHealth(stillClaims, 0)
	g.wantNoReturnFrom(inFolder)

	g.wipe(g.All...)
	g.set(`backup = "other"`, g.All...)
	g.restore(g.All...)
	g.AwaitReady(g.All...)
	g.awaitHealth("have paused", 7)
}

const stillClaims = "could still pass for current"

func (g group) wantNoReturnFrom(settings string) {
	g.T.Helper()
	g.wipe(g.All...)
	g.set(settings, g.All...)
	g.restore(g.All...)
	g.wantCopies()
}

func (g group) wantCopies() {
	g.T.Helper()
	g.Await("a verdict", func() bool { return g.Ready(0) || strings.Count(g.Health(present), "are copies") == 7 })
	if g.Ready(0) {
		g.T.Fatal("backups that were behind passed for current")
	}
}

func TestCopiesOfBackupsFromOneMomentDoNotPassForCurrent(t *testing.T) {
	g := found(t, inFolder)
	g.Await("health", g.healthy)
	g.Kill(g.All...)
	for _, member := range g.All {
		g.Must(os.CopyFS(g.path(member, "copy"), os.DirFS(g.path(member, "backup"))))
	}
	g.link()
	g.set(throughLink, g.All...) // the place that this leaves is still the one in use
	g.Start(present, g.All...)
	g.Await("health", g.healthy)
	g.wantNoReturnFrom(`backup = "copy"`)

	g.wipe(g.All...)
	g.set(inFolder, g.All...)
	g.restore(g.All...)
	g.AwaitReady(g.All...)
}

func TestBackupsThatWereLeftAndNeverReachedAgainDoNotPassForCurrent(t *testing.T) {
	g := leaveUnreached(t)
	g.wantNoReturnFrom(inFolder)
	g.link()
	g.wantNoReturnFrom(throughLink)
}

const throughLink = `backup = "link"`

// link gives each backup a second name.
func (g group) link() (undo func()) {
	for _, member := range g.All {
		g.Must(os.Symlink("backup", g.path(member, "link")))
	}
	return func() {
		for _, member := range g.All {
			g.Must(os.Remove(g.path(member, "link")))
		}
	}
}

// The old name stays out of reach for as long as the signers run: it is a link to itself.
func TestLiveBackupsPassForCurrentUnderANameThatWasLeft(t *testing.T) {
	g := found(t, inFolder)
	g.Await("health", g.healthy)
	unlink := g.link()
	g.configure(throughLink, g.All...)
	g.Await("the new name's note", func() bool {
		return !slices.ContainsFunc(g.All, func(member int) bool {
			notes, _ := filepath.Glob(filepath.Join(g.Data(member), "*", "BACKUP-*"))
			return !slices.ContainsFunc(notes, func(note string) bool {
				text, _ := os.ReadFile(note) // the old name's may have just gone
				return bytes.Contains(text, []byte(`/link"`))
			})
		})
	})
	g.Kill(g.All...)
	unlink()
	for _, member := range g.All {
		g.Must(os.Symlink("link", g.path(member, "link")))
	}
	g.set(inFolder, g.All...)
	g.Start(present, g.All...)
	g.awaitHealth(stillClaims, 7)
	g.Await("health", g.healthy)
	g.wipe(g.All...)
	unlink()
	g.link()
	g.set(throughLink, g.All...)
	g.restore(g.All...)
	g.AwaitReady(g.All...)
}

// Backups and keys are then byte for byte those of a group that waited for its backups, and lost its hosts.
func TestLeftBackupsDoNotPassForCurrentBesideBareKeys(t *testing.T) {
	knownbug.Expect(t, "backups that were behind passed for current")
	g := leaveUnreached(t)
	for _, member := range g.All {
		marks, _ := filepath.Glob(g.Key(member) + ".LEFT-*")
		g.Must(os.Remove(marks[0]))
	}
	g.wantNoReturnFrom(inFolder)
}

// leaveUnreached returns a stopped group that has moved all its backups while the old ones were out of reach.
func leaveUnreached(t *testing.T) group {
	g := found(t, inFolder)
	g.Await("health", g.healthy)
	g.Kill(g.All...)
	plugIn := g.unplug(g.All...)
	g.set(`backup = "other"`, g.All...)
	g.Start(present, g.All...)
	g.AwaitReady(g.All...)
	g.Pause(present)
	g.awaitHealth("under an old name", 7)
	g.Kill(g.All...)
	plugIn()
	return g
}
