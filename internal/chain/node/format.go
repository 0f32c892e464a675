package node

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

const (
	format = "quorate ledger, format 5"
	// formatWithWallets replaces it when a group's second wallet begins, whose addresses release 0.6.0 would misread.
	formatWithWallets = format + " with wallets"
	// formatWithoutMirror is release 0.5.0's. It reads the same today, but that release would leave the second copy behind.
	formatWithoutMirror = "quorate ledger, format 4"
	// formatWithoutLabels is release 0.4.0's. All that it stores reads the same today.
	formatWithoutLabels = "quorate ledger, format 3"
	// formatWithoutPayees is that of releases 0.2.0 and 0.3.0. Its outbox, in oldOutboxSpace, took only
	// payments to addresses that the node knew. It has an account for each address that was followed.
	formatWithoutPayees = "quorate ledger, format 2"
	oldOutboxSpace      = 'o'
	// formatWithoutHashes is release 0.1.0's. It also lacks derivedSpaces, and has each transaction's
	// unspent coins in oldCoinSpace.
	formatWithoutHashes = "quorate ledger, format 1"
	oldCoinSpace        = 'r'
)

// derivedSpaces hold what can be worked out from what format 1 has.
var derivedSpaces = []byte{hashSpace, pageSpace, spendSpace, sweepSpace, indexSpace, countSpace, numberSpace}

// upgrade marks an empty store as a ledger's, brings an older one to today's format, and refuses
// one that holds anything else.
func upgrade(kv store.KV, log *slog.Logger) error {
	found, err := readFormat(kv)
	if err != nil || found == format || found == formatWithWallets {
		return err
	}
	var last store.Batch
	if found == formatWithoutMirror || found == formatWithoutLabels {
		last.Set([]byte{formatSpace}, []byte(format))
		return kv.Write(&last)
	}
	if found != "" {
		log.Info("converting the ledger's history; afterwards earlier releases can't open this folder")
	}
	var accounts []*account
	err = eachAccount(kv, func(a *account) error {
		if a.totals.Head == 0 {
			last.Delete(accountKey(a.script))
		} else {
			accounts = append(accounts, a)
		}
		return nil
	})
	if err == nil && found == formatWithoutHashes {
		err = deriveFromEntries(kv, accounts)
	}
	if err == nil && found == formatWithoutPayees {
		err = checkArchive(kv)
	}
	if err == nil {
		err = refillOutbox(kv, accounts, &last, log)
	}
	if err != nil {
		return err
	}
	// The mark comes last, and a crash keeps no write without those before it. So a migration that
	// is cut short leaves a sound folder of the old format, and the next one starts afresh.
	clearSpaces(&last, oldCoinSpace, oldOutboxSpace)
	last.Set([]byte{formatSpace}, []byte(format))
	return kv.Write(&last)
}

// accept is [upgrade] for a folder. It refuses a state that an earlier release's signer has taken past damage.
func accept(disk store.Disk, log *slog.Logger) error {
	if disk.Facts.Get(store.Suspect) != nil {
		return errors.New("a signer was started on this folder while it was damaged, and its repair may have lost confirmed entries")
	}
	return upgrade(disk.State, log)
}

func clearSpaces(batch *store.Batch, spaces ...byte) {
	for _, space := range spaces {
		batch.DeleteRange([]byte{space}, []byte{space + 1})
	}
}

// readFormat returns a format that this program knows, or "" for an empty store.
func readFormat(kv store.Reader) (string, error) {
	mark, err := kv.Get([]byte{formatSpace})
	found := string(mark)
	switch {
	case err != nil || slices.Contains([]string{formatWithWallets, format, formatWithoutMirror, formatWithoutLabels, formatWithoutPayees, formatWithoutHashes}, found):
		return found, err
	case mark != nil:
		return "", fmt.Errorf("it holds %.40q, and this program reads only %q and those before", found, format)
	}
	return "", scan(kv, nil, nil, func(_, _ []byte) error { return errors.New("it is not a ledger's folder") })
}

