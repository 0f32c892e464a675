package host

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/sleep"
	"quorate/internal/base/store"
	"quorate/internal/chain"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/server/config"
	"quorate/internal/server/signer"
)

var (
	// ErrFounded means that a group's data folder is already in use.
	ErrFounded = signer.ErrFounded
	// ErrUnderWay means that the ledger shows the group to have a history already.
	ErrUnderWay = errors.New("the treasury has already spent coins, so it is too late to found it; a signer with an empty folder recovers from its peers")
)

// Found writes the start of a new group's history to the seat's data folder,
// with the charter's opening coins. It waits for the ledger, however long that
// takes. An interrupted call leaves nothing behind that a signer would use.
//
// It is for set-up only. A signer that lost its disk must start empty instead:
// founded again, it would vouch to its peers that nothing has happened. Found
// refuses if it can see that mistake on the ledger, but it can't always.
func Found(ctx context.Context, c *config.Config, seat config.Seat, log *slog.Logger) error {
	folder, err := Folder(c, seat)
	if err != nil {
		return err
	}
	return found(ctx, c, folder, seat, func() *bitcoin.PrivateKey { return foundingKey(c, seat, log) }, log, new(sync.Mutex))
}

// foundingKey returns the key that signs the simulated ledger's note, or nil if it can't be unlocked. An operator may
// have left the passphrase to the service alone.
func foundingKey(c *config.Config, seat config.Seat, log *slog.Logger) *bitcoin.PrivateKey {
	k, err := c.Unlock(seat, c.Lock())
	if err != nil {
		log.Warn("going on without the key, so the ledger's note of this charter stays unsigned until a signer starts", "treasury", seat.Name, "error", err)
		return nil
	}
	return &k.Wallet
}

// holdAddress fails if another charter has used a seat's address, and otherwise makes sure that none will.
func holdAddress(ctx context.Context, node ledger.Node, data string, seat config.Seat, unlock func() *bitcoin.PrivateKey) error {
	c := seat.Charter
	if err := CheckUnused(ctx, node, c); err != nil {
		return err
	}
	if c.OnBitcoin() {
		if err := checkNoOtherIndex(node, data, c); err != nil {
			return err
		}
		return noteHolder(ctx, node, c, nil)
	}
	key := unlock()
	if err := disown(ctx, node, c, seat.Disowned, key); err != nil {
		return err
	}
	err := noteHolder(ctx, node, c, key)
	if errors.Is(err, ErrAddressTaken) && CheckUnused(ctx, node, c) == nil {
		return fmt.Errorf("%w. That charter's note is unsigned, so a stranger may have written it. Ask every operator whether they ran init with it. "+
			"Only if none did, run 'quorate init' with the key's passphrase, and give --disown that charter's fingerprint", err)
	}
	return err
}

// found holds importing for the part that takes memory, and not while it waits for the ledger.
func found(ctx context.Context, c *config.Config, folder string, seat config.Seat, unlock func() *bitcoin.PrivateKey, log *slog.Logger, importing *sync.Mutex) error {
	log = log.With("treasury", seat.Name)
	if err := checkBlank(folder); err != nil {
		return err
	}
	var handover io.Reader
	if seat.Handover != "" {
		file, err := os.Open(seat.Handover)
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }()
		handover = file
	}
	client, err := chain.ForCommand(seat.Treasury, seat.Bitcoin)
	if err != nil {
		return err
	}
	defer client.Close()
	client = withHolderMarks(client, filepath.Dir(folder), seat)
	pool, position := client.Watch(seat.Charter.Wallet().Script()), seat.Charter.Opening.Position
	if position > 0 {
		if err := awaitPosition(ctx, pool, position, log); err != nil {
			return err
		}
	}
	if err := checkUnspent(ctx, pool, position, log); errors.Is(err, ErrUnderWay) {
		return adviseOnSpent(ctx, client, seat.Charter)
	} else if err != nil {
		return err
	}
	if err := holdAddress(ctx, client, c.Data, seat, unlock); err != nil {
		return err
	}
	facts := store.Changes{factMoves: encodeMoves(seat.Moves())}
	due := every(progressInterval)
	importing.Lock()
	err = signer.Found(ctx, folder, seat.Charter, signer.Founding{
		Ledger: pool, Handover: handover, Facts: facts,
		Progress: func(coins uint64) {
			if due() {
				log.Info("importing the opening coins", "coins", coins)
			}
		},
	})
	importing.Unlock()
	if err == nil {
		return nil
	}
	if errors.Is(checkUnspent(ctx, pool, position, log), ErrUnderWay) {
		err = ErrUnderWay // just now, which is why the coins lacked the opening's digest
	}
	return fmt.Errorf("found treasury %s: %w", seat.Name, err)
}

// adviseOnSpent returns [ErrUnderWay], and says so if the spends seem to be another charter's.
func adviseOnSpent(ctx context.Context, node ledger.Node, c *charter.Charter) error {
	if taken := CheckAddress(ctx, node, c); errors.Is(taken, ErrAddressTaken) {
		return fmt.Errorf("%w. But if this charter is new, it can't be founded: %w", ErrUnderWay, taken)
	}
	return ErrUnderWay
}

// checkBlank returns an error unless a folder has never held a history.
func checkBlank(folder string) error {
	switch err := signer.CheckBlank(folder); {
	case err == nil || errors.Is(err, store.ErrForeign) || errors.Is(err, ErrFounded):
		return err
	default: // then it may hold anything
		return fmt.Errorf("%w: %w", ErrFounded, err)
	}
}

// checkUnspent returns [ErrUnderWay] if the ledger shows a spend after position. Only a feed that was
// read to its end shows that there is none.
func checkUnspent(ctx context.Context, l ledger.Ledger, position uint64, log *slog.Logger) error {
	at, none := ledger.Point{Position: position}, errors.New("no spend")
	for due := every(progressInterval); ; {
		err := l.Follow(ctx, at, func(u ledger.Update) error {
			if len(u.Mempool) > 0 || slices.ContainsFunc(u.Entries, func(e ledger.Entry) bool { return len(e.Spends) > 0 }) {
				return ErrUnderWay
			}
			if u.Current {
				return none
			}
			return nil
		})
		switch {
		case errors.Is(err, none):
			return nil
		case errors.Is(err, ErrUnderWay), errors.Is(err, ledger.ErrUnfit):
			return err
		case due():
			log.Info("waiting for the ledger", "error", err)
		}
		if !sleep.For(ctx, ledgerRetry) {
			return fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}

// awaitPosition waits for a ledger that may not have started, or caught up, yet.
func awaitPosition(ctx context.Context, l ledger.Ledger, position uint64, log *slog.Logger) error {
	for due := every(progressInterval); ; {
		head, err := l.Head(ctx)
		if err == nil && head >= position {
			return nil
		}
		if report := due(); report && err != nil {
			log.Info("waiting for the ledger", "error", err)
		} else if report {
			log.Info("waiting for the opening coins", "position", head, "want", position)
		}
		if !sleep.For(ctx, ledgerRetry) {
			return ctx.Err()
		}
	}
}

const progressInterval, ledgerRetry = 3 * time.Second, 250 * time.Millisecond

// every returns a function that reports true at most once an interval.
func every(interval time.Duration) func() bool {
	last := time.Now()
	return func() bool {
		if time.Since(last) < interval {
			return false
		}
		last = time.Now()
		return true
	}
}
