package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"quorate/client"
	"quorate/internal/server/api/wire"
)

// Unconfirmed deposits are not events: the group gives them no order, and keeps no history of them. So the gateway polls
// their list, and posts what has changed. It keeps two invariants:
//
//   - A deposit is stored before the back end hears of it. So each that it has heard of ends as credited, frozen or dropped,
//     even if that happens while the gateway is down.
//   - A deposit is called dropped only if it has left the list, the group's events since have no credit for it, and it was never frozen.
//
// These webhooks run beside the others. A credit waits only for an open post about its own deposit: see [herald].

const (
	// maxNotices bounds the deposits that are followed. While the back end is down, those that were dropped pile up.
	maxNotices = 2 * wire.MaxUnconfirmed

	typeSeen    = "unconfirmed.seen"
	typeDropped = "unconfirmed.dropped"
	typeFrozen  = "unconfirmed.frozen"
)

// A notice is the latest webhook about one deposit. It replaces any earlier one that the back end has yet to take.
type notice struct {
	ID   string                    `json:"id"`
	Type string                    `json:"type"`
	Data client.UnconfirmedDeposit `json:"data"`
}

func newNotice(kind string, d client.UnconfirmedDeposit) *followed {
	return &followed{Notice: notice{"unc_" + rand.Text(), kind, d}}
}

type followed struct {
	Notice notice `json:"notice"`
	Taken  bool   `json:"taken,omitzero"`
}

// previewState is the stored part of a [Preview].
type previewState struct {
	Events   string               `json:"events"`   // whose they are, as in [Cursor]
	Cursor   uint64               `json:"cursor"`   // no event up to here credits any of the deposits
	Deposits map[string]*followed `json:"deposits"` // by outpoint
}

// Preview posts webhooks about unconfirmed deposits.
type Preview struct {
	*herald
	path string
	previewState
	stored []byte // the deposits, as the file has them
}

// NewPreview posts to a webhook's endpoint, and goes on from what the folder has.
func NewPreview(s *State, of *Webhook) (*Preview, error) {
	p := &Preview{herald: newHerald(of, ofUnconfirmed), path: s.Path(PreviewFile), previewState: previewState{Events: of.eventsName(), Deposits: map[string]*followed{}}}
	return p, loadPolled(p.path, "unconfirmed deposit", &p.previewState, func() bool {
		return p.Events == of.eventsName() && p.Deposits != nil && !slices.Contains(slices.Collect(maps.Values(p.Deposits)), nil)
	})
}

func (p *Preview) run(ctx context.Context) error {
	p.repeat(ctx, func(ctx context.Context) error {
		if err := p.poll(ctx); err != nil { // a notice may then be older than its deposit's credit
			return err
		}
		return p.deliver(ctx)
	})
	return nil
}

func outpointOf(txid string, index uint32) string { return fmt.Sprint(txid, ":", index) }

// poll brings the notices up to date.
func (p *Preview) poll(ctx context.Context) error {
	before, err := timed(ctx, p.of.Client.Balance)
	if err != nil {
		return err
	}
	now, err := timed(ctx, p.of.Client.Unconfirmed)
	if err != nil {
		return err
	}
	if len(p.Deposits) == 0 {
		p.Cursor = before.Cursor
	}
	gone := maps.Clone(p.Deposits)
	for _, d := range now.Deposits {
		if !d.Dropped {
			p.see(d)
			delete(gone, outpointOf(d.TxID, d.Index))
		}
	}
	if err := p.settle(ctx, gone, now.OmitsUpTo); err != nil {
		return err
	}
	p.Cursor = before.Cursor
	return nil
}

func (p *Preview) see(d client.UnconfirmedDeposit) {
	at := outpointOf(d.TxID, d.Index)
	if f := p.Deposits[at]; f == nil && len(p.Deposits) < maxNotices || f != nil && f.Notice.Data != d {
		p.Deposits[at] = newNotice(typeSeen, d)
	}
}

// settle finds out what became of deposits that have left the list. One that a full list may omit is left open.
func (p *Preview) settle(ctx context.Context, gone map[string]*followed, omitted int64) error {
	if len(gone) == 0 {
		return nil
	}
	if err := p.forgetCredited(ctx, treasuriesOf(gone)); err != nil {
		return err
	}
	maps.DeleteFunc(gone, func(at string, f *followed) bool { return p.Deposits[at] == nil || f.Notice.Type != typeSeen })
	counts, err := screenedCounts(ctx, p.of.Client, treasuriesOf(gone))
	if err != nil {
		return err
	}
	outpoints := slices.Collect(maps.Keys(gone))
	statuses, err := readEach(ctx, outpoints, func(ctx context.Context, at string) (string, error) {
		if d := gone[at].Notice.Data; counts[d.Treasury] > 0 {
			return p.screenedStatus(ctx, d)
		}
		return "", nil
	})
	if err != nil {
		return err
	}
	for i, at := range outpoints {
		switch d := gone[at].Notice.Data; {
		case statuses[i] == wire.Released: // since the events were read
			delete(p.Deposits, at)
		case statuses[i] != "":
			p.Deposits[at] = newNotice(typeFrozen, d)
		case d.ExpectedAmount > omitted:
			d.Confirmations, d.Dropped = 0, true
			p.Deposits[at] = newNotice(typeDropped, d)
		}
	}
	return nil
}

