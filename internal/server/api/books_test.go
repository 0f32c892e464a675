package api

import (
	"crypto/ed25519"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/wire"
)

func TestAReaderSeesEveryRequestUntilItIsRemoved(t *testing.T) {
	h, finance := start(t), chartertest.Key("finance")
	h.expect(h.submission(shop, "?wait=confirmed", pay("theirs", 1000)), "theirs confirmed")
	setReaders := func(version uint64, readers ...charter.Reader) {
		policy := h.Charter().Policy
		policy.Readers = readers
		for member := range h.Charter().Quorum() {
			ok[struct{}](h, h.approval(member, charter.Change{Action: charter.SetPolicy, Version: version, Policy: &policy, Informed: true}, time.Now().Add(time.Hour)))
		}
	}
	setReaders(0, charter.Reader{Name: "finance", Key: finance.Public().(ed25519.PublicKey)})
	h.same(ok[wire.Page](h, h.read(finance, "withdrawals?order=newest&since=2001-01-01", "")).Results, "theirs confirmed")
	h.expect(h.read(finance, "status?requester=shop&id=theirs", ""), "theirs confirmed")
	if told := ok[wire.RulesHistory](h, h.read(finance, "rules/history", "")); len(told.Changes) != 1 || len(told.Changes[0].Voters) != 5 {
		t.Errorf("got %+v", told)
	}
	for id, key := range map[string]ed25519.PrivateKey{"theirs": finance, "": exchange} {
		rows := ok[wire.Statement](h, h.read(key, "statement", "")).Rows
		if last := rows[len(rows)-1]; last.ID != id || (last.Address == "") != (id == "") || last.Change != -1000-last.Fee {
			t.Errorf("got %+v, want the id %q", last, id)
		}
	}
	h.leftOpen(h.submission(finance, "", pay("mine", 1000)), http.StatusForbidden, request.CodeKeyNotListed, "key")
	h.refused(h.read(finance, "handover", ""), http.StatusForbidden, request.CodeForbidden, "key")
	setReaders(1)
	h.refused(h.read(finance, "statement", ""), http.StatusForbidden, request.CodeUnknownRequester, "key")
}

func TestAStatementRefusesBadPeriods(t *testing.T) {
	h := start(t)
	for query, field := range map[string]string{
		"from=yesterday": "from", "to=2027-01-01T00:00:00": "to", "from=2027-01-02&to=2027-01-01": "to", "after=5&until=4": "after", "format=xls": "format",
	} {
		h.refused(h.read(exchange, "statement?"+query, ""), http.StatusBadRequest, request.CodeMalformed, field)
	}
}

func TestOnlyTheLastPageOfCSVCloses(t *testing.T) {
	h, pages := start(t), 0
	for next := "statement?format=csv&limit=40"; next != ""; pages++ {
		answer, err := http.DefaultClient.Do(h.read(exchange, next, ""))
		h.must(err)
		body, err := io.ReadAll(answer.Body)
		h.must(err)
		h.must(answer.Body.Close())
		next, _, _ = strings.Cut(strings.TrimPrefix(answer.Header.Get("Link"), "<"), ">")
		if strings.Contains(string(body), ",closing,") != (next == "") {
			t.Fatalf("the page before %q is %s", next, body)
		}
	}
	if pages != 3 {
		t.Errorf("100 deposits took %d pages of 40", pages)
	}
}

func TestARequestersStatementNamesNoOther(t *testing.T) {
	h := start(t)
	h.expect(h.submission(shop, "?wait=confirmed", pay("theirs", 1000)), "theirs confirmed")
	address := ok[wire.Results](h, h.read(shop, "status?id=theirs", "")).Results[0].Address
	for _, call := range []string{"statement", "statement?format=csv"} {
		for own, key := range map[bool]ed25519.PrivateKey{true: shop, false: exchange} {
			answer, err := http.DefaultClient.Do(h.read(key, call, ""))
			h.must(err)
			text, err := io.ReadAll(answer.Body)
			h.must(errors.Join(err, answer.Body.Close()))
			for _, secret := range []string{"shop", "theirs", address} {
				if strings.Contains(string(text), secret) != own || !strings.Contains(string(text), "payment") {
					t.Errorf("%s, looking for %q in: %s", call, secret, text)
				}
			}
		}
	}
}
