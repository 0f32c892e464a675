package host

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/server/config"
)

// holderMarks is a Bitcoin node, with the note of an address's holder that the chain has no place for. Each operator keeps
// it in the names of empty files, which lie where [endMarks] do, and for the same reasons.
type holderMarks struct {
	ledger.Node
	network bitcoin.Network // a trial on another shares no coin
	folders []string
}

// withHolderMarks returns a node of the simulated ledger as it is.
func withHolderMarks(node ledger.Node, data string, seat config.Seat) ledger.Node {
	if !seat.Charter.OnBitcoin() {
		return node
	}
	return holderMarks{node, seat.Charter.Network, []string{filepath.Dir(seat.KeyFile), data}}
}

func (m holderMarks) prefix(script []byte) string {
	return fmt.Sprintf("HOLDER-%s-%x-", m.network, script[len(script)-8:])
}

// each passes on the file and the charter of each of an address's marks.
func (m holderMarks) each(script []byte, take func(path string, holder [32]byte) error) error {
	for _, folder := range m.folders {
		files, err := os.ReadDir(folder)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, file := range files {
			rest, ours := strings.CutPrefix(file.Name(), m.prefix(script))
			if holder, _ := hex.DecodeString(rest); ours && len(holder) == 32 {
				if err := take(filepath.Join(folder, file.Name()), [32]byte(holder)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// Holder returns the node's own charter, unless a mark names another.
func (m holderMarks) Holder(ctx context.Context, script []byte) ([32]byte, error) {
	own, err := m.Node.Holder(ctx, script)
	found := own
	err = errors.Join(err, m.each(script, func(_ string, holder [32]byte) error {
		if holder != own {
			found = holder
		}
		return nil
	}))
	return found, err
}

// SwapHolder fails if it could write no mark.
func (m holderMarks) SwapHolder(ctx context.Context, script []byte, from, to [32]byte) ([32]byte, error) {
	holder, err := m.Holder(ctx, script)
	if err != nil || holder != from && holder != to {
		return holder, err
	}
	var failures []error
	for _, folder := range m.folders {
		mark := filepath.Join(folder, m.prefix(script)+hex.EncodeToString(to[:]))
		if err := errors.Join(os.MkdirAll(folder, 0o700), writeMark(mark)); err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) == len(m.folders) {
		return holder, errors.Join(failures...)
	}
	return to, m.each(script, func(path string, holder [32]byte) error {
		if holder == to {
			return nil
		}
		return os.Remove(path)
	})
}
