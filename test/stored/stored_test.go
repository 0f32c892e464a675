// Package stored checks that this release opens what earlier ones left on disk. Unlike test/upgrade, it
// needs none of the repository's history.
//
// Each archive in testdata is a whole group, with throwaway keys, as one release wrote it.
// Never write a published release's archive again: if this test fails, so would an upgrade.
// Each release adds its own:
//
//	go test ./test/stored -run TestWriteArchive -release v0.4.0
package stored

import (
	"encoding/json"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
	"quorate/test/rig"
)

// Besides the group, an archive holds an operator's files.
const (
	lockedKeys = "operator/signer.key"
	cardFile   = "operator/operator.card"
	passphrase = "passphrase"
)

// quiet is how many of the first releases archived a group at rest.
const quiet = 3

func TestMain(m *testing.M) { rig.Main(m) }

func eachArchive(t *testing.T, releases []*rig.Release, check func(*rig.Group)) {
	for _, r := range releases {
		t.Run(r.Name, func(t *testing.T) {
			t.Parallel()
			files, err := filepath.Glob(filepath.Join("testdata", r.Name+".zip*"))
			if err != nil || len(files) != 1 {
				t.Fatalf("the release has the archives %v: %v", files, err)
			}
			g := rig.Unpack(t, files[0])
			checkOperatorFiles(g)
			check(g)
			g.WantNothingSetAside(g.All...)
		})
	}
}

func checkOperatorFiles(g *rig.Group) {
	secrets, err := keys.Load(filepath.Join(g.Dir, lockedKeys), &keys.Lock{File: filepath.Join(g.Dir, passphrase)})
	g.Must(err)
	card, err := charter.LoadCard(filepath.Join(g.Dir, cardFile))
	g.Must(err)
	if want := secrets.Member("operator"); !reflect.DeepEqual(card.Member, &want) {
		g.T.Errorf("the card holds %v, and the keys give %v", card.Member, want)
	}
}

// Signers 5 and 6 are far behind, so the last five have only three that signed the payments in flight.
func TestAGroupThatWasKilledUnderLoadOpensWhole(t *testing.T) {
	t.Parallel()
	for name, first := range map[string][]int{"all seven": {0, 1, 2, 3, 4, 5, 6}, "the last five": {2, 3, 4, 5, 6}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachArchive(t, rig.Releases[quiet:], func(g *rig.Group) {
				g.StartLedger(rig.Present, 0)
				g.Start(rig.Present, first...)
				g.AwaitReady(first...)
				g.Finish()
			})
		})
	}
}

// answers is what a group at rest said last. It has a request in each lasting status, which is also the id.
// Payouts are paused, with one vote to resume them.
type answers struct {
	Requests []client.Result
	Balance  int64
	Rules    client.Rules
}

// These groups are 2-of-3. All are needed, so none can make up for a folder that another failed to read.
func TestAGroupAtRestAnswersAsItDid(t *testing.T) {
	t.Parallel()
	eachArchive(t, rig.Releases[:quiet], func(g *rig.Group) {
		var then answers
		g.Must(json.Unmarshal([]byte(g.Read(filepath.Join(g.Dir, "answers.json"))), &then))
		const never = 1000 * time.Hour
		g.StartLedger(rig.Present, never)
		g.Start(rig.Present, g.All...)
		g.AwaitReady(g.All...)
		checkNothingChanged(g, then)

		g.KillLedger()
		g.StartLedger(rig.Present, 0)
		g.Replace(rig.Present, g.All...)
		g.AwaitReady(g.All...)
		checkPaymentsFinish(g, then)
	})
}

func checkNothingChanged(g *rig.Group, then answers) {
	c := g.Client()
	for _, signer := range g.All {
		now, err := c.StatusVia(g.Ctx, signer, "confirmed", "refused", "submitted", "received")
		g.Must(err)
		for i := range now { // words for people may change, and those releases told no fee
			if now[i].Waiting, now[i].Fee = "", 0; now[i].Error != nil {
				now[i].Error.Message = ""
			}
		}
		if !reflect.DeepEqual(now, then.Requests) {
			g.T.Errorf("signer %d answers\n%+v\nand the release answered\n%+v", signer, now, then.Requests)
		}
	}
	if b, err := c.Balance(g.Ctx); err != nil || b.Balance != then.Balance {
		g.T.Errorf("the balance is %d, and was %d: %v", b.Balance, then.Balance, err)
	}
	g.WantRules(then.Rules)
}

// checkPaymentsFinish adds to the stored vote, and sends every request again.
func checkPaymentsFinish(g *rig.Group, then answers) {
	g.Resume(rig.Present, 1, 2)
	c := g.Client()
	for _, was := range then.Requests {
		now, err := c.Withdraw(g.Ctx, client.Withdrawal{ID: was.ID, Address: was.Address, Amount: was.Amount}, client.Confirmed)
		if was.Status == client.Refused {
			if now.Status != client.Refused {
				g.T.Errorf("%s was refused, and is now %+v", was.ID, now)
			}
		} else if err != nil || was.TxID != "" && now.TxID != was.TxID {
			g.T.Errorf("%s had the txid %q, and is now %+v: %v", was.ID, was.TxID, now, err)
		}
	}
	g.Do(rig.Present, "audit")
}
