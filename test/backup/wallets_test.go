package backup

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// The second leaver is lost with its keys of two wallets, and the first has handed its one over.
func TestAGroupIsRestoredAfterSeveralChangesOfItsWallet(t *testing.T) {
	g := found(t, inFolder)
	g.Detach(g.All...)
	g.MakeHistory(present)
	load := g.StartLoad(present)
	g.Kill(g.replace(0, false, without(g.All, 0), "--wallet"))
	load.AwaitPayments()
	g.awaitWork(0)
	g.Kill(1)
	g.replace(1, true, without(g.All, 1), "--wallet", g.Rekey(0), g.Rekey(2))
	load.AwaitPayments()
	g.awaitWork(1)

	t.Log("a rotation keeps the keys that lie beside the old file")
	card, rotated := g.Rotate(2)
	g.voteFor(2, card, without(g.All, 2), "--wallet")
	g.AwaitReady(g.All...)
	rotated()
	load.AwaitPayments()
	load.Finish()
	shown := g.Do(present, "members", "show", "--key", g.Key(0))
	for _, want := range []string{
		"no key of wallets 0 to 1", "wallet 0, old: 6 members can sign; former operators have had 3 of its keys",
		"wallet 1, old: 6 members can sign; former operators have had 2 of its keys", "wallet 3, present: 7 members can sign",
	} {
		require.Contains(t, shown, want)
	}
	g.Await("health", g.healthy)

	t.Log("every disk is lost, and the restored signers have only the charter, their keys and their backups")
	g.wipe(g.All...)
	chain := g.Read(g.ErasFile())
	g.Must(os.Remove(g.ErasFile()))
	g.Detach(g.All...)
	g.Must(os.WriteFile(g.ErasFile(), []byte(chain), 0o600))
	g.comeBack(g.All...)
	g.AwaitReady(g.All...)
	g.RenewDoubtedReceipts()
	g.Finish()
	g.WantNothingSetAside(g.All...)
}
