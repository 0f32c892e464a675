package bitcoin

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
	"quorate/internal/lab/regtest"
)

// startFew has batches that need no chain. A payment that is planned just before the group hears of two blocks takes none.
func startFew(t *testing.T) *world {
	w := start(t)
	w.batch = 3
	return w
}

// rekey has some operators make keys for the wallet after the present one. It returns that, and their cards.
func (w *world) rekey(present *bitcoin.Wallet, seats ...int) (next *bitcoin.Wallet, cards []string) {
	w.Helper()
	public := make([]bitcoin.PublicKey, len(w.Signers))
	for seat := range public {
		public[seat] = present.Key(seat)
	}
	for _, seat := range seats {
		file := w.File(seat, fmt.Sprint(present.Number()+1, ".card"))
		w.run("members", "rekey", "--key", w.File(seat, "signer.key"), "--card", file)
		w.must(syscall.Kill(w.Signers[seat].PID(), syscall.SIGHUP))
		card, err := charter.LoadCard(file)
		w.must(err)
		public[seat], cards = card.Member.Wallet, append(cards, file)
	}
	next, err := present.Next(public)
	w.must(err)
	return next, cards
}

// begin votes for a wallet, once the signers have loaded its keys.
func (w *world) begin(cards []string) {
	w.Helper()
	propose := append([]string{"members", "propose", "--wallet"}, cards...)
	w.must(regtest.Await(w.ctx, func() error {
		_, err := w.Run(w.ctx, append(propose, "--key", w.File(0, "signer.key"))...)
		return err
	}))
	for operator := 1; operator < 5; operator++ {
		w.run(append(propose, "--key", w.File(operator, "signer.key"))...)
	}
	w.must(w.AwaitSigning(w.ctx, 0, 1, 2, 3, 4, 5, 6))
}

// rotate begins a wallet in which some operators have new keys.
func (w *world) rotate(present *bitcoin.Wallet, seats ...int) *bitcoin.Wallet {
	w.Helper()
	next, cards := w.rekey(present, seats...)
	w.begin(cards)
	return next
}

func coinIn(wallet *bitcoin.Wallet, treasury, index uint32) *wire.TxOut {
	return wire.NewTxOut(coin, wallet.Deriver().Script(bitcoin.Place{Treasury: treasury, Index: index}.In(wallet.Number())))
}

// awaitDeposits fails unless the group comes to list so many, and the chain has the same.
func (w *world) awaitDeposits(want int) {
	w.Helper()
	var listed int
	w.must(regtest.Await(w.ctx, func() error {
		if listed = strings.Count(w.as(1, "deposits", "--json"), `"txid"`); listed < want {
			return fmt.Errorf("the group has %d deposits, and not %d", listed, want)
		}
		return nil
	}))
	require.Equal(w, want, listed)
	require.Equal(w, want, strings.Count(w.run("ledger", "deposits", "--json", "--addresses", "1", "--node", w.File(0, "signer.toml")), `"txid"`))
}

func TestTwoRotationsLoseNoDepositThroughAReorganisationAndARebuiltIndex(t *testing.T) {
	w := startFew(t)
	w.as(3, "audit") // leaves an index that knows one wallet
	first := w.Charter.Wallet()
	second, cards := w.rekey(first, 0, 1, 2, 3, 4, 5, 6)
	w.deposit(coinIn(second, 0, 5), coinIn(second, 0, 0))
	across := w.submit("across")
	_, err := w.chain.Pay(w.ctx, coinIn(second, 0, bitcoin.ChildZero), coinIn(first, 0, 20))
	w.must(err)
	w.mine(depth - 1)
	w.awaitDeposits(10)

	w.begin(cards)
	w.awaitDeposits(12)
	w.submit("after")
	w.must(w.chain.Reorganise(w.ctx, depth-1))
	w.submit("across")
	w.pay("after")
	w.must(w.miner.CheckPaidOnce(w.ctx, append(across, w.reach("across", client.Confirmed)...)))
	w.awaitDeposits(14)

	third := w.rotate(second, 2, 5)
	w.deposit(coinIn(first, 0, 100), coinIn(second, 0, 100), coinIn(third, 0, 100))
	w.awaitDeposits(17)
	w.deposit(coinIn(first, 0, 150), coinIn(second, 0, 150), coinIn(third, 0, 150))
	policy := w.Charter.Policy
	policy.Addresses = 200
	w.enact(charter.Change{Action: charter.SetPolicy, Version: 2, Policy: &policy}) // each new wallet has raised the version
	w.awaitDeposits(20)

	w.wipe(4)
	indexes, err := filepath.Glob(w.File(5, "data/.bitcoin-*"))
	require.Len(t, indexes, 1, err)
	w.must(w.Signers[5].Kill())
	w.must(os.RemoveAll(indexes[0]))
	w.must(w.Signers[5].Restart())
	w.leaveFive()
	all := regtest.Withdrawals("all", 1)
	all[0].Amount = 19 * coin // which takes coins of every wallet
	results, err := w.Withdraw(w.ctx, all, client.Submitted)
	w.must(err)
	w.must(w.miner.AwaitMempool(w.ctx, results))
	w.mine(depth)
	results, err = w.Withdraw(w.ctx, all, client.Confirmed)
	w.must(err)
	w.must(w.miner.CheckPaidOnce(w.ctx, results))
	require.Contains(t, w.as(3, "audit"), "7 confirmed")
}

