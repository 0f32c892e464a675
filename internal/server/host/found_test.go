package host_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/base/tomlfile"
	"quorate/internal/chain/node"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/directory"
	"quorate/internal/lab/knownbug"
	"quorate/internal/lab/local"
	"quorate/internal/ops/fleet"
	"quorate/internal/server/config"
	"quorate/internal/server/host"
	"quorate/internal/server/logsink"
)

func (c *cluster) found(ctx context.Context, configFile, data string) error {
	loaded, err := config.Load(configFile, data)
	must(c.t, err)
	return host.Found(ctx, loaded, loaded.Seats[0], slog.New(slog.DiscardHandler))
}

func TestAGroupIsFoundedOnlyOnce(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	c.pay("t0", "history")
	file := c.takeOver()
	for data, want := range map[string]error{"": host.ErrFounded, t.TempDir(): host.ErrUnderWay} {
		if err := c.found(c.ctx, file, data); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}

	// Without an opening, the only thing that founding asks the ledger is whether it is too late.
	loaded, err := config.Load(file, t.TempDir())
	must(t, err)
	unopened := *loaded.Seats[0].Charter
	unopened.Opening.Position, unopened.Opening.Digest, loaded.Seats[0].Charter = 0, [32]byte{}, &unopened
	must(t, c.Ledger(0).Kill())
	verdict := make(chan error, 1)
	go func() { verdict <- host.Found(c.ctx, loaded, loaded.Seats[0], slog.New(slog.DiscardHandler)) }()
	time.Sleep(300 * time.Millisecond)
	must(t, c.Ledger(0).Restart())
	if err := <-verdict; !errors.Is(err, host.ErrUnderWay) {
		t.Errorf("with the ledger down at first: %v", err)
	}
}

func TestAFolderThatNeverHeldAHistoryCanBeFounded(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	for i := range 4 {
		must(t, c.Signer(i).Kill())
	}
	file := c.takeOver()
	loaded, err := config.Load(file, "")
	must(t, err)
	folder := loaded.Folder(loaded.Seats[0])
	must(t, os.RemoveAll(folder))
	stop := c.run(file)
	if err := c.found(c.ctx, file, ""); !errors.Is(err, store.ErrLocked) {
		t.Errorf("beside a running signer: %v", err)
	}
	must(t, stop())
	own := filepath.Join(folder, "signer.key")
	must(t, os.WriteFile(own, nil, 0o600))
	must(t, c.found(c.ctx, file, ""))
	if _, err := os.Stat(own); err != nil {
		t.Errorf("the operator's own file: %v", err)
	}

	must(t, store.SetAside(folder))
	must(t, c.run(file)())
	if err := c.found(c.ctx, file, ""); !errors.Is(err, host.ErrFounded) {
		t.Errorf("after a history was set aside: %v", err)
	}
}

func TestALedgersFolderIsNeitherFoundedNorStartedOn(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	file := c.takeOver()
	loaded, err := config.Load(file, t.TempDir())
	must(t, err)
	reopen := func() {
		n, err := node.Open(node.Config{Dir: loaded.Folder(loaded.Seats[0])})
		must(t, err)
		must(t, n.Close())
	}
	reopen()
	ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
	defer cancel()
	for what, err := range map[string]error{"founding": c.found(ctx, file, loaded.Data), "a start": host.Run(ctx, file, loaded.Data, logsink.New(os.Stderr))} {
		if err == nil || !strings.Contains(err.Error(), "a ledger node's folder") || errors.Is(err, host.ErrFounded) {
			t.Errorf("%s: %v", what, err)
		}
	}
	reopen()
}

// A signer's repair takes losses, since its peers make up for them.
func TestASignerDoesNotRepairALedgersDamagedFolder(t *testing.T) {
	expectADamagedLedgerRefused(t, "state")
}

func TestASignerDoesNotRepairAnEarlierReleasesDamagedLedger(t *testing.T) {
	knownbug.Expect(t, "the signer has written to it")
	expectADamagedLedgerRefused(t, "state", ledger.MarkerFile)
}

func expectADamagedLedgerRefused(t *testing.T, lost ...string) {
	c := start(t, local.Options{Binary: binary})
	file := c.takeOver()
	loaded, err := config.Load(file, t.TempDir())
	must(t, err)
	folder := loaded.Folder(loaded.Seats[0])
	n, err := node.Open(node.Config{Dir: folder})
	must(t, err)
	must(t, n.Close())
	state := filepath.Join(store.DiskDir(folder), "state")
	for _, name := range lost {
		must(t, os.RemoveAll(filepath.Join(store.DiskDir(folder), name)))
	}
	ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
	defer cancel()
	errs := map[string]error{"founding": c.found(ctx, file, loaded.Data), "a start": host.Run(ctx, file, loaded.Data, logsink.New(os.Stderr))}
	if _, err := os.Stat(state); err == nil {
		t.Fatal("the signer has written to it")
	}
	for what, err := range errs {
		if err == nil || !strings.Contains(err.Error(), "a ledger node's folder") {
			t.Errorf("%s: %v", what, err)
		}
	}
}

