package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"quorate/client"
	"quorate/internal/base/room"
	"quorate/test/rig"
)

func (g group) archived(member int) int {
	objects, _ := filepath.Glob(g.path(member, "backup/*/*/archive/[0-9a-f]*"))
	return len(objects)
}

// age has so many requests refused that a checkpoint follows, and the earlier ones are old.
func (g group) age() {
	c := g.Client()
	var sending sync.WaitGroup
	for n := range 14_000 {
		id := fmt.Sprint("refused-", n)
		g.Sent(id, 2000e8)
		sending.Go(func() {
			r, _ := c.Withdraw(g.Ctx, client.Withdrawal{ID: id, Address: rig.Payee(id), Amount: 2000e8}, client.Confirmed)
			g.Said(r)
		})
	}
	sending.Wait()
}

// dropBackup has a signer take its old records back, which it must not do before its disk has room.
func (g group) dropBackup(member int) {
	file := g.path(member, "signer.toml")
	g.set("", member)
	plain := g.Read(file)
	g.configure(fmt.Sprint("min_free_mib = ", room.MaxMinFreeMiB), member)
	g.awaitHealth("give it a backup, or more room", 1)
	g.Withdraw(present, "cramped", 50_000, client.Confirmed)
	g.awaitHealth("give it a backup, or more room", 1)
	g.Must(os.WriteFile(file, []byte(plain), 0o600))
	g.Replace(present, member)
	g.Await("health", g.healthy)
}

// foundWithOldRecords returns a group whose first payment lies only in its backups.
func foundWithOldRecords(t *testing.T) group {
	t.Parallel()
	g := group{rig.FoundWithHorizon(t, 100)}
	for range 20 {
		g.Deposit(present, 10e8)
	}
	g.Withdraw(present, "first", 50_000, client.Confirmed)
	load := g.StartLoad(present)
	for range 7 { // until the first payment's page of flights is done with
		load.AwaitPayments()
	}
	load.Finish()
	g.age()
	g.Withdraw(present, "last", 50_000, client.Confirmed) // or health says that funds are lacking
	g.switchOn(inFolder, g.All...)
	g.Await("health", g.healthy)
	return g
}

func TestOldRecordsOutliveEveryDisk(t *testing.T) {
	g := foundWithOldRecords(t)
	g.wipe(g.All...)
	g.Must(os.RemoveAll(g.path(0, "backup")))
	g.comeBack(1, 2, 3, 4, 5, 6)
	g.makeFolders(0)
	g.Start(present, 0)
	g.AwaitReady(g.All...)
	g.Await("health", g.healthy)
	for _, member := range g.All {
		if g.Must(g.backup("verify", member)); g.archived(member) == 0 {
			t.Fatalf("signer %d has archived nothing", member)
		}
	}
	g.Do(present, "receipt", g.Write(g.Do(present, "status", "first", "--receipt")))
	g.dropBackup(3)
	g.Finish()
	g.WantNothingSetAside(g.All...)

	g.Kill(g.All...)
	salvage := func(member int) error {
		_, err := g.Run(present, "succession", "salvage", "--screened", "no", "--config", g.path(member, "signer.toml"),
			"--requests", g.Charter().Policy.Requesters[0].Name+"="+g.Write("id,address,amount\n"), g.path(member, "handover"))
		return err
	}
	g.Must(salvage(1))
	g.unplug(2)
	if err := salvage(2); err == nil || !strings.Contains(err.Error(), "needs the signer's backup") {
		t.Errorf("a salvage without the archive gives %v", err)
	}
}
