package wire

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"quorate/internal/core/request"
)

// Params are a call's query parameters.
type Params struct{ url.Values }

// ParseParams reads a query. It refuses a parameter that is not known, and any but id that is repeated.
func ParseParams(query string, known []string) (Params, error) {
	if query == "" {
		return Params{}, nil
	}
	all, err := url.ParseQuery(query)
	if err != nil {
		return Params{}, request.Errorf(request.CodeMalformed, "query", "%.200v", err)
	}
	for name, values := range all {
		if !slices.Contains(known, name) {
			return Params{}, request.Errorf(request.CodeMalformed, "query", "this call has no parameter %.32q", name)
		}
		if len(values) > 1 && name != "id" {
			return Params{}, request.Errorf(request.CodeMalformed, name, "the parameter is given twice")
		}
	}
	return Params{all}, nil
}

// Number reads a parameter between low and high.
func (p Params) Number(name string, absent, low, high uint64) (uint64, error) {
	if !p.Has(name) {
		return absent, nil
	}
	n, err := strconv.ParseUint(p.Get(name), 10, 64)
	if err != nil || n < low || n > high {
		return 0, request.Errorf(request.CodeMalformed, name, "it must be a whole number from %d to %d", low, high)
	}
	return n, nil
}

// Treasuries reads a list of their numbers, and sorts it.
func (p Params) Treasuries(name string) (list []uint32, _ error) {
	for text := range strings.FieldsFuncSeq(p.Get(name), func(r rune) bool { return r == ',' }) {
		n, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return nil, request.Errorf(request.CodeMalformed, name, "give treasuries' numbers, with commas between them")
		}
		list = append(list, uint32(n))
	}
	slices.Sort(list)
	return list, nil
}

// Flag reads a parameter that is true or false.
func (p Params) Flag(name string, absent bool) (bool, error) {
	switch p.Get(name) {
	case "":
		return absent, nil
	case "true":
		return true, nil
	case "false":
		return false, nil
	}
	return false, request.Errorf(request.CodeMalformed, name, "it must be true or false")
}

// FailureHead sets the headers of a call that failed as a whole, and returns its HTTP status.
func FailureHead(h http.Header, e *request.Error) int {
	if !e.Final() {
		// The header counts whole seconds. The body has the finer figure.
		seconds := max(1, (e.RetryAfter+time.Second-1)/time.Second)
		h.Set("Retry-After", strconv.Itoa(int(seconds)))
	}
	switch e.Code {
	case request.CodeBadSignature, request.CodeBadCredential:
		h.Set("WWW-Authenticate", "Bearer")
		return http.StatusUnauthorized
	case request.CodeUnknownRequester, request.CodeKeyNotListed, request.CodeForbidden:
		return http.StatusForbidden
	case request.CodeNotFound:
		return http.StatusNotFound
	case request.CodeCursorExpired:
		return http.StatusGone
	case request.CodeTooLarge:
		return http.StatusRequestEntityTooLarge
	case request.CodeOverloaded:
		return http.StatusTooManyRequests
	}
	if e.Final() {
		return http.StatusBadRequest
	}
	return http.StatusServiceUnavailable
}

// Unbuffered asks a proxy to pass a stream's lines on as they come. By default nginx holds them until it has 4 KiB.
func Unbuffered(h http.Header) { h.Set("X-Accel-Buffering", "no") }
