package node

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/store"
)

const (
	format = "quorate ledger, format 2"
	// formatWithoutHashes is release 0.1.0's. It lacks derivedSpaces, and has each transaction's
	// unspent coins in oldCoinSpace.
	formatWithoutHashes = "quorate ledger, format 1"
	oldCoinSpace        = 'r'
)

// derivedSpaces hold what can be worked out from the entries and their spends.
var derivedSpaces = []byte{hashSpace, pageSpace, spendSpace, sweepSpace, indexSpace, countSpace, numberSpace}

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
		log.Info("converting the ledger's history; afterwards release 0.1.0 can't open this folder")
		if err := migrate(kv, accounts); err != nil {
			return nil, err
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
	return loadCoins(kv, a)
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

// migrate adds what format 1 lacks, in place of whatever an earlier attempt left.
func migrate(kv store.KV, accounts map[string]*account) error {
	var batch store.Batch
	for _, space := range derivedSpaces {
		batch.DeleteRange([]byte{space}, []byte{space + 1})
	}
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
