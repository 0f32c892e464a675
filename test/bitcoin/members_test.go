package bitcoin

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"quorate/client"
)

// replace has the next five members give a seat to a newcomer, who then follows the leaver's node on an empty folder.
func (w *world) replace(seat int, lost bool) {
	w.Helper()
	leaver, name := w.Operator(seat), fmt.Sprint("newcomer", seat)
	var voters []string
	for i := range 5 {
		voters = append(voters, w.File((seat+1+i)%7, "signer.key"))
	}
	if lost {
		w.must(w.Signers[seat].Kill())
	}
	card, err := w.Admit(w.ctx, w.chain, seat, name, lost)
	w.must(err)
	for _, key := range voters {
		w.run("members", "propose", "--replace", leaver, card, "--exposed", "--key", key)
	}
	w.must(w.AwaitSigning(w.ctx, seat))
}

func TestAllSevenOperatorsAreReplacedWhilePaymentsAndDepositsGoOn(t *testing.T) {
	w := start(t)
	for seat := range w.Signers {
		name, leaver := fmt.Sprint("across-", seat), w.Signers[seat]
		w.submit(name)
		_, err := w.chain.Pay(w.ctx, wire.NewTxOut(coin, w.Script(0, uint32(20+seat))))
		w.must(err)
		w.replace(seat, seat == 6)
		w.must(leaver.Kill())
		w.must(w.Signers[(seat+3)%7].Kill())
		w.must(w.Signers[(seat+3)%7].Restart())
		w.mine(depth)
		w.must(w.miner.CheckPaidOnce(w.ctx, w.reach(name, client.Confirmed)))
		w.must(w.AwaitSigning(w.ctx, 0, 1, 2, 3, 4, 5, 6))
	}
	w.must(w.Signers[0].Kill()) // so all five holders that are left must sign, and each has its key from a leaver
	w.pay("after")
	for seat := range w.Signers {
		w.must(w.miner.CheckPaidOnce(w.ctx, w.reach(fmt.Sprint("across-", seat), client.Confirmed)))
	}
	require.Equal(t, 17, strings.Count(w.as(1, "deposits", "--json"), `"txid"`), "each deposit is credited once")
	w.as(1, "audit")
	marks, err := filepath.Glob(w.File(1, "signer.key.HOLDER-*"))
	w.must(err)
	require.Len(t, marks, 1, "a newcomer's key is marked as used, like a founder's")
}
