package signer

import (
	"context"
	"errors"
	"fmt"
	"io"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/core/group"
	"quorate/internal/core/ledger"
	"quorate/internal/core/replica"
	"quorate/internal/identity/charter"
	"quorate/internal/past/cut"
)

// ErrFounded means that a group's data folder is already in use.
var ErrFounded = errors.New("the data folder is not empty, so there is nothing to found")

// Founding is what a new group begins with, beside its charter.
type Founding struct {
	Ledger   ledger.Ledger      // has the opening coins, if the charter names any
	Handover io.Reader          // the predecessor's file, if it names one
	Facts    store.Changes      // the caller's own
	Progress func(coins uint64) // if set, it gets the coins read so far
}

// Found gives a blank data folder the disk with which a member of a new group begins. If it fails or is
// interrupted, the folder stays blank.
func Found(ctx context.Context, dir string, c *charter.Charter, f Founding) error {
	var coins func(each func([]bitcoin.Coin) error) error
	if c.Opening != (charter.Opening{}) {
		coins = func(each func([]bitcoin.Coin) error) error {
			var read uint64
			return f.Ledger.Coins(ctx, c.Opening.Position, func(chunk []bitcoin.Coin) error {
				if read += uint64(len(chunk)); f.Progress != nil {
					f.Progress(read)
				}
				return each(chunk)
			})
		}
	}
	found := replica.Found
	if cut.Pending(c, group.Era{}) {
		found = cut.Found
	}
	return store.Create(dir, onlyBlank, owner(c, 0), func(disk store.Disk) error {
		return errors.Join(found(disk, c, coins, f.Handover), disk.Facts.Put(f.Facts))
	})
}

// onlyBlank opens a disk that has no history. That may be of any charter, since a signer may have been started with a draft of it.
var onlyBlank = store.Options{Owner: store.Owner{Kind: store.Signer}, Accept: func(disk store.Disk) error {
	if used, err := group.Used(disk); err != nil || !used {
		return err
	}
	return ErrFounded
}}

// CheckBlank returns [ErrFounded] if a data folder has ever held a history. A signer that was started on an
// empty one, and was given nothing by its peers, leaves it blank.
func CheckBlank(dir string) error {
	if aside, err := store.WasSetAside(dir); err != nil {
		return err
	} else if aside {
		return fmt.Errorf("%s: %w", dir, ErrFounded)
	}
	if used, err := store.HasDisk(dir); !used {
		return err
	}
	folder, err := store.Open(dir, onlyBlank)
	if err != nil {
		return err
	}
	return folder.Close()
}
