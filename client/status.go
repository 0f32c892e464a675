package client

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

const (
	pollHold    = 500 * time.Millisecond // short, because a frozen signer looks the same meanwhile
	receiptWait = 2 * time.Second        // for a missing receipt: twice what a signer gives its peers
)

// Status returns a result for each id, in order. An id that the group doesn't know has the status
// Unknown, which is not final: a copy of it may still be on its way.
//
// If the group can't tell whether an id is this requester's, that result's Error has CodeAmbiguous. Status
// then returns the first such error together with all the results.
func (c *Client) Status(ctx context.Context, ids ...string) ([]Result, error) {
	results, err := c.inParts(ids, func(part []ref) ([]word, error) { return c.lookUpWithReceipts(ctx, part) })
	if c.keepReceipts {
		ctx, cancel := context.WithTimeout(ctx, receiptWait)
		defer cancel()
		_ = c.Itemize(ctx, results) // a receipt stands even if too few signers are left to vouch for the figures
	}
	return results, err
}

// StatusOf is Status for the ids of any requester, with a key that may read everyone's.
func (c *Client) StatusOf(ctx context.Context, requester string, ids ...string) ([]Result, error) {
	reader := *c
	reader.whose = requester
	return reader.Status(ctx, ids...)
}

// lookUpWithReceipts asks every signer once if a receipt that is to be kept is missing, since those that
// were believed may be liars, or of release 0.2.0.
func (c *Client) lookUpWithReceipts(ctx context.Context, ids []ref) ([]word, error) {
	words, err := c.lookUp(ctx, ids, Unknown)
	if err != nil || !c.keepReceipts || !slices.ContainsFunc(words, lacksReceipt) {
		return words, err
	}
	ctx, cancel := context.WithTimeout(ctx, receiptWait)
	defer cancel()
	try, answers := c.tryLookUp(ids, Unknown), make(chan []word, len(c.signers()))
	for _, e := range c.signers() {
		go func() {
			said, _ := try(ctx, e)
			answers <- said
		}()
	}
	for left := len(c.signers()); left > 0 && slices.ContainsFunc(words, lacksReceipt); left-- {
		for i, said := range <-answers {
			if lacksReceipt(words[i]) && said.status == words[i].status && said.supports(&words[i]) {
				words[i].receipt = said.receipt
			}
		}
	}
	return words, nil
}

func lacksReceipt(w word) bool {
	_, provable := w.status.Chain()
	return provable && w.receipt == ""
}

// StatusVia is Status with one try at one signer, whose answer it believes.
func (c *Client) StatusVia(ctx context.Context, signer int, ids ...string) ([]Result, error) {
	return c.inParts(ids, func(part []ref) ([]word, error) { return readVia(ctx, c, signer, c.tryLookUp(part, Unknown)) })
}

func (c *Client) inParts(ids []string, lookUp func([]ref) ([]word, error)) ([]Result, error) {
	if c.treasury == All {
		return nil, errWhichTreasury
	}
	refs := make([]ref, len(ids))
	for i, id := range ids {
		refs[i] = ref{c.treasury, id}
		if bad := request.CheckID(id); bad != nil {
			return nil, bad
		}
	}
	var ambiguous error
	results := make([]Result, 0, len(ids))
	for part := range slices.Chunk(refs, maxBatch) {
		words, err := lookUp(part)
		if err != nil {
			return nil, err
		}
		for i := range words {
			results = append(results, words[i].result())
			if ambiguous == nil && words[i].objection != nil {
				ambiguous = fmt.Errorf("%q: %w", words[i].id, words[i].objection)
			}
		}
	}
	return results, ambiguous
}

// lookUp returns a believed word for each id. Unless wait is Unknown, signers hold the call briefly
// for that status.
func (c *Client) lookUp(ctx context.Context, ids []ref, wait Status) ([]word, error) {
	var hold time.Duration
	if wait != Unknown {
		hold = pollHold
	}
	return c.believe(ctx, len(ids), c.tryLookUp(ids, wait), hold)
}

