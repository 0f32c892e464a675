package request

import (
	"bytes"
	"strings"

	"quorate/internal/base/bitcoin"
)

// readUsual reads a body as the clients write it: sound withdrawals only, with their fields in order, no
// escapes, and at most a space after each colon and comma. It returns nil for any other, which the JSON
// decoder must then judge. That takes four times as long, and every signer reads every body.
func readUsual(d dialect, body []byte) (_ []Withdrawal, retryIfShort bool) {
	count := bytes.Count(body, []byte{'}'}) - 1
	rest, ok := cut(body, `{"withdrawals":`)
	if !ok || count < 1 || count > min(MaxBatch, len(body)/leastItem) {
		return nil, false
	}
	// The ids share an allocation, and so do the scripts.
	var ids strings.Builder
	ids.Grow((len(body) - count*leastItem) * 2 / 3)
	items, scripts := make([]Withdrawal, count), make([]byte, 0, 26*count)
	before := "["
	for i := range items {
		var id, address []byte
		var amount bitcoin.Amount
		if rest, ok = cut(rest, before); ok {
			id, address, amount, rest, ok = cutItem(rest)
		}
		treasury := d.treasury
		if ok && rest[0] == ',' && !d.single {
			treasury, rest, ok = cutTreasury(rest)
		}
		if !ok || rest[0] != '}' {
			return nil, false
		}
		rest = rest[1:]
		ids.Write(id)
		start := len(scripts)
		var err error
		if scripts, err = bitcoin.AppendScript(scripts, d.network, address); err != nil {
			return nil, false
		}
		w := Withdrawal{Treasury: treasury, ID: ids.String()[ids.Len()-len(id):], Script: scripts[start:len(scripts):len(scripts)], Amount: amount}
		if CheckID(w.ID) != nil || checkAmount(amount, bitcoin.Dust(w.Script)) != nil {
			return nil, false
		}
		items[i], before = w, ","
	}
	rest = bytes.TrimRight(rest, " \t\n\r")
	if retryIfShort = !d.single && string(rest) == endWithRetry; !retryIfShort && string(rest) != "]}" {
		return nil, false
	}
	return items, retryIfShort
}

// cutItem cuts an item up to the end of its amount, after which a byte is left. It leaves it to the checks of the address to refuse an escape there.
func cutItem(b []byte) (id, address []byte, amount bitcoin.Amount, rest []byte, ok bool) {
	if b, ok = cut(b, `{"id":`); ok {
		id, b, ok = cutText(b)
	}
	if ok {
		b, ok = cut(b, `"address":`)
	}
	if ok {
		address, b, ok = cutText(b)
	}
	if ok {
		b, ok = cut(b, `"amount":`)
	}
	const maxDigits = 18 // which can't overflow
	digits := 0
	for ; digits < min(len(b), maxDigits) && b[digits]-'0' <= 9; digits++ {
		amount = 10*amount + bitcoin.Amount(b[digits]-'0')
	}
	if !ok || digits == len(b) || b[0] == '0' || bytes.IndexByte(id, '\\') >= 0 {
		return nil, nil, 0, nil, false
	}
	return id, address, amount, b[digits:], true
}

// cutTreasury cuts an item's last field, and leaves its closing brace.
func cutTreasury(b []byte) (treasury uint32, rest []byte, ok bool) {
	if b, ok = cut(b, ","); ok {
		b, ok = cut(b, `"treasury":`)
	}
	end := bytes.IndexByte(b, '}')
	if !ok || end < 0 {
		return 0, nil, false
	}
	treasury, ok = parseNumber(b[:end])
	return treasury, b[end:], ok
}

// cutText cuts a string up to its first quote, and the comma after that.
func cutText(b []byte) (text, rest []byte, ok bool) {
	if len(b) == 0 || b[0] != '"' {
		return nil, nil, false
	}
	end := 1 + bytes.IndexByte(b[1:], '"')
	if end == 0 {
		return nil, nil, false
	}
	rest, ok = cut(b[end+1:], ",")
	return b[1:end], rest, ok
}

// cut removes a prefix, and a space after it if there is one.
func cut(b []byte, prefix string) (rest []byte, ok bool) {
	if len(b) <= len(prefix) || string(b[:len(prefix)]) != prefix {
		return nil, false
	}
	if b[len(prefix)] == ' ' {
		return b[len(prefix)+1:], true
	}
	return b[len(prefix):], true
}
