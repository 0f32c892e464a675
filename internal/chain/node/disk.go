package node

import (
	"encoding/binary"
	"errors"
	"fmt"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/chain/protocol"
)

// The first byte of a key says what follows it, and what its value is.
const (
	formatSpace  = 'f' // nothing: the format
	accountSpace = 'a' // script: its number and totals
	horizonSpace = 'w' // nothing: the Unix nanosecond by which every stored block is due
	entrySpace   = 'e' // number, position: the entry, as the feed sends it
	hashSpace    = 'h' // number, position: the entry's hash
	bodySpace    = 'b' // number, position: the entry's spends, as the audit stream sends them

	outboxSpace   = 't' // script, sequence: coins on their way to that script
	sequenceSpace = 'q' // nothing: the outbox's next sequence
	placedSpace   = 'd' // script: nothing; a directory has placed the address on this node
	bindingSpace  = 'm' // script, hash of a deposit's id: the hash of its content
	holderSpace   = 'g' // script: the note of which charter holds the address
	retiredSpace  = 'x' // nothing: no less than the number of any account that has left the node

	deliverySpace   = 'D' // its number: a nonce, and coins that another node has taken
	deliveriesSpace = 'C' // nothing: how many of those there are
	bookmarkSpace   = 'B' // a script that stands for another node: its bookmark

	watcherSpace   = 'v' // script: the group's chain code, and its witness script
	linkSpace      = 'y' // link: the era of the watcher that has all ranges up to it
	eraSpace       = 'V' // script: the number of the first address that is not a replaced watcher's
	seatingSpace   = 'S' // script: who vouches for the group, once its members have changed
	walletSpace    = 'W' // script, its number from 1 in a byte: the witness script of a later wallet
	closedSpace    = 'X' // script: the number of its oldest open wallet, in a byte
	tagSpace       = 'k' // the number of its first address: a shipment
	unclaimedSpace = 'l' // the outbox's sequence after a write: the scripts that it has kept coins for
	reloggedSpace  = 'L' // nothing: the sequences between which a start last put the strays in that log
	collectedSpace = 'j' // another node's address, or nothing: the progress of its collector
	bookSpace      = 'z' // number, treasury: its totals

	pageSpace  = 'p' // number, page and part: coins
	spendSpace = 's' // number, position: the places of the coins that the write up to there spent
	sweepSpace = 'u' // number, 0: how far the sweep has come

	indexSpace  = 'i' // the pages of the archive's index
	countSpace  = 'c' // nothing: how many txids the archive has
	numberSpace = 'n' // the archive's number for an entry's last txid: the account's number, and the position
)

func accountKey(script []byte) []byte { return append([]byte{accountSpace}, script...) }

func placedKey(script string) []byte { return append([]byte{placedSpace}, script...) }

func bindingKey(script []byte, id [32]byte) []byte {
	return append(append([]byte{bindingSpace}, script...), id[:]...)
}

func positionKey(space byte, account uint32, position uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte{space}, account), position)
}

func partKey(account, page uint32, part int) []byte {
	return positionKey(pageSpace, account, uint64(page)*maxParts+uint64(part))
}

func sequenceKey(space byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{space}, number)
}

func numberKey(number uint64) []byte { return sequenceKey(numberSpace, number) }

func linkKey(link protocol.Link) []byte { return append([]byte{linkSpace}, link[:]...) }

func outboxKey(script string, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(append([]byte{outboxSpace}, script...), sequence)
}

// decode reads the number and the totals.
func (a *account) decode(value []byte) error {
	r := codec.NewReader(value)
	a.number, a.totals = protocol.ReadTotals(r)
	return r.Close()
}

// eachAccount visits the stored accounts, with only their numbers and totals.
func eachAccount(kv store.Reader, each func(*account) error) error {
	return scan(kv, []byte{accountSpace}, []byte{accountSpace + 1}, func(key, value []byte) error {
		a := newAccount(0, key[1:])
		if err := a.decode(value); err != nil {
			return err
		}
		return each(a)
	})
}

// loadHash returns the hash of an entry that the account has, or zero for position 0.
func loadHash(kv store.Reader, account uint32, position uint64) (hash [32]byte, err error) {
	if position == 0 {
		return hash, nil
	}
	value, err := kv.Get(positionKey(hashSpace, account, position))
	if err == nil && len(value) != len(hash) {
		err = fmt.Errorf("%w: entry %d has no hash", store.ErrCorrupt, position)
	}
	copy(hash[:], value)
	return hash, err
}

// loadEntry returns an entry that the account has, without its hash.
func loadEntry(kv store.Reader, account uint32, position uint64) (protocol.Entry, error) {
	value, err := kv.Get(positionKey(entrySpace, account, position))
	r := codec.NewReader(value)
	entry := protocol.ReadEntry(r)
	if err == nil && (r.Close() != nil || entry.Position != position) {
		err = fmt.Errorf("%w: entry %d is missing or malformed", store.ErrCorrupt, position)
	}
	return entry, err
}

// decodeAll has read decode the whole value of each key in [from, to). It passes the key's last number.
func decodeAll(kv store.Reader, from, to []byte, read func(key uint64, in *codec.Reader)) error {
	return scan(kv, from, to, func(key, value []byte) error {
		in := codec.NewReader(value)
		read(sequenceOf(key), in)
		if err := in.Close(); err != nil {
			return fmt.Errorf("%w: key %x: %w", store.ErrCorrupt, key, err)
		}
		return nil
	})
}

// scan visits the keys in [from, to) until each fails.
func scan(kv store.Reader, from, to []byte, each func(key, value []byte) error) error {
	var stopped error
	err := kv.Scan(from, to, func(key, value []byte) bool {
		stopped = each(key, value)
		return stopped == nil
	})
	return errors.Join(err, stopped)
}

// readPositions passes each the values at positions in (after, upTo], joined into pages. It holds
// no iterator while each runs, so a slow reader pins nothing in the store.
func (n *Node) readPositions(space byte, a *account, after, upTo uint64, each func(page []byte) error) error {
	const pageBytes = 64 << 10
	var page []byte
	for after < upTo {
		from, to := positionKey(space, a.number, after+1), positionKey(space, a.number, upTo+1)
		page = page[:0]
		err := n.kv.Scan(from, to, func(key, value []byte) bool {
			after = binary.BigEndian.Uint64(key[len(key)-8:])
			page = append(page, value...)
			return len(page) < pageBytes
		})
		if err != nil || len(page) == 0 {
			return n.unreadable(err)
		}
		if err := each(page); err != nil {
			return err
		}
	}
	return nil
}