// believe tries signers until it has a believed word on each of n requests.
func (c *Client) believe(ctx context.Context, n int, t try[[]word], hold time.Duration) ([]word, error) {
	weakQuorum := c.charter.WeakQuorum()
	believed, ballots, need := make([]word, n), make([]ballot, n), weakQuorum
	q := question[[]word]{weight: 1 + n/8, hold: hold, try: func() try[[]word] { return t }, need: func() int { return need }}
	q.heard = func(signer int, words []word) {
		var dissenters signerSet
		need = 0
		for i := range words {
			if believed[i].id != "" {
				continue
			}
			ballots[i].add(signer, &words[i])
			w, ok := ballots[i].believed(c.counts())
			if ok {
				believed[i], dissenters = w, dissenters|ballots[i].dissenters(&w)
			} else {
				need = max(need, ballots[i].need(weakQuorum))
			}
		}
		c.router.shunAll(dissenters)
	}
	q.forget = func() { clear(ballots) }
	return believed, consult(ctx, c, q)
}

// tryLookUp asks for receipts only if they are to be kept. Each result may need one of its own, and
// checking those costs more than asking several signers does.
func (c *Client) tryLookUp(ids []ref, wait Status) try[[]word] {
	treasury, body := statusBody(ids)
	m := message{path: "status", query: url.Values{}, body: body}
	if wait != Unknown {
		m.query = url.Values{"wait": {wait.String()}, "timeout_ms": {strconv.FormatInt(pollHold.Milliseconds(), 10)}}
	}
	if c.whose != "" {
		m.query.Set("requester", c.whose)
	}
	if c.keepReceipts {
		m.query.Set("receipts", "true")
		c.learnName(ids[0].treasury)
	}
	return func(ctx context.Context, e *endpoint) ([]word, error) {
		got, err := fetch[wire.Results](ctx, e.at(treasury), m)
		if err != nil {
			return nil, err
		}
		if !fitsRead(got.Results, ids) {
			return nil, errMisfit
		}
		return c.statuses(ctx, e, &got), nil
	}
}

// statusBody returns a question about requests, and the treasury at whose path to ask it.
func statusBody(ids []ref) (treasury uint32, body []byte) {
	treasury, body = ids[0].treasury, []byte(`{"ids":[`)
	for _, r := range ids {
		if body = append(request.AppendID(body, r.id), ','); r.treasury != treasury {
			treasury = All
		}
	}
	if treasury == All {
		body = append(body[:len(body)-1], `],"treasuries":[`...)
		for _, r := range ids {
			body = append(strconv.AppendUint(body, uint64(r.treasury), 10), ',')
		}
	}
	return treasury, append(body[:len(body)-1], "]}"...)
}

// fitsRead reports whether an honest signer could answer a read of the ids so.
func fitsRead(results []Result, ids []ref) bool {
	if len(results) != len(ids) {
		return false
	}
	for i, id := range ids {
		r := &results[i]
		sound := (r.Status == Refused) == (r.Error != nil)
		if r.Status == Unknown && r.Error != nil {
			w := wordOf(r)
			sound = w.reason() == CodeAmbiguous || w.unreadable()
		}
		if !sound || !about(r, id) {
			return false
		}
	}
	return true
}

func (c *Client) statuses(ctx context.Context, from *endpoint, got *wire.Results) []word {
	if c.keepReceipts {
		c.awaitNames(ctx, got.Results)
	} else {
		got.Receipts = nil
	}
	t, err := c.examine(from.era, got, nil)
	owed := func(w word) bool { return lacksReceipt(w) && c.requesterOf(w.ref()) != "" }
	if err != nil || c.keepReceipts && slices.ContainsFunc(t.words, owed) {
		c.router.shun(from.signer)
	}
	for i := range t.words {
		// A receipt shows that a status was reached, and not that it is the latest.
		w := &t.words[i]
		w.proved, w.retry = w.proved && w.status.Final(), false
	}
	return t.words
}
