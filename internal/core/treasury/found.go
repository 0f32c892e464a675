package treasury

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// importBatch is about how many bytes of coins are written at once. A shelf's pages in one batch
// lie together on the disk.
const importBatch = 16 << 20

// Coins lists an existing pool, in chunks of any size.
type Coins = func(each func([]bitcoin.Coin) error) error

// Digest returns the digest of a pool, for [charter.Opening].
func Digest(coins Coins) ([32]byte, error) {
	h := sha256.New()
	buf := []byte("quorate opening 1")
	h.Write(buf)
	err := coins(func(chunk []bitcoin.Coin) error {
		buf = buf[:0]
		for _, c := range chunk {
			buf = binary.BigEndian.AppendUint32(append(buf, c.TxID[:]...), c.Index)
			buf = binary.BigEndian.AppendUint64(buf, uint64(c.Amount))
		}
		h.Write(buf)
		return nil
	})
	return [32]byte(h.Sum(nil)), err
}

// Found writes a treasury's first state to kv, and syncs it. It imports the coins of the charter's
// opening, and refuses them unless they have its digest. Without an opening it ignores coins.
//
// The page that [Open] starts from is written last, so a founding that failed or was interrupted
// can simply be run again.
//
// handover is the file of the predecessor that the charter names, or else nil.
func Found(kv store.KV, c *charter.Charter, coins Coins, handover io.Reader) (err error) {
	defer paged.Catch(&err)
	t := newTreasury(kv, c)
	if t.store.Find(headKey) != nil {
		return ErrFounded
	}
	var b store.Batch
	b.DeleteRange([]byte{spaceHead}, []byte{spaceEnd})
	if err := t.inherit(handover, &b); err != nil {
		return err
	}
	if c.Opening != (charter.Opening{}) {
		if coins == nil {
			return fmt.Errorf("the charter imports the coins up to ledger position %d, so founding needs the ledger", c.Opening.Position)
		}
		if err := t.importCoins(coins, &b); err != nil {
			return err
		}
	}
	t.enrolFirst()
	t.dirty = true
	if err := t.Flush(&b); err != nil {
		return err
	}
	return kv.Sync()
}

func (t *Treasury) importCoins(coins Coins, b *store.Batch) error {
	count := 0
	digest, err := Digest(func(hash func([]bitcoin.Coin) error) error {
		return coins(func(chunk []bitcoin.Coin) error {
			for _, c := range chunk {
				t.first().pool.Deposit(c)
				t.first().totals.Opening += c.Amount
			}
			if count += len(chunk); t.store.Size() >= importBatch {
				if err := t.store.Flush(b); err != nil {
					return err
				}
				b.Reset()
			}
			return hash(chunk)
		})
	})
	if opening := t.charter.Opening; err == nil && digest != opening.Digest {
		return fmt.Errorf("the ledger's %d coins up to position %d have the digest %x, but the charter's opening has %x",
			count, opening.Position, digest, opening.Digest)
	}
	return err
}
