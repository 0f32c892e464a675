package backup

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/base/room"
	"quorate/internal/lab/local"
	"quorate/test/rig"
)

var approveLine = regexp.MustCompile(`quorate (members approve .*)`)

// voteFor has five operators give a seat to the holder of a card, as the manual says.
func (g group) voteFor(seat int, card string, voters []int, more ...string) {
	g.T.Helper()
	propose := append([]string{"members", "propose", "--replace", g.Name(seat), card, "--key", g.Key(voters[0])}, more...)
	out, err := g.Run(present, propose...)
	if err != nil && strings.Contains(err.Error(), "with --exposed") {
		out, err = g.Run(present, append(propose, "--exposed")...)
	}
	g.Must(err)
	approve := strings.Fields(approveLine.FindStringSubmatch(out)[1])
	g.Vote(present, voters[1:4], approve...)
	require.Contains(g.T, g.Do(present, append(approve, "--key", g.Key(voters[4]))...), "In force")
}

// replace starts a newcomer, has the group vote for it, and waits until it is ready. It returns the leaver's new number.
func (g group) replace(seat int, lost bool, voters []int, more ...string) (leaver int) {
	g.T.Helper()
	newcomer, card := g.Admit(seat, lost)
	g.makeFolders(newcomer)
	g.Start(present, newcomer)
	g.awaitLog(newcomer, "has no seat yet")
	g.voteFor(seat, card, voters, more...)
	g.Swap(seat, newcomer)
	g.AwaitReady(seat)
	return newcomer
}

// awaitWork returns once a seat's signer has had a request ordered. One that is ready may still hold its first block back for its
// backup, and until then the group rightly refuses a change that needs it.
func (g group) awaitWork(seat int) {
	g.T.Helper()
	id, c := "through-"+g.Name(seat), g.Client()
	defer c.Close()
	g.Sent(id, 50_000)
	c.Refresh(g.Ctx)
	g.Await("a request that "+g.Name(seat)+" has had ordered", func() bool {
		answers := make(chan error, 8)
		c.SendVia(g.Ctx, seat, client.Withdrawal{ID: id, Address: rig.Payee(id), Amount: 50_000}, func(_ client.Result, err error) { answers <- err })
		return <-answers == nil
	})
}

func (g group) awaitLog(member int, words string) {
	g.T.Helper()
	g.Await(g.Name(member)+" that says "+words, func() bool {
		log, _ := os.ReadFile(g.path(member, "log"))
		return strings.Contains(string(log), words) && strings.Contains(string(log), "msg=serving")
	})
}

func without(members []int, some ...int) []int {
	return slices.DeleteFunc(slices.Clone(members), func(m int) bool { return slices.Contains(some, m) })
}

// Nobody's directory is edited, and no signer is given a chain but the newcomers.
func TestAllSevenOperatorsAreReplacedUnderLoadAndKills(t *testing.T) {
	g := found(t, inFolder)
	g.Detach(g.All...)
	g.MakeHistory(present)
	load := g.StartLoad(present)
	for _, seat := range g.All {
		voters, victim := without(g.All, (seat+1)%7)[seat%2:], (seat+2+seat%3)%7 // the leaver votes too, and in turn last
		leaver := g.replace(seat, false, voters)
		g.Replace(present, victim, seat) // while the newcomer has yet to settle, or has just
		g.awaitLog(leaver, "is retired")
		load.AwaitPayments()
		g.AwaitReady(g.All...)
		g.Kill(leaver)
	}
	load.Finish()
	require.Contains(t, g.Do(present, "members", "show", "--key", g.Key(0)), "Former operators have had 7 of the wallet's keys")
	g.Await("health", g.healthy)

	t.Log("every disk is lost, and the restored signers have only the charter, their keys and their backups")
	g.wipe(g.All...)
	chain := g.Read(g.ErasFile())
	g.Must(os.Remove(g.ErasFile()))
	g.Detach(g.All...)
	g.Must(os.WriteFile(g.ErasFile(), []byte(chain), 0o600))
	g.comeBack(g.All...)
	g.AwaitReady(g.All...)
	g.RenewReceipts()
	g.Finish()
	g.WantNothingSetAside(g.All...)
}

func TestASignerThatMissedSixChangesComesBackByWayOfALeaver(t *testing.T) {
	g := found(t, inFolder)
	g.Detach(g.All...)
	load := g.StartLoad(present)
	load.AwaitPayments()
	g.Kill(6)
	for _, seat := range g.All[:6] {
		if leaver := g.replace(seat, false, without(g.All, seat, 6)); seat > 0 {
			g.Kill(leaver) // the first must find the later links by itself
		}
		g.awaitWork(seat)
	}
	g.Start(present, 6)
	g.AwaitReady(6)
	g.Kill(0, 1)
	load.AwaitPayments()
	load.Finish()
	g.Start(present, 0, 1)
	g.Finish()
	g.WantNothingSetAside(g.All...)
}

