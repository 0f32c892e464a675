package api

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// hurried is a signer whose first read sees a request that the order has yet to date.
type hurried struct {
	Group
	settle func()
}

func (g hurried) View(ctx context.Context, read func(*plan.View) error) error {
	g.settle()
	return g.Group.View(ctx, read)
}

// undated returns a group with one request that has no time yet.
func undated(t *testing.T) *harness {
	h := start(t)
	h.orderUndated("a")
	return h
}

func (h *harness) orderUndated(id string) {
	b, err := request.ParseFor(0, h.Charter().Network, [32]byte(shop[32:]), [64]byte{}, []byte(pay(id, 1000)))
	h.must(err)
	h.OrderOnly(b)
}

func TestAListWaitsForItsRequestsTimes(t *testing.T) {
	h := undated(t)
	h.served = hurried{h.Group, func() { h.Deposit(0, 0) }}
	if r := ok[wire.Page](h, h.read(shop, "withdrawals", "")).Results[0]; r.ReceivedAt.IsZero() {
		t.Errorf("it lists %+v", r)
	}
}

// unordered is a signer whose order stands still, though it can show statuses.
type unordered struct{ Group }

func (unordered) View(context.Context, func(*plan.View) error) error {
	return context.DeadlineExceeded
}

func TestAListThatCannotBeDatedFails(t *testing.T) {
	h := undated(t)
	h.served = unordered{h.Group}
	answer, err := http.DefaultClient.Do(h.read(shop, "withdrawals", ""))
	h.must(err)
	if h.must(answer.Body.Close()); answer.StatusCode < http.StatusInternalServerError {
		t.Errorf("the list has status %d", answer.StatusCode)
	}
	ok[wire.Results](h, h.read(shop, "status?id=a", ""))
}

func TestReadsWaitForTimesThatTakeSeveralViews(t *testing.T) {
	for _, path := range []string{"withdrawals", "status?id=a"} {
		h, views := undated(t), 0
		h.served = hurried{h.Group, func() {
			if views++; views == 3 {
				h.Deposit(0, 0)
			} else {
				h.orderUndated(fmt.Sprint("later-", views))
			}
		}}
		if r := ok[wire.Page](h, h.read(shop, path, "")).Results[0]; r.ReceivedAt.IsZero() {
			t.Errorf("%s shows %+v", path, r)
		}
	}
}

func TestAnAnswerThatLacksATimeSaysSo(t *testing.T) {
	h := undated(t)
	h.served = unordered{h.Group}
	if r := ok[wire.Results](h, h.read(shop, "status?id=a&id=b", "")).Results; !r[0].Undated || r[1].Undated {
		t.Errorf("while the order stands still: %+v", r)
	}
	h.Deposit(0, 0)
	if r := ok[wire.Results](h, h.read(shop, "status?id=a", "")).Results[0]; r.Undated || r.LacksFigures() {
		t.Errorf("afterwards: %+v", r)
	}
}

func TestAListSinceATimeSkipsNoRequestThatHasNoneYet(t *testing.T) {
	for _, order := range []string{"oldest", "newest"} {
		path := "withdrawals?since=2100-01-01&order=" + order
		h := undated(t)
		h.served = unordered{h.Group}
		answer, err := http.DefaultClient.Do(h.read(shop, path, ""))
		h.must(err)
		if h.must(answer.Body.Close()); answer.StatusCode < http.StatusInternalServerError {
			t.Errorf("%s first: while the order stands still, the list has status %d", order, answer.StatusCode)
		}

		h = undated(t)
		h.served = hurried{h.Group, func() {
			h.Deposit(0, 0)
			h.orderUndated("later")
		}}
		if p := ok[wire.Page](h, h.read(shop, path, "")); len(p.Results) > 0 || p.Next != 1 || p.More {
			t.Errorf("%s first: once one of two requests is dated, the page is %+v", order, p)
		}
	}
}
