package node

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/directory"
)

// damagedLedger returns the folder of a node that had some coins, with the files of its state that match cut short
// in both copies.
func damagedLedger(t *testing.T, tr *treasury, pattern string) (c Config, coins []bitcoin.Coin) {
	c, coins = closedLedger(t, tr)
	cutShort(t, c, pattern)
	cutShort(t, Config{Dir: filepath.Join(c.Dir, mirrorDir)}, pattern)
	return c, coins
}

func closedLedger(t *testing.T, tr *treasury) (c Config, coins []bitcoin.Coin) {
	c.Dir = t.TempDir()
	n, err := Open(c)
	must(t, err)
	r := serve(t, n, "127.0.0.1:0")
	r.fund(t, tr, 20)
	coins = r.coins(t, tr, r.settle(t, tr).Head)
	r.halt()
	return c, coins
}

func cutShort(t *testing.T, c Config, pattern string) {
	paths, err := filepath.Glob(filepath.Join(store.DiskDir(c.Dir), "state", pattern))
	if err != nil || len(paths) == 0 {
		t.Fatalf("no %s: %v", pattern, err)
	}
	for _, path := range paths {
		must(t, os.Truncate(path, 10))
	}
}

func TestANodeRebuildsADamagedIndex(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"*.sst", "MANIFEST-*"} {
		tr := newTreasury(t, 1)
		c, want := damagedLedger(t, tr, pattern)
		n, err := Open(c)
		must(t, err)
		r := serve(t, n, "127.0.0.1:0")
		if got := r.coins(t, tr, r.settle(t, tr).Head); len(got) != 20 || !slices.Equal(got, want) {
			t.Errorf("with %s damaged it has %d coins", pattern, len(got))
		}
		r.fund(t, tr, 1)
	}
}

func TestANodeThatHasLostEntriesDoesNotStart(t *testing.T) {
	t.Parallel()
	c, _ := damagedLedger(t, newTreasury(t, 1), "*.volume")
	for range 2 {
		if _, err := Open(c); !errors.Is(err, store.ErrCorrupt) {
			t.Fatalf("got %v", err)
		}
	}
}

