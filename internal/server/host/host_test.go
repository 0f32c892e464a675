package host_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"quorate/internal/lab/local"
	"quorate/internal/ops/fleet"
	"quorate/internal/server/host"
	"quorate/internal/server/logsink"
)

// These tests run signer 0 inside the test, where the race detector sees it.

// takeOver ends the process of signer 0, and returns its configuration file. It ends another too,
// so that nothing is paid without signer 0.
func (c *cluster) takeOver() string {
	must(c.t, errors.Join(c.Signer(0).Kill(), c.Signer(3).Kill()))
	return fleet.ConfigFile(c.dir, c.Signer(0).Name())
}

func (c *cluster) run(configFile string) (stop func() error) {
	ctx, cancel := context.WithCancel(c.ctx)
	ended := make(chan error, 1)
	go func() { ended <- host.Run(ctx, configFile, "", logsink.New(os.Stderr)) }()
	c.eventually("it serves", func() bool { return len(ended) > 0 || c.get(c.Signer(0).AdminURL()+"/healthz") == http.StatusOK })
	return func() error { cancel(); return <-ended }
}

func (c *cluster) serves(treasury string) bool {
	_, err := c.connect(treasury).Health(c.ctx, 0)
	return err == nil
}

func (c *cluster) reload(configFile, text string) {
	must(c.t, os.WriteFile(configFile, []byte(text), 0o644))
	must(c.t, syscall.Kill(os.Getpid(), syscall.SIGHUP))
}

func TestGroupsComeAndGoWhileTheOthersPay(t *testing.T) {
	c := start(t, local.Options{Binary: binary, Treasuries: 2, TLS: true})
	file := c.takeOver()
	text, err := os.ReadFile(file)
	must(t, err)
	both := string(text)
	stop := c.run(file)
	c.pay("t1", "before")

	c.reload(file, both[:strings.LastIndex(both, "[[group]]")])
	c.pay("t0", "during a reload")
	c.eventually("t1 has stopped", func() bool { return !c.serves("t1") })
	c.reload(file, both)
	c.pay("t1", "back again")
	c.reload(file, "not a configuration")
	c.pay("t0", "after a refused reload")
	c.pay("t1", "after a refused reload")

	must(t, stop())
	if c.serves("t0") {
		t.Error("the API outlived Run")
	}
}

func TestAGroupThatCannotStartStopsNoOther(t *testing.T) {
	c := start(t, local.Options{Binary: binary, Treasuries: 2})
	file := c.takeOver()
	spoil := func(treasury string) (mend func()) {
		folder, kept := filepath.Join(c.Signer(0).DataDir(), treasury), filepath.Join(c.dir, treasury+".kept")
		must(t, errors.Join(os.Rename(folder, kept), os.WriteFile(folder, nil, 0o600)))
		return func() { must(t, errors.Join(os.Remove(folder), os.Rename(kept, folder))) }
	}
	mendFirst, mendSecond := spoil("t0"), spoil("t1")
	if err := host.Run(c.ctx, file, "", logsink.New(os.Stderr)); err == nil || !strings.Contains(err.Error(), "no group is left") {
		t.Fatalf("with no sound folder: %v", err)
	}

	mendFirst()
	stop := c.run(file)
	c.pay("t0", "beside a failed group")
	if status := c.get(c.Signer(0).AdminURL() + "/readyz"); status != http.StatusServiceUnavailable {
		t.Errorf("/readyz answers %d", status)
	}
	mendSecond()
	must(t, syscall.Kill(os.Getpid(), syscall.SIGHUP))
	c.pay("t1", "repaired")
	must(t, stop())
}

func TestAPortInUseStopsTheStartAndFreesTheOthers(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	file := c.takeOver()
	signer := c.Directory().Treasuries[0].Signers[0]
	for key, address := range map[string]string{
		"api.listen": withoutScheme(signer.API), "admin.listen": withoutScheme(c.Signer(0).AdminURL()), "peer.listen": signer.Peer,
	} {
		taken, err := net.Listen("tcp", address)
		must(t, err)
		if err := host.Run(c.ctx, file, "", logsink.New(os.Stderr)); err == nil || !strings.HasPrefix(err.Error(), key) {
			t.Errorf("with %s in use: %v", key, err)
		}
		must(t, taken.Close())
	}
}

// Until Run takes the signal, SIGHUP ends the process, and systemd counts that as a clean exit.
func TestTheUnitOutlivesAnEarlyReload(t *testing.T) {
	unit, err := os.ReadFile("../../../packaging/quorate.service")
	if must(t, err); !strings.Contains(string(unit), "\nRestartForceExitStatus=SIGHUP\n") {
		t.Error("the unit doesn't restart a signer that SIGHUP has ended")
	}
}
