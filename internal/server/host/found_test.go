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
	"quorate/internal/chain/node"
	"quorate/internal/identity/directory"
	"quorate/internal/lab/local"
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
	expectADamagedLedgerRefused(t, "state", "LEDGER", "SUPERBLOCK.1", "SUPERBLOCK.2", "FORMAT")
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
