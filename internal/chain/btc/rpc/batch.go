package rpc

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/btcsuite/btcd/btcjson"
)

const (
	// postBytes bounds a post of several calls. By default nginx takes 1 MiB, and btcd what it can read in ten seconds.
	postBytes = 256 << 10
	// The answer to several calls has the lower bound. One call can't be split, and a mempool's list may be long.
	sharedAnswerBytes, answerBytes = 16 << 20, 256 << 20
)

// errTooLarge is the code of the refusal that stands in for the answer to a call which is too large even alone.
const errTooLarge btcjson.RPCErrorCode = http.StatusRequestEntityTooLarge

// perhapsTooLarge marks a failure that a smaller post may not meet. Not every proxy says 413: some hang up, or send a page.
type perhapsTooLarge struct{ error }

func (e perhapsTooLarge) Unwrap() error { return e.error }

// forbidden marks the failure of a call that the node doesn't allow this user, who may be allowed others.
type forbidden struct{ error }

func (e forbidden) Unwrap() error { return e.error }

// batch calls a method with each list of parameters, in order, and returns an answer for each. After an error it returns
// the answers so far. A post that may have been too large is made again with half its calls, since each is safe to repeat.
func (c *Client) batch(ctx context.Context, method string, params [][]any) (answers []btcjson.Response, _ error) {
	calls, err := encode(method, params)
	if err != nil {
		return nil, err
	}
	for limit := postBytes; len(answers) < len(calls); {
		some, size := leading(calls[len(answers):], limit)
		more, err := c.exchange(ctx, method, some, len(answers))
		if _, halve := errors.AsType[perhapsTooLarge](err); halve && len(some) > 1 {
			limit = size / 2
		} else if err != nil {
			return answers, err
		}
		answers = append(answers, more...)
	}
	return answers, nil
}

// encode numbers the calls from 0.
func encode(method string, params [][]any) ([][]byte, error) {
	calls := make([][]byte, len(params))
	for i, p := range params {
		call, err := btcjson.NewRequest(btcjson.RpcVersion2, i, method, p)
		if err == nil {
			calls[i], err = json.Marshal(call)
		}
		if err != nil {
			return nil, err
		}
	}
	return calls, nil
}

// leading returns as many calls as fit in limit bytes, and at least one.
func leading(calls [][]byte, limit int) (some [][]byte, size int) {
	for i, call := range calls {
		if i > 0 && size+len(call)+1 > limit {
			return calls[:i], size
		}
		size += len(call) + 1
	}
	return calls, size
}

// exchange makes one post of calls that are numbered from first.
func (c *Client) exchange(ctx context.Context, method string, calls [][]byte, first int) (answers []btcjson.Response, _ error) {
	body, limit := slices.Concat([]byte("["), bytes.Join(calls, []byte(",")), []byte("]")), int64(answerBytes)
	if len(calls) > 1 {
		limit = sharedAnswerBytes
	}
	status, text, err := c.post(ctx, body, limit)
	switch {
	case err != nil:
		return nil, err
	case status == http.StatusUnauthorized:
		return nil, c.Unfit("refuses the credentials of %s (HTTP %d)", c.endpoint.secretFile(), status)
	case status == http.StatusForbidden:
		return nil, forbidden{c.Unfit("forbids %s (HTTP %d): add that call to the node's rpcwhitelist, and see that rpcallowip and any proxy admit this host", method, status)}
	case status == http.StatusServiceUnavailable:
		return nil, c.noAnswer(fmt.Sprintf("HTTP %d: the node is busy, or down behind its proxy", status))
	case status == http.StatusRequestEntityTooLarge && len(calls) == 1:
		why := fmt.Sprintf("the node or its proxy takes no call of %d bytes (HTTP %d): raise its limit, which in nginx is client_max_body_size", len(body), status)
		return []btcjson.Response{{Error: btcjson.NewRPCError(errTooLarge, why)}}, nil
	case json.Unmarshal(text, &answers) != nil:
		return nil, perhapsTooLarge{c.noAnswer(fmt.Sprintf("%s: HTTP %d: %.200q", method, status, text))}
	case len(answers) != len(calls):
		return nil, perhapsTooLarge{c.noAnswer(fmt.Sprintf("%d answers to %d calls", len(answers), len(calls)))}
	}
	slices.SortFunc(answers, func(a, b btcjson.Response) int { return cmp.Compare(numberOf(a), numberOf(b)) }) // JSON-RPC allows any order
	for i, a := range answers {
		if numberOf(a) != float64(first+i) {
			return nil, c.noAnswer("the answers' ids are not those of the calls")
		}
		if a.Error != nil && a.Error.Code == btcjson.ErrRPCInWarmup {
			return nil, c.noAnswer(a.Error.Message)
		}
	}
	return answers, nil
}

// numberOf returns an answer's id, or -1 if that is no number.
func numberOf(a btcjson.Response) float64 {
	if a.ID != nil {
		if number, ok := (*a.ID).(float64); ok {
			return number
		}
	}
	return -1
}
