package admin

import (
	"context"
	"errors"
	"fmt"
	"html/template"
	"strings"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
)

// formats are the functions of page.html. Ids never pass through one: they are text.
var formats = template.FuncMap{
	"count": count, "btc": btc, "rate": rate, "wait": wait, "period": period, "several": several, "size": size,
	"first":     func(n int, list []string) []string { return list[:min(n, len(list))] },
	"address":   bitcoin.FormatAddress,
	"hasTx":     func(r request.Record) bool { return r.TxID != bitcoin.TxID{} },
	"when":      func(t request.Time) string { return t.UTC().Format(time.DateTime + " MST") },
	"requester": func(qualified string) string { _, name := request.SplitRequester(qualified); return name },
	"progress":  progress, "why": why, "refusal": request.Refusal,
}

// why puts an error into words for a person.
func why(err error) string {
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Sprintf("the group didn't answer within %v", readTimeout)
	}
	if e, ok := errors.AsType[*request.Error](err); ok {
		return e.Message
	}
	return err.Error()
}

const unknown = "–"

// count writes a whole number with commas.
func count(n any) string {
	text := fmt.Sprintf("%d", n)
	for i := len(text) - 3; i > strings.Count(text, "-"); i -= 3 {
		text = text[:i] + "," + text[i:]
	}
	return text
}

// several writes a number of things.
func several(n any, thing string) string {
	if count(n) != "1" {
		thing += "s"
	}
	return count(n) + " " + thing
}

// period writes a policy's duration as an operator would type it: 24h, and not 24h0m0s.
func period(d time.Duration) string {
	return strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(d.String())
}

// btc writes an amount exactly.
func btc(a bitcoin.Amount) string {
	const satoshis = 100_000_000
	if a < 0 {
		return "-" + btc(-a)
	}
	return fmt.Sprintf("%s.%08d", count(a/satoshis), a%satoshis)
}

func rate(perSecond *float64) string {
	switch {
	case perSecond == nil:
		return unknown
	case 0 < *perSecond && *perSecond < 10:
		return fmt.Sprintf("%.1f", *perSecond)
	}
	return count(int64(*perSecond + 0.5))
}

func wait(d time.Duration) string {
	switch {
	case d <= 0:
		return unknown
	case d < time.Second:
		return fmt.Sprintf("%.1f ms", d.Seconds()*1000)
	}
	return fmt.Sprintf("%.1f s", d.Seconds())
}

func size(bytes uint64) string {
	value, units := float64(bytes)/1024, []string{"KiB", "MiB", "GiB", "TiB"}
	for ; value >= 1024 && len(units) > 1; units = units[1:] {
		value /= 1024
	}
	return fmt.Sprintf("%.1f %s", value, units[0])
}

type milestone struct {
	Status  request.Status
	Reached bool
}

// progress lists the statuses on a request's way.
func progress(status request.Status) (way []milestone) {
	if status == request.Refused {
		return []milestone{{status, true}}
	}
	if status == request.Pending {
		way = []milestone{{status, true}}
	}
	for _, stage := range stages {
		way = append(way, milestone{stage.Ends, status >= stage.Ends})
	}
	return way
}