func TestALostLeaversSeatOrdersAndSignsNoPayment(t *testing.T) {
	g := found(t, inFolder)
	load := g.StartLoad(present)
	g.Kill(6)
	newcomer, card := g.Admit(6, true)
	g.makeFolders(newcomer)
	refused := func(words string) {
		t.Helper()
		_, err := g.Run(present, "members", "propose", "--replace", g.Name(6), card, "--key", g.Key(0))
		require.ErrorContains(t, err, words)
	}
	refused("doesn't answer for this group")
	g.Start(present, newcomer)
	g.awaitLog(newcomer, "has no seat yet")
	g.Kill(5)
	load.AwaitPayments()
	g.voteFor(6, card, g.All[:5])
	g.Swap(6, newcomer)
	g.AwaitReady(6)
	load.AwaitPayments() // by the five holders that are up

	_, card = g.Admit(4, false)
	_, err := g.Run(present, "members", "propose", "--replace", g.Name(4), card, "--key", g.Key(0), "--absent")
	require.ErrorContains(t, err, "would stop payments")

	g.Start(present, 5)
	g.Await("health", g.healthy)
	require.Contains(t, g.Health(present), "no key of the wallet")
	load.Finish()
	g.Finish()
}

func TestTheVoteWaitsForANewcomerThatCannotReadItsLedger(t *testing.T) {
	g := found(t, inFolder)
	newcomer, card := g.Admit(6, false)
	g.makeFolders(newcomer)
	port, claim, err := local.ClaimPort()
	g.Must(err)
	t.Cleanup(func() { _ = claim.Close() })
	directory := g.path(newcomer, "directory.toml")
	sound := g.Read(directory)
	wrong := regexp.MustCompile(`(?m)^ledger = .*`).ReplaceAllString(sound, fmt.Sprintf("ledger = '127.0.0.1:%d'", port))
	g.Must(os.WriteFile(directory, []byte(wrong), 0o600))
	g.Start(present, newcomer)
	g.awaitLog(newcomer, "can't read its ledger")
	_, err = g.Run(present, "members", "propose", "--replace", g.Name(6), card, "--key", g.Key(0))
	require.ErrorContains(t, err, "the signer of signer7 can't read its ledger")
	_, err = g.Run(present, "pause", "--key", g.Key(newcomer))
	require.ErrorContains(t, err, "has no seat in the group")

	g.Must(os.WriteFile(directory, []byte(sound), 0o600))
	g.Replace(present, newcomer)
	g.Await("the newcomer's answer", func() bool {
		_, err := g.Run(present, "members", "propose", "--replace", g.Name(6), card, "--key", g.Key(0), "--dry-run")
		return err == nil
	})
	g.voteFor(6, card, g.All[:5])
	g.Swap(6, newcomer)
	g.AwaitReady(g.All...)
	for _, command := range []string{"pause", "balance"} {
		_, err = g.Run(present, command, "--key", g.Key(newcomer)) // now the leaver's
		require.ErrorContains(t, err, "has retired the identity")
	}
}

// Two full disks keep the era closing, since only four of the members that stay can begin the next.
func TestAChangeThatCannotFinishIsCalledOff(t *testing.T) {
	g := found(t, inFolder)
	roomy := []string{g.Read(g.path(4, "signer.toml")), g.Read(g.path(5, "signer.toml"))}
	g.configure(fmt.Sprint(inFolder, "\nmin_free_mib = ", room.MaxMinFreeMiB), 4, 5)
	g.AwaitReady(g.All...)
	load := g.StartLoad(present)
	newcomer, card := g.Admit(6, false)
	g.makeFolders(newcomer)
	g.Start(present, newcomer)
	g.awaitLog(newcomer, "has no seat yet")
	g.Vote(present, g.All[:5], "members", "propose", "--replace", g.Name(6), card, "--timeout", "5s")
	require.Regexp(t, "closing.*\n  give the seat of signer6 to signer7", g.Do(present, "members", "show", "--key", g.Key(0)))
	load.AwaitPayments()

	g.Vote(present, g.All[:4], "members", "cancel")
	require.Contains(t, g.Do(present, "members", "cancel", "--key", g.Key(6)), "no longer closing")
	for i, config := range roomy {
		g.Must(os.WriteFile(g.path(4+i, "signer.toml"), []byte(config), 0o600))
		g.Replace(present, 4+i)
	}
	g.Await("health", g.healthy)
	require.Contains(t, g.Do(present, "members", "show", "--key", g.Key(0)), "signer6: era 0, ready")

	g.voteFor(6, card, g.All[1:6])
	g.Swap(6, newcomer)
	g.AwaitReady(g.All...)
	load.Finish()
	g.Finish()
	require.Contains(t, g.Do(present, "rules", "history", "--treasury", "t0.all", "--key", g.Key(6)), "call off the end of the era")
}

// The signer's old records lie only in the backup of its first identity.
func TestARotatedIdentityKeepsItsFolderAndStartsAWholeBackup(t *testing.T) {
	g := foundWithOldRecords(t)
	g.Await("old records in the backup", func() bool { return g.archived(0) > 0 })
	g.Deposit(present, 200e8) // each load has one large payment
	load, archived := g.StartLoad(present), g.archived(0)

	card, destroyOld := g.Rotate(0)
	g.voteFor(0, card, []int{1, 2, 3, 4, 0})
	destroyOld()
	load.AwaitPayments()
	g.Await("health", g.healthy)
	g.Await("old records in the new backup", func() bool { return g.archived(0) >= 2*archived && g.backup("verify", 0) == nil })
	require.NotContains(t, g.Log(0), "msg=joining")
	load.Finish()

	g.Must(os.RemoveAll(g.path(0, fmt.Sprintf("backup/%x/1", g.Charter().Fingerprint()))))
	g.wipe(g.All...)
	g.comeBack(0, 1, 2, 3, 4)
	g.restore(5, 6)
	g.AwaitReady(g.All...)
	g.Finish()
	g.WantNothingSetAside(g.All...)
}