// deriveFromEntries adds what format 1 lacks, in place of whatever an earlier attempt left.
func deriveFromEntries(kv store.KV, accounts []*account) error {
	var batch store.Batch
	clearSpaces(&batch, derivedSpaces...)
	if err := kv.Write(&batch); err != nil {
		return err
	}
	x, err := openArchive(kv)
	if err != nil {
		return err
	}
	for _, a := range accounts {
		if err := replay(kv, x, a); err != nil {
			return err
		}
	}
	return nil
}

// checkArchive reads all of the archive. The transfers that are sent again will, when there is no way back.
func checkArchive(kv store.Reader) error {
	for _, space := range []byte{indexSpace, numberSpace} {
		if err := scan(kv, []byte{space}, []byte{space + 1}, func(_, _ []byte) error { return nil }); err != nil {
			return fmt.Errorf("the index of txids: %w", err)
		}
	}
	return nil
}

// refillOutbox stages every transfer in the history, and leaves the end of that work in last. That
// brings back the payments that older formats dropped. Their receivers ignore the rest, so each must go
// where the first one went. Only an address that has spent here is sure to live here.
//
// A damaged entry is passed over. What it paid is then as the older format left it: delivered, under way or dropped.
func refillOutbox(kv store.KV, accounts []*account, last *store.Batch, log *slog.Logger) error {
	var batch store.Batch
	clearSpaces(&batch, outboxSpace, sequenceSpace)
	s := staging{staged: map[string]int{}}
	err := decodeOldOutbox(kv, func(t transfer) { s.stage(&batch, t) })
	if err != nil {
		return err
	}
	livesHere := map[string]bool{}
	for _, a := range accounts {
		livesHere[string(a.script)] = a.totals.Spends > 0
	}
	for _, a := range accounts {
		spends := uint64(0)
		bad, err := scanPastDamage(kv, positionKey(bodySpace, a.number, 0), positionKey(bodySpace, a.number+1, 0), func(key, bodies []byte) error {
			for in := codec.NewReader(bodies); in.Len() > 0; spends++ {
				tx, err := bitcoin.ParseTx(protocol.ReadTransaction(in).Raw)
				if err != nil {
					return fmt.Errorf("%w: entry %d: %w", store.ErrCorrupt, sequenceOf(key), err)
				}
				for _, t := range transfersOf(tx, func(i int) bool { return tx.Outputs[i].Pays(a.script) }) {
					if !livesHere[t.script] {
						t.script = recovered + t.script
					}
					s.stage(&batch, t)
				}
			}
			if batch.Len() < maxWriteBytes {
				return nil
			}
			s.seal(&batch)
			clear(s.staged)
			defer batch.Reset()
			return kv.Write(&batch)
		})
		for _, key := range bad {
			log.Warn("an entry's transactions are damaged; if the earlier release dropped one of their payments, it stays lost",
				"script", fmt.Sprintf("%x", a.script), "position", sequenceOf(key))
		}
		if err == nil && len(bad) == 0 && spends != a.totals.Spends {
			err = fmt.Errorf("%w: an account has %d spends, but its totals have %d", store.ErrCorrupt, spends, a.totals.Spends)
		}
		if err != nil {
			return err
		}
	}
	s.seal(&batch)
	last.Append(&batch)
	return nil
}

// scanPastDamage is [scan], but goes on after each [store.BadValue], and returns their keys.
func scanPastDamage(kv store.Reader, from, to []byte, each func(key, value []byte) error) (bad [][]byte, err error) {
	for {
		err := scan(kv, from, to, each)
		value, is := errors.AsType[*store.BadValue](err)
		if !is {
			return bad, err
		}
		bad, from = append(bad, value.Key), append(slices.Clone(value.Key), 0)
	}
}

// decodeOldOutbox visits the transfers that an older format had yet to deliver.
func decodeOldOutbox(kv store.Reader, each func(transfer)) error {
	return scan(kv, []byte{oldOutboxSpace}, []byte{oldOutboxSpace + 1}, func(key, value []byte) error {
		in := codec.NewReader(value)
		coins := bitcoin.ReadCoins(in, ledger.MaxDeposit)
		if err := in.Close(); err != nil {
			return fmt.Errorf("%w: key %x: %w", store.ErrCorrupt, key, err)
		}
		each(transfer{script: string(key[1 : len(key)-8]), coins: coins})
		return nil
	})
}