// Three signers lack their keys, so the vote can't take effect.
func TestACancelledWalletLeavesNoTraceInTheFeed(t *testing.T) {
	w := startFew(t)
	first, p := w.Charter.Wallet(), &charter.Replacement{NewWallet: true}
	for seat := range 3 {
		fresh, err := keys.NewSigner()
		w.must(err)
		card := w.Charter.Consent(w.Operator(seat), charter.Hints{}, w.Keys[seat].Identity, fresh.Wallet, w.Keys[seat].Wallet)
		p.Staying = append(p.Staying, charter.SeatCard{Seat: seat, Member: *card.Member, Consent: *card.Consent})
	}
	cancelled, err := w.Charter.Founding().After(p)
	w.must(err)
	w.enact(charter.Change{Action: charter.Amend, Treasury: charter.Group, Replaces: p})
	w.deposit(coinIn(cancelled.Wallet(), 0, 7))
	w.pay("meanwhile")
	for operator := range 5 {
		w.run("members", "cancel", "--key", w.File(operator, "signer.key"))
	}

	second := w.rotate(first, 6)
	w.deposit(coinIn(cancelled.Wallet(), 0, 8), coinIn(second, 0, 9))
	w.wipe(4)
	w.leaveFive()
	w.pay("after")
	w.awaitDeposits(11)
	w.as(3, "audit")
}

// rotateTwice leaves coins and payments in three wallets, and in two treasuries. It returns the wallets.
func (w *world) rotateTwice() (first, second, third *bitcoin.Wallet) {
	main := w.Group
	w.fundSecond()
	other := w.Group
	w.Group, first = main, w.Charter.Wallet()
	second = w.rotate(first, 0, 1, 2, 3, 4, 5, 6)
	w.deposit(coinIn(second, 0, 3), coinIn(second, 1, 3))
	w.pay("a")
	third = w.rotate(second, 1)
	w.deposit(coinIn(third, 0, 3), coinIn(third, 1, 0))
	w.Group = other
	w.pay("other")
	w.Group = main
	return first, second, third
}

// wantOnlyPredecessors fails unless a successor's two treasuries hold a sum, and take none of it for new money.
func (w *world) wantOnlyPredecessors(least int64) {
	w.Helper()
	w.must(regtest.Await(w.ctx, func() (err error) {
		var sum int64
		for treasury := range uint32(2) {
			page, err := w.Client.Treasury(treasury).Deposits(w.ctx, 0, 100)
			w.must(err)
			for _, d := range page.Deposits {
				require.EqualValues(w, "predecessor", d.Origin)
				sum += d.Amount
			}
		}
		if sum < least {
			err = fmt.Errorf("the successor has %d, and not %d", sum, least)
		}
		return err
	}))
}

