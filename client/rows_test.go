package client

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"quorate/internal/server/api/wire"
)

// backlogAt is the page of an honest signer while a service releases one deposit between any two reads.
func backlogAt(read int) Screened {
	page := Screened{Screened: make([]ScreenedDeposit, wire.MaxPage), Next: wire.MaxPage, More: true}
	for i := range page.Screened {
		d := ScreenedDeposit{Number: uint64(i + 1), Coin: fmt.Sprint("coin:", i), Status: wire.Frozen, ScreenedAmount: 7, FrozenAt: time.Unix(9, 0).UTC()}
		if i < read {
			d.Status, d.ReleasedBy = wire.Released, "ann"
		} else if i < read+2 {
			d.Status, d.ReleasedBy = wire.Releasing, "ann"
		}
		page.Screened[i] = d
	}
	return page
}

func TestScreenedDepositsAreListedWhileTheyAreReleased(t *testing.T) {
	for name, lie := range map[string]func(*Screened){
		"nobody lies":      func(*Screened) {},
		"a false amount":   func(p *Screened) { p.Screened[500].ScreenedAmount++ },
		"a false status":   func(p *Screened) { p.Screened[500].Status = wire.Released },
		"a hidden row":     func(p *Screened) { p.Screened = p.Screened[1:] },
		"a hidden end":     func(p *Screened) { p.Screened, p.Next = p.Screened[:9], 9 },
		"no further pages": func(p *Screened) { p.More = false },
		"a further row":    func(p *Screened) { p.Screened = append(p.Screened, p.Screened[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			var reads atomic.Int64
			calmly(t, func(path string, rank int, line []byte) []byte {
				switch path {
				case "balance":
					return bytes.Replace(line, []byte(`"balance":`), []byte(`"screened":2000,"balance":`), 1)
				case "screened":
					page := backlogAt(int(reads.Add(1)))
					if rank < 2 {
						lie(&page)
					}
					line, _ = json.Marshal(page)
				}
				return line
			}, func(w *world) {
				ctx, cancel := context.WithTimeout(w.Context(), 5*time.Second)
				defer cancel()
				page, err := w.client.Screened(ctx, 0, wire.MaxPage)
				w.must(err)
				if len(page.Screened) != wire.MaxPage || page.Next != wire.MaxPage || !page.More {
					w.Fatalf("%d rows, next %d, more %v", len(page.Screened), page.Next, page.More)
				}
				honest := map[ScreenedDeposit]bool{}
				for read := range int(reads.Load()) + 1 {
					for _, d := range backlogAt(read).Screened {
						honest[d] = true
					}
				}
				for i, d := range page.Screened {
					if !honest[d] || d.Number != uint64(i+1) {
						w.Errorf("no honest signer gave %+v as row %d", d, i)
					}
				}
			})
		})
	}
}
