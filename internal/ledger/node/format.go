package node

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"

	"golang.org/x/sync/errgroup"

	"quorate/internal/codec"
	"quorate/internal/ledger/protocol"
	"quorate/internal/store"
)

const (
	format = "quorate ledger, format 2"
	// formatWithoutHashes is release 0.1.0's. It lacks hashSpace, and has each transaction's
	// unspent coins in oldCoinSpace.
	formatWithoutHashes = "quorate ledger, format 1"
	oldCoinSpace        = 'r'

	// migrationBatch is how many hashes a migration holds in memory.
	migrationBatch = 4096
)

// openAccounts returns a store's accounts. It marks an empty store as a ledger's, brings an older
// one to today's format, and refuses one that holds anything else.
func openAccounts(kv store.KV, log *slog.Logger) (map[string]*account, error) {
	found, err := readFormat(kv)
	if err != nil {
		return nil, err
	}
	accounts, err := loadAccounts(kv)
	if err != nil {
		return nil, err
	}
	if found == formatWithoutHashes {
		log.Info("adding hashes to the ledger's history; afterwards release 0.1.0 can't open this folder")
		for _, a := range accounts {
			if err := addHashes(kv, a); err != nil {
				return nil, err
			}
		}
	}
	var opening errgroup.Group
	opening.SetLimit(runtime.GOMAXPROCS(0))
	for _, a := range accounts {
		opening.Go(func() error { return openAccount(kv, a) })
	}
	if err := opening.Wait(); err != nil {
		return nil, err
	}
	// The mark comes last, and a crash keeps no write without those before it. So a migration that
	// is cut short leaves a sound folder of the old format, and the next one starts afresh.
	if found != format {
		var batch store.Batch
		batch.DeleteRange([]byte{oldCoinSpace}, []byte{oldCoinSpace + 1})
		batch.Set([]byte{formatSpace}, []byte(format))
		err = kv.Write(&batch)
	}
	return accounts, err
}

// openAccount reads the rest of an account whose totals are loaded.
func openAccount(kv store.Reader, a *account) (err error) {
	a.tip.totals = a.totals
	if a.tip.hash, err = loadHash(kv, a.number, a.totals.Head); err != nil {
		return err
	}
	return replay(kv, a)
}

// readFormat returns a format that this program knows, or "" for an empty store.
func readFormat(kv store.Reader) (string, error) {
	mark, err := kv.Get([]byte{formatSpace})
	found := string(mark)
	switch {
	case err != nil || found == format || found == formatWithoutHashes:
		return found, err
	case mark != nil:
		return "", fmt.Errorf("it holds %.40q, and this program reads only %q and the one before", found, format)
	}
	return "", scan(kv, nil, nil, func(_, _ []byte) error { return errors.New("it is not a ledger's folder") })
}

// addHashes works out the hash of each of the account's entries, and writes it.
func addHashes(kv store.KV, a *account) error {
	var (
		batch    store.Batch
		previous [32]byte
	)
	for after := uint64(0); after < a.totals.Head; batch.Reset() {
		upTo := min(after+migrationBatch, a.totals.Head)
		from, to := positionKey(entrySpace, a.number, after+1), positionKey(entrySpace, a.number, upTo+1)
		err := scan(kv, from, to, func(_, value []byte) error {
			r := codec.NewReader(value)
			entry := protocol.ReadEntry(r)
			if entry.Position != after+1 {
				r.Fail("entry %d is stored in place of %d", entry.Position, after+1)
			}
			entry.Link(previous)
			after, previous = entry.Position, entry.Hash
			batch.Set(positionKey(hashSpace, a.number, after), previous[:])
			return r.Close()
		})
		if err == nil && after != upTo {
			err = fmt.Errorf("%w: entry %d is missing", store.ErrCorrupt, after+1)
		}
		if err == nil {
			err = kv.Write(&batch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
