package api

import (
	"math"
	"unicode/utf8"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

const (
	cutMark = "…"
	// besidesReason is the most that a rejection adds to a list, besides the text of its reason.
	besidesReason = len(`[{"by":"","reason":"`+cutMark+`"}]`) + charter.MaxName
)

// appendShortRejections appends a list of at most [wire.ShortRejections] bytes. If the whole takes more, each reason gets an
// equal share. Clients compare the lists of several signers, so the cut depends on nothing but the list.
func appendShortRejections(dst []byte, all []request.Rejection) []byte {
	whole := appendRejections(dst, all, math.MaxInt)
	if len(whole)-len(dst) <= wire.ShortRejections {
		return whole
	}
	return appendRejections(whole[:len(dst)], all, wire.ShortRejections/len(all)-besidesReason)
}

func appendRejections(dst []byte, all []request.Rejection, share int) []byte {
	dst = append(dst, '[')
	for i, no := range all {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = append(appendPlain(dst, `{"by":`, no.By), `,"reason":"`...)
		dst = append(appendReason(dst, no.Reason, share), `"}`...)
	}
	return append(dst, ']')
}

// appendReason takes one that [request.CheckReason] accepts. It escapes commas and brackets too, which earlier clients
// count as values wherever they stand.
func appendReason(dst []byte, reason string, share int) []byte {
	start := len(dst)
	for _, r := range reason {
		before := len(dst)
		switch r {
		case '"', '\\':
			dst = append(dst, '\\', byte(r))
		case ',':
			dst = append(dst, `\u002c`...)
		case '[':
			dst = append(dst, `\u005b`...)
		default:
			dst = utf8.AppendRune(dst, r)
		}
		if len(dst)-start > share {
			return append(dst[:before], cutMark...)
		}
	}
	return dst
}
