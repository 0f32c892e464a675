package node

// A stray account at a watched address is stranded if the group's collector has passed it: no call would bring its coins
// to the group. Releases 0.5.0 and 0.6.0 left such accounts. So each start puts every stray in the log again, and
// an auditor can list them, without relying on the collectors' positions.

import (
	"encoding/binary"
	"errors"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/chain/protocol"
)

// eachStray passes on, in parts, the scripts of the stored accounts that show no sign of being a group's own.
// It holds no iterator while each runs.
func (n *Node) eachStray(each func(scripts []string) error) error {
	for from := []byte{accountSpace}; from != nil; {
		scripts, next, err := n.straysFrom(from)
		if err != nil {
			return n.unreadable(err)
		}
		if len(scripts) > 0 {
			if err := each(scripts); err != nil {
				return err
			}
		}
		from = next
	}
	return nil
}

// straysFrom looks at up to logPart accounts. next is the key of the one after them, or nil.
func (n *Node) straysFrom(from []byte) (scripts []string, next []byte, _ error) {
	var unspent []string
	seen, full := 0, errors.New("the part is full")
	err := scan(n.kv, from, []byte{accountSpace + 1}, func(key, value []byte) error {
		if seen == logPart {
			next = accountKey(key[1:])
			return full
		}
		seen++
		in := codec.NewReader(value)
		if _, totals := protocol.ReadTotals(in); totals.Spends == 0 {
			unspent = append(unspent, string(key[1:]))
		}
		return in.Close()
	})
	if err != nil && !errors.Is(err, full) {
		return nil, nil, err
	}
	for _, script := range unspent {
		placed, err := n.kv.Get(placedKey(script))
		if err != nil {
			return nil, nil, err
		}
		if w, _ := n.addresses.watcherOf([]byte(script)); w == nil && placed == nil {
			scripts = append(scripts, script)
		}
	}
	return scripts, next, nil
}

// logStrays puts every stray in the log, in place of the entries that an earlier start made. It must run before the writer.
func (n *Node) logStrays() error {
	stored, err := n.kv.Get([]byte{reloggedSpace})
	if err != nil {
		return err
	}
	in := codec.NewReader(stored)
	earlierAfter, earlierUpTo := in.Uvarint(), in.Uvarint()
	after := n.outbox.next
	return n.eachStray(func(scripts []string) error {
		var batch store.Batch
		if n.outbox.next == after && earlierAfter < earlierUpTo {
			batch.DeleteRange(sequenceKey(unclaimedSpace, earlierAfter+1), sequenceKey(unclaimedSpace, earlierUpTo+1))
		}
		for _, script := range scripts {
			n.outbox.note(script)
		}
		batch.Set([]byte{reloggedSpace}, binary.AppendUvarint(binary.AppendUvarint(nil, after), n.outbox.next))
		return n.commit(&batch, new(filing))
	})
}

func (n *Node) serveStrays(c *call) error {
	return n.eachStray(func(scripts []string) error {
		return c.sendHeld(protocol.AppendFrame(nil, func(b []byte) []byte { return protocol.AppendScripts(b, scripts) }))
	})
}

// serveStrayCoins reads the address's own account, where other calls would lead to its group's.
func (n *Node) serveStrayCoins(c *call) error {
	a, err := n.hold(c.script)
	defer n.letGo(a)
	if err != nil {
		return err
	}
	return n.listCoins(a, a.state().Head, c.memory, c.send)
}
