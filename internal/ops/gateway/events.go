package gateway

import (
	"context"
	"net/http"
	"strings"
	"time"

	"quorate/client"
	"quorate/internal/server/api/wire"
)

// events streams what enough signers agree on, a line each. It ends with an error once they have agreed on nothing, not
// even a cursor, for timeout_ms.
func events(c *call) error {
	after, filter := c.after(), client.Filter{Statuses: c.statuses(), Deposits: c.flag("deposits", true), Transactions: c.flag("transactions", false)}
	filter.Uncredited = c.flag("uncredited", false)
	if c.bad != nil {
		return c.bad
	}
	filter.Requester = c.params.Get("requester")
	var err error
	if filter.Without, err = c.params.Treasuries("without"); err != nil {
		return err
	}
	if !c.params.Has("after") {
		now, err := c.client.Balance(c.ctx)
		if err != nil {
			return err
		}
		after = now.Cursor
	}
	ctx, cancel := context.WithCancel(c.r.Context())
	defer cancel()
	defer context.AfterFunc(c.server.running, cancel)()
	silence, begun := time.AfterFunc(c.timeout, cancel), false
	defer silence.Stop()
	err = c.client.NumberedEvents(ctx, after, filter, func(e client.NumberedEvent) error {
		silence.Stop() // a slow reader has its own limit
		defer silence.Reset(c.timeout)
		if !begun {
			begun = true
			wire.Unbuffered(c.w.Header())
			begin(c.w, http.StatusOK, "application/x-ndjson")
		}
		if err := send(c.w, line(e)); err != nil || e.Cursor == nil {
			return err
		}
		return http.NewResponseController(c.w).Flush()
	})
	if !begun {
		return err
	}
	_ = send(c.w, line(client.Event{Error: wire.NewError(explain(err))})) // the reader may be what failed
	return nil
}

func (c *call) statuses() (list []client.Status) {
	switch names := c.params.Get("status"); names {
	case "":
	case "none":
		return []client.Status{}
	default:
		for name := range strings.SplitSeq(names, ",") {
			list = append(list, c.parseStatus("status", name))
		}
	}
	return list
}
