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
	"quorate/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

var present = rig.Present

type group struct{ *rig.Group }

// found returns a running group that has been restarted with some settings.
func found(t *testing.T, settings string) group {
	t.Parallel()
	g := group{rig.Found(t, present)}
	g.switchOn(settings, g.All...)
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

// switchOn names a new place for some signers' backups, and restarts them.
func (g group) switchOn(settings string, members ...int) {
	g.set(settings, members...)
	if settings != "" {
		g.makeFolders(members...)
	}
	g.Replace(present, members...)
}

func (g group) makeFolders(members ...int) {
	for _, member := range members {
		g.Must(g.backup("init", member))
	}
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

var pointLine = regexp.MustCompile(`(?m)^point +(\S+)$`)

func (g group) moved(member int, args ...string) (string, error) {
	return g.Run(present, append([]string{"moved", "--config", g.path(member, "signer.toml")}, args...)...)
}

// agreeOnPoint waits until some restored signers show one point. It returns its name, and what the operators read.
func (g group) agreeOnPoint(members ...int) (point, shown string) {
	g.T.Helper()
	g.Await("one point", func() bool {
		points := map[string]bool{}
		for _, member := range members {
			shown, _ = g.moved(member)
			found := pointLine.FindStringSubmatch(shown)
			if found == nil || strings.Contains(shown, "further on") {
				return false
			}
			point, points[found[1]] = found[1], true
		}
		return len(points) == 1
	})
	return point, shown
}

// namePoint has five operators name the point that their signers show, and checks that the group starts paused.
func (g group) namePoint(five ...int) {
	g.T.Helper()
	point, _ := g.agreeOnPoint(five...)
	for _, member := range five {
		if slices.ContainsFunc(five, g.Ready) {
			g.T.Fatalf("the group has gone on before the word of operator %d", member)
		}
		out, err := g.moved(member, "--to", point, "--timeout", "1m")
		if g.Must(err); strings.Contains(out, "has started") && !strings.Contains(strings.ToLower(out), "paused") {
			g.T.Errorf("the group has started without a pause: %s", out)
		}
	}
	g.AwaitReady(five...)
	g.NoteRestore(present)
}

// comeBack follows the runbook for a lost group that was not paused.
func (g group) comeBack(members ...int) {
	g.T.Helper()
	g.restore(members...)
	g.namePoint(members[:5]...)
	g.Resume(present, members[:5]...)
	g.NoteRestore(present)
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
	load.Kill()
	g.comeBack(g.All...)
	load = g.StartLoad(present)
	load.AwaitPayments()

	g.Await("health", g.healthy)
	g.Withdraw(present, "refused-last", 2000e8, client.Refused)
	g.Pause(present)
	g.wipe(g.All...)
	load.Kill()
	g.restore(2, 3, 4, 5, 6)
	g.namePoint(2, 3, 4, 5, 6)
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
	g.namePoint(2, 3, 4, 5, 6)
	g.AwaitReady(g.All...)
	g.Finish()
	g.Await("health", g.healthy)
}

const lapsed = "went on without the backup"

// restoreFiveInVain restores the first five signers, of which the first few have lapsed.
func (g group) restoreFiveInVain(few int) {
	g.restore(rig.Five...)
	g.awaitHealth(lapsed, few)
	g.wantVetoes(rig.Five, few)
}

// wantVetoes has some operators name the point. The first few must be refused, and told to salvage.
func (g group) wantVetoes(members []int, few int) {
	g.T.Helper()
	point, _ := g.agreeOnPoint(members[few:]...)
	for i, member := range members {
		_, err := g.moved(member, "--to", point)
		if refused := err != nil && strings.Contains(err.Error(), "word doesn't count") && strings.Contains(err.Error(), "salvage"); refused != (i < few) {
			g.T.Errorf("the word of operator %d gives %v", member, err)
		}
	}
	if g.awaitHealth("are copies", len(members)); slices.ContainsFunc(members, g.Ready) {
		g.T.Errorf("a signer is ready among %d old backups", few)
	}
}

func TestThreeLapsedBackupsVetoARestore(t *testing.T) {
	g := found(t, inFolder)
	g.Await("health", g.healthy)
	plugIn := g.unplug(0, 1, 2)
	g.Withdraw(present, "refused-unbacked", 2000e8, client.Refused)
	g.awaitHealth("it goes on without a backup", 3)
	g.wipe(g.All...)
	plugIn()
	g.restore(g.All...)
	g.awaitHealth(lapsed, 3)
	g.wantVetoes(g.All, 3)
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
	g.comeBack(g.All...)
	g.Finish()
}

func TestAGroupThatGetsItsBackupsWithAnUpgradeComesBack(t *testing.T) {
	t.Parallel()
	g := group{rig.Unpack(t, "../stored/testdata/v0.4.0.zip.zst")}
	g.StartLedger(present, rig.Delay)
	g.switchOn(inFolder, g.All...)
	g.AwaitReady(g.All...)
	g.awaitHealth("unbacked", 0)
	g.wipe(g.All...)
	g.restore(g.All...)
	g.namePoint(rig.Five...)
	g.AwaitReady(g.All...)
	g.Finish()
}

func TestBackupsOf060BringTheirGroupBackPaused(t *testing.T) {
	t.Parallel()
	g := group{rig.Found(t, rig.V060)}
	g.set(inFolder, g.All...)
	g.Replace(rig.V060, g.All...)
	g.AwaitReady(g.All...)
	g.MakeHistory(rig.V060)
	g.Await("health", g.healthy)
	g.wipe(g.All...)
	g.ReplaceLedger(present)
	g.comeBack(g.All...)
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

// The operators see that the old backups end before the last request. The new ones bring the group back.
func TestBackupsThatWereLeftBehindDoNotPassForCurrent(t *testing.T) {
	g := found(t, inFolder)
	g.Withdraw(present, "earlier", 50_000, client.Confirmed)
	g.Await("health", g.healthy)
	g.Kill(g.All...)
	plugIn := g.unplug(g.All...)
	g.switchOn(elsewhere, g.All...)
	g.Withdraw(present, "later", 2000e8, client.Refused)
	g.Pause(present)
	g.Kill(g.All...)
	plugIn()
	g.wantNoReturnFrom(inFolder)
	if _, shown := g.agreeOnPoint(g.All...); !strings.Contains(shown, "id earlier ") {
		t.Errorf("the old backups show %s", shown)
	}

	g.wipe(g.All...)
	g.set(elsewhere, g.All...)
	g.restore(g.All...)
	if _, shown := g.agreeOnPoint(g.All...); !strings.Contains(shown, "id later ") {
		t.Errorf("the new backups show %s", shown)
	}
	g.namePoint(rig.Five...)
	g.AwaitReady(g.All...)
	g.Finish()
}

const elsewhere = `backup = "other"`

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
	g.Start(present, g.All...)
	g.Withdraw(present, "refused", 2000e8, client.Refused)
	g.Await("health", g.healthy)
	g.wantNoReturnFrom(`backup = "copy"`)

	// One backup that went on has later blocks of the other six.
	g.wipe(6)
	g.set(inFolder, 6)
	g.restore(6)
	g.awaitHealth("has signed later blocks", 6)
	g.wantVetoes(g.All, 6)
}
