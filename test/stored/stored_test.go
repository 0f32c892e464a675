// Package stored checks that this release opens what earlier ones left on disk.
//
// Each archive in testdata is a whole 2-of-3 cluster, with throwaway keys, as one release wrote it.
// Never write a published release's archive again: if this test fails, so would an upgrade.
// Each release adds its own:
//
//	go test ./test/stored -run TestWriteArchive -release v0.2.0
package stored

import (
	"archive/zip"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
	"quorate/internal/lab/local"
	"quorate/internal/lab/testbin"
	"quorate/internal/ops/fleet"
)

// Besides the cluster, an archive holds what it answered last, and an operator's files.
const (
	answersFile = "answers.json"
	lockedKeys  = "operator/signer.key"
	cardFile    = "operator/operator.card"
	passphrase  = "passphrase"
)

const (
	signers = 3 // all are needed, so none can make up for a folder that another failed to read
	never   = 1000 * time.Hour
)

// answers is what a cluster says of its state.
type answers struct {
	Requests []client.Result
	Balance  int64
	Rules    client.Rules
}

var binary string

func TestMain(m *testing.M) { testbin.Main(m, &binary) }

func TestArchivesOfAllReleasesOpen(t *testing.T) {
	archives, err := filepath.Glob("testdata/*.zip")
	if err != nil || len(archives) == 0 {
		t.Fatalf("no archives: %v", err)
	}
	for _, path := range archives {
		t.Run(filepath.Base(path), func(t *testing.T) {
			dir, then := unpack(t, path)
			checkOperatorFiles(t, dir)
			checkNothingChanged(t, dir, then)
			checkPaymentsFinish(t, dir, then)
		})
	}
}

func unpack(t *testing.T, path string) (dir string, then answers) {
	archive, err := zip.OpenReader(path)
	must(t, err)
	dir = t.TempDir()
	must(t, os.CopyFS(dir, archive))
	must(t, archive.Close())
	text, err := os.ReadFile(filepath.Join(dir, answersFile))
	must(t, err)
	must(t, json.Unmarshal(text, &then))
	return dir, then
}

func checkOperatorFiles(t *testing.T, dir string) {
	secrets, err := keys.Load(filepath.Join(dir, lockedKeys), &keys.Lock{File: filepath.Join(dir, passphrase)})
	must(t, err)
	card, err := charter.LoadCard(filepath.Join(dir, cardFile))
	must(t, err)
	if want := secrets.Member("operator"); !reflect.DeepEqual(card.Member, &want) {
		t.Errorf("the card holds %v, and the keys give %v", card.Member, want)
	}
}

// checkNothingChanged runs the cluster with a ledger that confirms nothing.
func checkNothingChanged(t *testing.T, dir string, then answers) {
	g := start(t, dir, local.Options{LedgerDelay: never})
	defer g.stop()
	for signer := range signers {
		if now := g.ask(signer); !reflect.DeepEqual(now, then) {
			t.Errorf("signer %d answers\n%+v\nand the release answered\n%+v", signer, now, then)
		}
	}
	if damaged, _ := filepath.Glob(filepath.Join(dir, "hosts/*/data/*/damaged")); len(damaged) > 0 {
		t.Errorf("set aside: %v", damaged)
	}
}

// checkPaymentsFinish adds to the stored approval, and sends every request again.
func checkPaymentsFinish(t *testing.T, dir string, then answers) {
	g := start(t, dir, local.Options{})
	defer g.stop()
	g.approve(charter.Change{Action: charter.Resume, Version: then.Rules.Version}, 1, 2)
	for _, was := range then.Requests {
		now, err := g.client.Withdraw(g.ctx, client.Withdrawal{ID: was.ID, Address: was.Address, Amount: was.Amount}, client.Confirmed)
		if was.Status == client.Refused {
			if now.Status != client.Refused {
				t.Errorf("%s was refused, and is now %+v", was.ID, now)
			}
			continue
		}
		if err != nil || was.TxID != "" && now.TxID != was.TxID {
			t.Errorf("%s had the txid %q, and is now %+v: %v", was.ID, was.TxID, now, err)
		}
	}
	run(t, "audit", "--dir", dir)
}

func run(t *testing.T, args ...string) {
	if out, err := exec.CommandContext(t.Context(), binary, args...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", args, err, out)
	}
}

// group is a running cluster, and its requester's client.
type group struct {
	*local.Cluster
	t      *testing.T
	ctx    context.Context // only turns a hang into a failure
	dir    string
	client *client.Client
}

func start(t *testing.T, dir string, o local.Options) *group {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	o.Binary = binary
	cluster, err := local.Start(ctx, dir, o)
	must(t, err)
	t.Cleanup(func() { _ = cluster.Stop() }) // in case the test ends early
	c, err := client.Open(filepath.Join(dir, directory.FileName), "", cluster.Requester())
	must(t, err)
	return &group{cluster, t, ctx, dir, c}
}

func (g *group) stop() {
	g.client.Close()
	must(g.t, g.Stop())
}

func (g *group) ask(signer int) (a answers) {
	var err error
	a.Requests, err = g.client.StatusVia(g.ctx, signer, "confirmed", "refused", "submitted", "received")
	must(g.t, err)
	for i := range a.Requests {
		// Words for people may change.
		r := &a.Requests[i]
		if r.Waiting = ""; r.Error != nil {
			r.Error.Message = ""
		}
	}
	balance, err := g.client.Balance(g.ctx)
	must(g.t, err)
	a.Balance = balance.Balance
	a.Rules, err = g.client.Rules(g.ctx)
	must(g.t, err)
	return a
}

func (g *group) approve(change charter.Change, members ...int) {
	for _, member := range members {
		secrets, err := keys.Load(fleet.KeyFile(g.dir, g.Signer(member).Name(), g.Directory().Treasuries[0].Name), keys.Plain())
		must(g.t, err)
		approval, err := g.client.Charter().Approve(secrets.Identity, change, time.Now().AddDate(100, 0, 0))
		must(g.t, err)
		must(g.t, g.client.Approve(g.ctx, approval))
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
