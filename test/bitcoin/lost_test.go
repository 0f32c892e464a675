package bitcoin

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/lab/regtest"
	"quorate/test/rig"
)

// Release 0.7.0 pays a withdrawal to a closed wallet, and keeps only the sum of such payments.
func TestTheAuditFindsWhat070LostInAClosedWallet(t *testing.T) {
	t.Parallel()
	installed := filepath.Join(t.TempDir(), "quorate")
	require.NoError(t, os.Symlink(rig.V070.Program(t), installed))
	w := startWith(t, regtest.QuickRelay, regtest.Options{Name: "main", Program: installed, PlanVersion: 7})
	first := w.Charter.Wallet()
	second := w.rotate(first, 0, 1, 2, 3, 4, 5, 6)
	w.deposit(wire.NewTxOut(2*coin, coinIn(second, 0, 1).PkScript))
	w.awaitDeposits(11)
	w.vote("wallet", "close", "0", "--write-off", fmt.Sprint(10*coin))
	w.awaitMembers("The last change closed wallet 0")
	w.must(w.AwaitSigning(w.ctx, 0, 1, 2, 3, 4, 5, 6))

	own := []client.Withdrawal{{ID: "own", Amount: coin, Address: bitcoin.FormatAddress(bitcoin.Regtest, coinIn(first, 0, 40).PkScript)}}
	paid, err := w.Withdraw(w.ctx, own, client.Submitted)
	w.must(errors.Join(err, w.miner.AwaitMempool(w.ctx, paid)))
	w.deposit(coinIn(first, 0, 41))
	w.awaitMembers(fmt.Sprint(2*coin, " satoshis in 2 coins were paid to closed wallets"))
	require.Contains(t, w.as(0, "audit"), "The audit passed.")

	w.must(errors.Join(os.Remove(installed), os.Symlink(rig.Present.Program(t), installed)))
	findsBoth := func() {
		out, err := w.Run(w.ctx, "audit", "--node", w.File(0, "signer.toml"))
		require.ErrorContains(t, err, "the audit failed: map[own_uncredited:1]")
		require.Contains(t, out, fmt.Sprint(10*coin, " written off, and ", 2*coin, " not credited"))
		require.Contains(t, out, fmt.Sprintf("in %s:%d, from itself to %s, at address 40 ", paid[0].TxID, paid[0].Vout, own[0].Address))
		require.Regexp(t, `from outside to \w+, at address 41 `, out)
	}
	findsBoth() // while the signers still run 0.7.0
	for signer := range w.Signers {
		w.must(errors.Join(w.Signers[signer].Kill(), w.Signers[signer].Restart()))
	}
	w.must(w.AwaitSigning(w.ctx, 0, 1, 2, 3, 4, 5, 6))
	findsBoth()

	for _, block := range w.blocks() {
		for _, tx := range block.Transactions {
			if tx.TxHash().String() == paid[0].TxID {
				w.outsider().take(tx, 0, 40)
			}
		}
	}
	w.mine(depth)
	require.Contains(t, w.as(0, "audit"), "at address 40 of treasury 0 in wallet 0, and since spent")
}