func TestAFolderFollowsItsTreasurysName(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	c.pay("t0", "before")
	file, shared := c.takeOver(), filepath.Join(c.dir, directory.FileName)
	loaded, err := config.Load(file, "")
	must(t, err)
	edit := func(path, from, to string) string {
		text, err := os.ReadFile(path)
		must(t, err)
		edited := strings.Replace(string(text), "'"+from+"'", "'"+to+"'", 1)
		must(t, os.WriteFile(path, []byte(edited), 0o644))
		return edited
	}
	folders := func(want string) bool {
		names, err := filepath.Glob(filepath.Join(loaded.Data, "*"))
		must(t, err)
		return strings.ReplaceAll(strings.Join(names, " "), loaded.Data+"/", "") == want
	}
	must(t, os.CopyFS(filepath.Join(loaded.Data, "copy"), os.DirFS(filepath.Join(loaded.Data, "t0"))))
	text := edit(file, "t0", loaded.Seats[0].Charter.Address())
	stop := c.run(file)
	edit(shared, "t0", "hot")
	c.reload(file, text)
	c.eventually("the reload has a folder", func() bool { return folders("copy hot") || folders("copy hot t0") })
	c.pay("hot", "after a reload")
	must(t, stop())

	edit(shared, "hot", "warm")
	if err := c.found(c.ctx, file, ""); !errors.Is(err, host.ErrFounded) {
		t.Errorf("founding under the new name: %v", err)
	}
	stop = c.run(file)
	c.pay("warm", "after a restart")
	if must(t, stop()); !folders("copy warm") {
		t.Error("the group has not kept its one folder")
	}
}

func TestAGroupThatWaitsToBeFoundedHoldsUpNoOther(t *testing.T) {
	c := start(t, local.Options{Binary: binary, Treasuries: 2})
	file, shared := c.takeOver(), filepath.Join(c.dir, directory.FileName)
	loaded, err := config.Load(file, "")
	must(t, err)
	must(t, os.RemoveAll(loaded.Folder(loaded.Seats[0])))
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	d, err := directory.Load(shared)
	must(t, err)
	node := d.Treasuries[0].Ledger.Address
	d.Treasuries[0].Ledger.Address = silent.Addr().String()
	must(t, d.Save(shared))
	ctx, stop := context.WithCancel(c.ctx)
	ended := make(chan error, 1)
	go func() { ended <- host.RunFounding(ctx, file, "", logsink.New(os.Stderr)) }()
	c.pay("t1", "meanwhile")

	go func() {
		_ = http.Serve(silent, httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node}))
	}()
	c.pay("t0", "once its node answers")
	stop()
	must(t, errors.Join(<-ended, silent.Close()))
}

func TestAFolderThatAnEarlierStayLeftIsNotUsed(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	must(t, c.Signer(0).Kill())
	file := fleet.ConfigFile(c.dir, c.Signer(0).Name())
	loaded, err := config.Load(file, "")
	must(t, err)
	seat, moves := loaded.Seats[0], config.Moves{}
	moves.Add(seat.Charter.Address(), 1) // another member's, before the founding
	must(t, errors.Join(moves.Save(filepath.Join(c.dir, directory.FileName)), os.RemoveAll(loaded.Folder(seat))))
	must(t, c.found(c.ctx, file, ""))
	mark := filepath.Join(store.DiskDir(loaded.Folder(seat)), "mark")
	label := filepath.Join(loaded.Folder(seat), "GROUP")
	edit := func(from, to string) {
		text, err := os.ReadFile(label)
		must(t, errors.Join(err, os.WriteFile(label, []byte(strings.Replace(string(text), from, to, 1)), 0o600)))
	}
	for i, step := range []struct {
		moves    int
		from, to string // an edit of the label
		setAside bool
	}{
		{from: "version", to: "damage"},
		{moves: 1}, // the old host runs on
		{moves: 1, setAside: true},
		{moves: 1, from: "host = '", to: "host = 'another "}, // brought along
		{moves: 1, from: "host = '", to: "host = 'another "},
	} {
		must(t, os.WriteFile(mark, nil, 0o600))
		edit(step.from, step.to)
		for range step.moves {
			moves.Add(seat.Charter.Address(), 0)
		}
		must(t, moves.Save(filepath.Join(c.dir, directory.FileName)))
		stop := c.run(file)
		c.eventually("it is ready", func() bool { return c.get(c.Signer(0).AdminURL()+"/readyz") == http.StatusOK })
		must(t, stop())
		if _, err := os.Stat(mark); (err != nil) != step.setAside {
			t.Errorf("start %d: %v", i, err)
		}
	}

	// With so many in doubt, a wrong guess could leave the group with too few intact signers.
	for _, member := range []int{0, 0, 1, 2, 2} {
		moves.Add(seat.Charter.Address(), member)
	}
	must(t, moves.Save(filepath.Join(c.dir, directory.FileName)))
	if err := host.Run(c.ctx, file, "", logsink.New(os.Stderr)); err == nil || !strings.Contains(err.Error(), "set moves = [6, 2, 2, 0]") {
		t.Fatalf("with three of four in doubt: %v", err)
	}
	edit("[4, 1, 0, 0]", "[6, 2, 2, 0]")
	must(t, c.run(file)())
	_, err = os.Stat(mark)
	must(t, err)
}