func treasuriesOf(deposits map[string]*followed) []uint32 {
	treasuries := map[uint32]bool{}
	for _, f := range deposits {
		treasuries[f.Notice.Data.Treasury] = true
	}
	return slices.Collect(maps.Keys(treasuries))
}

// screenedStatus returns "" for a deposit that was never frozen.
func (p *Preview) screenedStatus(ctx context.Context, d client.UnconfirmedDeposit) (string, error) {
	found, err := timed(ctx, func(ctx context.Context) (client.ScreenedDeposit, error) {
		return p.of.Client.Treasury(d.Treasury).ScreenedDeposit(ctx, outpointOf(d.TxID, d.Index))
	})
	if err != nil && explain(err).Code == client.CodeNotFound {
		return "", nil
	}
	return found.Status, err
}

// forgetCredited reads some treasuries' events up to the present.
func (p *Preview) forgetCredited(ctx context.Context, treasuries []uint32) error {
	now, err := timed(ctx, p.of.Client.Balance)
	if err != nil {
		return err
	}
	ended, err := readEach(ctx, treasuries, func(ctx context.Context, treasury uint32) ([]string, error) {
		return p.ended(ctx, treasury, now.Cursor)
	})
	for _, at := range slices.Concat(ended...) {
		delete(p.Deposits, at)
	}
	return err
}

var errReached = errors.New("the events have reached the cursor")

// ended returns those of a treasury's deposits that its events up to a cursor credit. If the key may no longer read those,
// nothing more can be said of any, and it returns them all.
func (p *Preview) ended(ctx context.Context, treasury uint32, until uint64) (outpoints []string, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(defaultTimeout, cancel) // there may be days of events
	defer silence.Stop()
	err := p.of.Client.Treasury(treasury).Events(ctx, p.Cursor, client.Filter{Statuses: []client.Status{}, Deposits: true}, func(e client.Event) error {
		silence.Reset(defaultTimeout)
		if e.Cursor != nil && *e.Cursor >= until {
			return errReached
		}
		if d := e.Deposit; d != nil && p.Deposits[outpointOf(d.TxID, d.Index)] != nil {
			outpoints = append(outpoints, outpointOf(d.TxID, d.Index))
		}
		return nil
	})
	switch code := explain(err).Code; {
	case errors.Is(err, errReached):
	case code == client.CodeUnknownRequester || code == client.CodeCursorAhead:
		for at, f := range p.Deposits {
			if f.Notice.Data.Treasury == treasury {
				outpoints = append(outpoints, at)
			}
		}
	default:
		return nil, err
	}
	return outpoints, nil
}

// deliver tries each notice that the back end has yet to take, those of drops first. An answer to one holds up no other.
func (p *Preview) deliver(ctx context.Context) (failed error) {
	if err := p.store(); err != nil {
		return err
	}
	due := slices.SortedFunc(maps.Keys(p.Deposits), func(a, b string) int {
		return cmp.Or(cmp.Compare(p.Deposits[a].Notice.Type, p.Deposits[b].Notice.Type), cmp.Compare(a, b))
	})
	for _, at := range due {
		f := p.Deposits[at]
		if f.Taken {
			continue
		}
		err := p.post(ctx, at, f.Notice.ID, f.Notice)
		if errors.Is(err, errCredited) { // the next poll forgets it
			continue
		}
		f.Taken, failed = err == nil, cmp.Or(failed, err)
		if f.Taken && f.Notice.Type != typeSeen {
			delete(p.Deposits, at)
		}
		if holdsUpAll(err) {
			failed = err // it says how long to wait
			break
		}
	}
	return errors.Join(failed, p.store())
}

// store writes the file if a notice has changed. An old cursor in it only makes the next start read more events.
func (p *Preview) store() error {
	deposits, err := json.Marshal(p.Deposits, json.Deterministic(true))
	if err != nil || bytes.Equal(deposits, p.stored) {
		return err
	}
	if err := replace(p.path, line(p.previewState)); err != nil {
		return fmt.Errorf("storing the unconfirmed deposits: %w", err)
	}
	p.stored = deposits
	return nil
}