func TestASalvageTakesEveryWallet(t *testing.T) {
	w := startFew(t)
	old := w.Group
	first, second, third := w.rotateTwice()
	w.kill()
	w.deposit(coinIn(first, 1, 77), coinIn(second, 1, 77), coinIn(third, 0, 77))
	salvage := w.salvagingUncounted("--requests", "all/exchange=sent.csv")

	w.must(os.Rename(filepath.Join(w.Dir, "charter.eras"), filepath.Join(w.Dir, "aside")))
	w.refuses("latest charter.eras", append(salvage, "--without-data", "--data", t.TempDir(), "--treasuries", "2", "--last-wallet", "0")...)
	require.Contains(t, w.run(salvage...), "6 confirmed", "the folder has the chain of eras")
	w.check()
	w.must(os.Rename(filepath.Join(w.Dir, "aside"), filepath.Join(w.Dir, "charter.eras")))

	successor := w.found(regtest.Options{Name: "successor", Nodes: w.Nodes, Handover: filepath.Join(w.Dir, "handover"), Requester: w.Requester})
	w.moveTo(successor, "--wallets", "2")
	w.must(os.Remove(filepath.Join(w.Dir, "move")))
	w.moveTo(successor)
	out := w.run("succession", "check", "--config", w.File(3, "signer.toml"), "--successor", filepath.Join(successor.Dir, "charter.toml"), "handover")
	require.Contains(t, out, "unspent   0 ")
	deposits, err := os.ReadFile(filepath.Join(w.Dir, "move.deposits.csv"))
	w.must(err)
	require.Equal(t, 2, strings.Count(string(deposits), fmt.Sprint("\n1,77,", coin, ",")))

	w.Group = successor
	w.wantOnlyPredecessors(17 * coin)
	w.must(w.List(old))
	w.vote("resume", "--treasury", "successor", "--checks", old.Dir)
	w.must(w.miner.CheckPaidOnce(w.ctx, w.reach("a", client.Confirmed)))
	w.pay("b")
}

func TestASuccessorTakesEveryWallet(t *testing.T) {
	w := startFew(t)
	w.rotateTwice()
	w.vote("succession", "close")
	file := filepath.Join(w.Dir, "handover")
	w.as(0, "succession", "export", file)
	successor := w.found(regtest.Options{Name: "successor", Nodes: w.Nodes, Handover: file, Requester: w.Requester})
	w.vote("succession", "sweep", filepath.Join(successor.Dir, "charter.toml"))
	for !strings.Contains(w.as(0, "audit", "--treasury", "main.all"), "unspent       0 ") {
		w.mine(1)
	}
	w.Group = successor
	w.wantOnlyPredecessors(14 * coin)
}

// Disks from before the second wallet would not see a move of its coins, and could pay an id again.
func TestAResumeDemandsAMoveThatTheOldestDisksWouldSee(t *testing.T) {
	w := startFew(t)
	old := w.Group
	second := w.rotate(w.Charter.Wallet(), 3)
	w.kill()
	w.deposit(coinIn(second, 0, 3))
	w.run(w.salvagingUncounted("--treasuries", "1")...)
	w.check()
	successor := w.found(regtest.Options{Name: "successor", Nodes: w.Nodes, Handover: filepath.Join(w.Dir, "handover")})
	w.moveTo(successor, "--wallets", "1")
	w.must(successor.List(old))

	w.Group = successor
	resume := []string{"resume", "--treasury", "successor", "--checks", old.Dir, "--key", w.File(0, "signer.key"), "--node", w.File(0, "signer.toml")}
	w.refuses("move --wallets 0", resume...)
	require.Contains(t, w.run(append(resume, "--dry-run", "--keys-destroyed", old.Charter.Address()+"/0")...), "Dry run")

	w.Group = old
	w.must(os.Remove(filepath.Join(w.Dir, "move")))
	w.moveTo(successor, "--wallets", "0")
	w.Group = successor
	w.vote("resume", "--treasury", "successor", "--checks", old.Dir)
	w.pay("b")
}

// No payment has spent from the later wallet, so the chain shows nothing of it.
func TestASalvageWithoutDataStopsAtAnySignOfALaterWallet(t *testing.T) {
	w := startFew(t)
	second := w.rotate(w.Charter.Wallet(), 1)
	w.deposit(coinIn(second, 0, 3))
	w.kill()
	eras, aside := filepath.Join(w.Dir, "charter.eras"), filepath.Join(w.Dir, "aside")
	salvage := w.salvagingUncounted("--without-data", "--data", t.TempDir(), "--treasuries", "1")
	byRekeyed := slices.Replace(slices.Clone(salvage), 3, 4, w.File(1, "signer.toml"))

	w.must(os.Rename(eras, aside))
	w.refuses("give that number as --last-wallet", salvage...)
	w.refuses("the chain of eras ends at wallet 0", append(salvage, "--last-wallet", "1")...)
	w.refuses("is in no wallet of the chain of eras", append(byRekeyed, "--last-wallet", "0")...)

	w.must(os.Rename(aside, eras))
	w.refuses("proves that the group began wallet 1", append(salvage, "--last-wallet", "0")...)
	salvage = append(byRekeyed, "--last-wallet", "1")
	w.refuses("give that number as --closed-wallets", salvage...)
	w.refuses("has closed only 0", append(salvage, "--closed-wallets", "1")...)
	require.Contains(t, w.run(append(salvage, "--closed-wallets", "0")...), fmt.Sprint("unspent   ", 11*coin, " "), "ten coins, and the one in wallet 1")
}