func TestAGroupGoesOnAfterAllItsMovesWereCalledOff(t *testing.T) {
	knownbug.Expect(t, "moved 2 times since it used")
	c := start(t, local.Options{Binary: binary})
	file := c.takeOver()
	loaded, err := config.Load(file, "")
	must(t, err)
	moves, group := config.Moves{}, loaded.Seats[0].Charter
	for i := range 2 * group.Size() {
		moves.Add(group.Address(), i/2)
	}
	must(t, moves.Save(filepath.Join(c.dir, directory.FileName)))
	must(t, c.run(file)())
}

func TestARenamedTreasuryDoesNotStartEmptyBesideAFolderOfAnEarlierRelease(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	file, shared := c.takeOver(), filepath.Join(c.dir, directory.FileName)
	loaded, err := config.Load(file, "")
	must(t, err)
	d, err := directory.Load(shared)
	must(t, err)
	text, err := os.ReadFile(file)
	must(t, err)
	seat := loaded.Seats[0]
	d.Treasuries[0].Name = "renamed"
	byAddress := strings.ReplaceAll(string(text), "'"+seat.Name+"'", "'"+seat.Charter.Address()+"'")
	must(t, errors.Join(d.Save(shared), os.WriteFile(file, []byte(byAddress), 0o644), os.Remove(filepath.Join(loaded.Folder(seat), "GROUP"))))
	ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
	defer cancel()
	renamed := filepath.Join(loaded.Data, "renamed")
	for what, err := range map[string]error{"a start": host.Run(ctx, file, "", logsink.New(os.Stderr)), "founding": c.found(ctx, file, "")} {
		if err == nil || !strings.Contains(err.Error(), "rename it to "+renamed) {
			t.Fatalf("%s: %v", what, err)
		}
	}
	must(t, os.Rename(loaded.Folder(seat), renamed))
	stop := c.run(file)
	c.pay("renamed", "after")
	must(t, stop())
}

func TestAGroupDoesNotStartEmptyWhileAnotherHasTheNameOfItsUnlabelledFolder(t *testing.T) {
	c := start(t, local.Options{Binary: binary, Treasuries: 2})
	file := c.takeOver()
	loaded, err := config.Load(file, "")
	must(t, err)
	own, others := loaded.Folder(loaded.Seats[0]), loaded.Folder(loaded.Seats[1])
	must(t, errors.Join(os.Remove(filepath.Join(own, "GROUP")), os.RemoveAll(others), os.Rename(own, others)))
	ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
	defer cancel()
	if err := host.Run(ctx, file, "", logsink.New(os.Stderr)); err == nil || !strings.Contains(err.Error(), "rename it to "+own) {
		t.Fatalf("a start: %v", err)
	}
	// Beside an unlabelled folder that is its group's own, the other starts empty.
	must(t, os.Rename(others, own))
	stop := c.run(file)
	c.pay("t0", "after")
	c.pay("t1", "after")
	must(t, stop())
}

// Such a folder looks like one that a moved signer has left behind.
func TestAGroupDoesNotStartEmptyWhileAnUnservedTreasuryHasTheNameOfItsUnlabelledFolder(t *testing.T) {
	knownbug.Expect(t, "the group started empty")
	c := start(t, local.Options{Binary: binary, Treasuries: 2})
	file := c.takeOver()
	loaded, err := config.Load(file, "")
	must(t, err)
	var raw config.File
	_, err = tomlfile.Read(file, 1, &raw)
	must(t, err)
	raw.Groups = raw.Groups[:1]
	own, others := loaded.Folder(loaded.Seats[0]), loaded.Folder(loaded.Seats[1])
	must(t, errors.Join(tomlfile.Write(file, raw), os.Remove(filepath.Join(own, "GROUP")), os.RemoveAll(others), os.Rename(own, others)))
	must(t, c.run(file)())
	if _, err := os.Stat(own); err == nil {
		t.Error("the group started empty")
	}
}

func TestTwoTreasuriesCanSwapNames(t *testing.T) {
	c := start(t, local.Options{Binary: binary, Treasuries: 2})
	c.pay("t0", "before")
	file, shared := c.takeOver(), filepath.Join(c.dir, directory.FileName)
	d, err := directory.Load(shared)
	must(t, err)
	text, err := os.ReadFile(file)
	must(t, err)
	byAddress := strings.NewReplacer("'t0'", "'"+d.Treasuries[0].Charter.Address()+"'", "'t1'", "'"+d.Treasuries[1].Charter.Address()+"'")
	d.Treasuries[0].Name, d.Treasuries[1].Name = "t1", "t0"
	must(t, errors.Join(d.Save(shared), os.WriteFile(file, []byte(byAddress.Replace(string(text))), 0o644)))
	stop := c.run(file)
	c.pay("t0", "after")
	c.pay("t1", "after")
	must(t, stop())
}
