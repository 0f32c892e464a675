package node

import (
	"io"
	"net"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
)

// thinLink forwards to addr, and ends each connection after so many bytes, as the time limit does on a slow link.
func thinLink(t *testing.T, addr string, bytes int64) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			go func() {
				defer func() { _ = in.Close() }()
				if out, err := net.Dial("tcp", addr); err == nil {
					go func() { _, _ = io.Copy(in, out) }()
					_, _ = io.CopyN(out, in, bytes)
					_ = out.Close()
				}
			}()
		}
	}()
	return listener.Addr().String()
}

func TestABacklogCrossesALinkThatCannotCarryItAtOnce(t *testing.T) {
	const transfers = 3000
	one, two, trs := run(t, Config{}), run(t, Config{}), []*treasury{newTreasury(t, 1)}
	var batch store.Batch
	one.placing.Lock()
	for i := range transfers {
		coin := bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{1, byte(i), byte(i >> 8)}}, Amount: 1000}
		one.outbox.stage(&batch, transfer{script: string(trs[0].Script()), coins: []bitcoin.Coin{coin}})
	}
	must(t, one.commit(&batch, new(filing)))
	one.placing.Unlock()
	must(t, one.UseDirectory(place(t, trs, thinLink(t, two.addr, 64<<10)), one.addr))
	eventually(t, "all have arrived", func() bool { return two.settle(t, trs[0]).Coins == transfers })
}
