package payouts

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"quorate/client"
	"quorate/internal/base/sheet"
	"quorate/internal/core/request"
	"quorate/internal/ops/listing"
	"quorate/internal/server/api/wire"
)

const (
	// recent is how many of the group's latest requests are always searched. That takes under a second.
	recent = 100_000
	// ownRecent is how many of the requester's own are read, though other treasuries have made millions since.
	ownRecent = 10_000
	// requestsPerRow is about how many requests can be listed in the time that a row's look-ups take.
	requestsPerRow = 20
	widestPadding  = 20 // digits, with leading zeros
)

// readHistory shows see the earlier requests that new rows may repeat. Signers have no index by
// payment, so it lists them all. Where that would take long, it lists the recent ones, and looks up
// the ids that each row most likely had.
func (s *search) readHistory(ctx context.Context, see func([]client.Result)) error {
	var from uint64
	if !slices.ContainsFunc(s.fresh, func(row int) bool { return hasManyOriginals(s.Rows[row].ID) }) {
		var err error
		if from, err = startOfLast(ctx, s.client, uint64(recent+requestsPerRow*len(s.fresh))); err != nil {
			return err
		}
	}
	read := 0
	take := func(results []client.Result) {
		see(results)
		s.count(len(results))
		read += len(results)
	}
	for page, err := range listing.PagesAfter(ctx, s.client.List, from) {
		if err != nil {
			return err
		}
		take(page.Results)
	}
	if from == 0 {
		return nil
	}
	if err := readBack(ctx, s.client, from, ownRecent-read, take); err != nil {
		return err
	}
	for rows := range slices.Chunk(s.fresh, window) {
		var ids []string
		for _, row := range rows {
			ids = append(ids, likelyOriginals(s.Rows[row].ID, s.file.idLast && row == s.fresh[0])...)
		}
		found, err := lookUp(ctx, s.client, ids, s.count)
		if err != nil {
			return err
		}
		see(found)
	}
	return nil
}

// readBack shows see at least n requests before a cursor, or all of them, the newest first. A short page is not the
// last: signers cut one short to bound their work, as on records that lie scattered over the archive.
func readBack(ctx context.Context, c Client, cursor uint64, n int, see func([]client.Result)) error {
	for page := (client.Page{Next: cursor + 1, More: true}); n > 0 && page.More; n -= len(page.Results) {
		var err error
		if page, err = c.List(ctx, client.Query{After: page.Next, Limit: wire.MaxPage, Newest: true}); err != nil {
			return err
		}
		see(page.Results)
	}
	return nil
}

// startOfLast returns a cursor that lies at least n of the group's numbers before the list's end, and not many more, or 0.
func startOfLast(ctx context.Context, c Client, n uint64) (uint64, error) {
	var from uint64
	for step, growing := n/2, true; step >= n/2; {
		page, err := c.List(ctx, client.Query{After: from + step + n, Limit: 1})
		if err != nil {
			return 0, err
		}
		if page.More {
			from += step
		}
		if growing = growing && page.More; growing {
			step *= 2
		} else {
			step /= 2
		}
	}
	return from, nil
}

// hasManyOriginals reports whether a spreadsheet may have made an id of more others than can be
// looked up, as it does a date or a rounded number.
func hasManyOriginals(id string) bool {
	if isDigits(id) {
		return len(id) > spreadsheetDigits && strings.Trim(id[spreadsheetDigits:], "0") == ""
	}
	return sheet.MayBeValue(strings.ToLower(id))
}

// likelyOriginals returns an id without the words and marks at its ends, and with the spaces,
// apostrophe or zeros that it may have lost. If it is cuttable, they include all its starts.
func likelyOriginals(id string, cuttable bool) []string {
	isMark := func(r rune) bool { return !isDigit(byte(r)) && (r|0x20 < 'a' || r|0x20 > 'z') }
	bare := strings.TrimSpace(id)
	ids := []string{bare, "'" + bare, " " + bare, bare + " ", " " + bare + " ", "  " + bare, bare + "  ", strings.TrimFunc(id, isMark), strings.ToLower(id), strings.ToUpper(id)}
	for i, r := range id {
		if isMark(r) {
			ids = append(ids, id[:i], id[i+1:])
		} else if cuttable {
			ids = append(ids, id[:i])
		}
	}
	for number := strings.TrimLeft(id, "0"); isDigits(id) && len(number) <= widestPadding; number = "0" + number {
		ids = append(ids, number)
	}
	if isDigits(id) {
		ids = append(ids, notationsOf(id)...)
	}
	ids = append(ids, formOf(id).rounded()...)
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(other string) bool { return other == id || request.CheckID(other) != nil })
}

// notationsOf returns the usual other ways to write a whole number, which a spreadsheet doesn't keep.
func notationsOf(number string) []string {
	ids := []string{"+" + number, number + ".0", number + ".00"}
	for zeros := 0; ; zeros++ {
		ids = append(ids, fmt.Sprint(number, "e", zeros), fmt.Sprint(number, "E", zeros))
		var round bool
		if number, round = strings.CutSuffix(number, "0"); !round {
			return ids
		}
	}
}
