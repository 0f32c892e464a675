package index

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/bitcoin"
)

// foreignFile has the SHA-256 of its rest and of some keys, and then txids. It is no part of the database, and is never synced:
// one that is old, torn or missing only costs time.
const foreignFile = "FOREIGN"

// SaveForeign replaces the list of unconfirmed transactions that were found to be none of the group's.
// It holds for the keys that were looked for besides the charter's.
func (ix *Index) SaveForeign(keys []bitcoin.PublicKey, ids []bitcoin.TxID) error {
	list := make([]byte, 0, len(ids)*len(bitcoin.TxID{}))
	for _, id := range ids {
		list = append(list, id[:]...)
	}
	file, err := ix.fs.Create(ix.fs.PathJoin(ix.dir, foreignFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	sum := foreignSum(list, keys)
	_, err = file.Write(slices.Concat(sum[:], list))
	return errors.Join(err, file.Close())
}

// Foreign returns the last list that was saved, or nothing unless that is whole and for these keys.
func (ix *Index) Foreign(keys []bitcoin.PublicKey) (ids []bitcoin.TxID) {
	file, err := ix.fs.Open(ix.fs.PathJoin(ix.dir, foreignFile))
	if err != nil {
		return nil
	}
	text, err := io.ReadAll(file)
	if errors.Join(err, file.Close()) != nil || len(text) < sha256.Size {
		return nil
	}
	list := text[sha256.Size:]
	if sum := foreignSum(list, keys); !bytes.HasPrefix(text, sum[:]) {
		return nil
	}
	for id := range slices.Chunk(list, len(bitcoin.TxID{})) {
		ids = append(ids, bitcoin.TxID(id))
	}
	return ids
}

func foreignSum(list []byte, keys []bitcoin.PublicKey) [sha256.Size]byte {
	list = slices.Clip(list)
	for _, key := range keys {
		list = append(list, key[:]...)
	}
	return sha256.Sum256(list)
}