func TestANodeThatCannotTellWhetherItHasLostEntriesDoesNotStart(t *testing.T) {
	t.Parallel()
	c, _ := damagedLedger(t, newTreasury(t, 1), "SYNCED")
	n, err := Open(c)
	if err == nil {
		must(t, n.Close())
	}
	if !errors.Is(err, store.ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}

// A start may not read the damaged part, and the node would then stop on it again and again.
func TestANodeThatStopsOnDamageRebuildsItsFolder(t *testing.T) {
	t.Parallel()
	tr := newTreasury(t, 1)
	c, want := closedLedger(t, tr)
	n, err := Open(c)
	must(t, err)
	cutShort(t, c, "*.sst")
	_ = n.fatal(store.ErrCorrupt) // as the read that meets it does
	must(t, n.Close())
	c.Log = n.Log
	if n, err = openFolder(c); err != nil {
		t.Fatalf("the folder is still damaged: %v", err)
	}
	r := serve(t, n, "127.0.0.1:0")
	if got := r.coins(t, tr, r.settle(t, tr).Head); !slices.Equal(got, want) {
		t.Errorf("it has %d coins of %d", len(got), len(want))
	}
}

func TestABadValueInTheHistoryFailsOnlyTheCallsThatReadIt(t *testing.T) {
	for name, space := range map[string]byte{"an entry": entrySpace, "a transaction": bodySpace, "a hash": hashSpace, "a number": numberSpace} {
		t.Run(name, func(t *testing.T) {
			disk, tr := memstore.New(), newTreasury(t, 1)
			r := runOn(t, Config{}, disk.State)
			coins := r.fund(t, tr, 2)
			// With no change, nothing of it stays in memory.
			old := &bitcoin.Template{Inputs: coins[:1], Outputs: []bitcoin.Output{{Script: payee, Amount: testCoin - testFee}}}
			r.expect(t, tr, ledger.Accepted, tr.sign(old))
			at := r.settle(t, tr).Head
			r.mint(t, tr, "later")
			key := positionKey(space, 1, at)
			if space == numberSpace {
				key = numberKey(1)
			}
			if !disk.Rot(key) {
				t.Fatal("no such value")
			}

			_, lookUp := r.client.Transaction(t.Context(), tr.Script(), old.ID())
			listing := r.client.Transactions(t.Context(), tr.Script(), 0, at, func(ledger.Transaction) error { return nil })
			_, fromStart := r.resume(t, tr, ledger.Point{})
			_, fromThere := r.resume(t, tr, ledger.Point{Position: at})
			if err := errors.Join(lookUp, listing, fromStart, fromThere); err == nil || !strings.Contains(err.Error(), "history is damaged") || errors.Is(err, ledger.ErrForked) {
				t.Errorf("the reads gave %v", err)
			}
			results := r.submit(t, tr, tr.sign(old), tr.sign(tr.pay(payee, 5000, coins[1])))
			if (results[0].Verdict == ledger.Accepted) == (space == numberSpace) || results[1].Verdict != ledger.Accepted || r.settle(t, tr).Spends != 2 {
				t.Errorf("a repeated transaction and a new one gave %+v", results)
			}
		})
	}
}

// The earlier release never read that transaction again, and so ran on.
func TestADamagedTransactionDoesNotStopAConversion(t *testing.T) {
	for name, old := range map[string]string{"0.1.0": formatWithoutHashes, "0.3.0": formatWithoutPayees} {
		t.Run(name, func(t *testing.T) {
			rng, one := rand.New(rand.NewPCG(1, 1)), newMachine(t)
			payer, dropped := newTreasury(t, 1), newTreasury(t, 2)
			one.boot(t, rng, new(directory.Directory))
			funds := one.fund(t, payer, 3)
			one.send(t, payer, funds[0], payee)
			spoilt := positionKey(bodySpace, one.find(payer.Script()).number, one.settle(t, payer).Head)
			later := one.send(t, payer, funds[1], dropped.Script())
			one.settle(t, payer)
			one.halt()
			one.age(t, old)
			if !one.disk.Rot(spoilt) {
				t.Fatal("no such transaction")
			}
			if err := upgrade(one.disk.State, slog.New(slog.DiscardHandler)); err != nil {
				t.Fatalf("the conversion fails: %v", err)
			}
			one.boot(t, rng, place(t, []*treasury{payer, dropped}, one.address(), one.address()))
			one.spendsOnce(t, dropped, later)
			one.send(t, payer, funds[2], payee)
		})
	}
}

func TestAConversionThatFailsLeavesTheFolderToItsRelease(t *testing.T) {
	t.Parallel()
	tr := newTreasury(t, 1)
	c, _ := closedLedger(t, tr)
	f, err := store.Open(c.Dir, store.Options{})
	must(t, err)
	var batch store.Batch
	batch.Set([]byte{formatSpace}, []byte(formatWithoutPayees))
	batch.Set(accountKey(tr.Script()), []byte{0xff})
	const released = "quorate data folder, format 2\n"
	path := filepath.Join(store.DiskDir(c.Dir), "FORMAT")
	must(t, errors.Join(f.State.Write(&batch), f.Close(), os.WriteFile(path, []byte(released), 0o600)))
	if _, err := Open(c); err == nil {
		t.Fatal("it has started")
	}
	if text, err := os.ReadFile(path); string(text) != released {
		t.Errorf("it is left with %q (%v)", text, err)
	}
}

// A conversion sends every old transfer again, and the receiver looks each one up.
func TestOldTransfersThatMeetDamageDoNotStopTheNode(t *testing.T) {
	for name, space := range map[string]byte{"an entry": entrySpace, "the index": indexSpace, "a number": numberSpace} {
		t.Run(name, func(t *testing.T) {
			rng, one := rand.New(rand.NewPCG(1, 1)), newMachine(t)
			payer, hot := newTreasury(t, 1), newTreasury(t, 2)
			d := place(t, []*treasury{payer, hot}, one.address(), one.address())
			one.boot(t, rng, d)
			funds := one.fund(t, payer, 2)
			first := one.send(t, payer, funds[0], hot.Script())
			one.spendsOnce(t, hot, first)
			var spends []*bitcoin.Template // enough for the sweep to take the first out of memory
			for _, coin := range one.fund(t, hot, roundCost) {
				spends = append(spends, hot.pay(payee, 50_000, coin))
			}
			for half := range slices.Chunk(spends, len(spends)/2) {
				_, err := one.unsigned(one.find(hot.Script()), half)
				must(t, err)
				one.settle(t, hot)
			}
			before, from := one.settle(t, hot), []byte{space}
			if space == entrySpace {
				from = positionKey(space, one.find(hot.Script()).number, 1)
			}
			one.halt()
			one.age(t, formatWithoutPayees)
			var spoilt []byte
			must(t, one.disk.State.Scan(from, []byte{space + 1}, func(key, _ []byte) bool { spoilt = slices.Clone(key); return false }))
			if !one.disk.Rot(spoilt) {
				t.Fatal("no such key")
			}
			err := upgrade(one.disk.State, slog.New(slog.DiscardHandler))
			if space != entrySpace {
				if found, _ := readFormat(one.disk.State); err == nil || found != formatWithoutPayees {
					t.Fatalf("the conversion ends with %v, and leaves %q", err, found)
				}
				return
			}
			must(t, err)
			one.boot(t, rng, d)
			if one.find(hot.Script()).holds(first.TxID) {
				t.Fatal("the archive is not asked")
			}
			must(t, one.outbox.flush(t.Context(), hot.Script()))
			later := one.send(t, payer, funds[1], hot.Script())
			one.settle(t, payer)
			if after := one.settle(t, hot); after.Received != before.Received+later.Amount {
				t.Errorf("it had received %d, and has %d after a payment of %d", before.Received, after.Received, later.Amount)
			}
		})
	}
}

// As a signer leaves an earlier release's damaged folder, on which it was started by mistake.
func TestANodeRefusesAStateThatWasRepairedWithLosses(t *testing.T) {
	t.Parallel()
	c, _ := closedLedger(t, newTreasury(t, 1))
	f, err := store.Open(c.Dir, store.Options{})
	must(t, err)
	must(t, errors.Join(f.Facts.Put(store.Changes{store.Suspect: {}}), f.Close()))
	if n, err := Open(c); err == nil {
		t.Error("it has started", n.Close())
	}
}
