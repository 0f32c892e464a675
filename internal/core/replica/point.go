package replica

import (
	"errors"
	"fmt"
	"time"

	"quorate/internal/core/group"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// Point is what an operator is shown of a restored signer's state, before it says that the group went no further.
type Point struct {
	Name    string    // see [group.Member.Point]
	Time    time.Time // the group's, at the last epoch; zero if it has had none
	Last    *LastRequest
	Further string // the peers that say that they have decided later epochs
}

// LastRequest is the latest that a state has recorded.
type LastRequest struct {
	Number                 uint64
	Requester, ID, Summary string
}

// Books are what a [Point] is read from. Every plan has these.
type Books interface {
	Time() time.Time
	Requests() uint64
	Request(number uint64) (request.Record, error)
}

// ErrNoPoint is for a restored signer that has no state.
var ErrNoPoint = errors.New("this signer has no state yet, and waits for a peer's; see 'quorate health', and try again")

// Point is [ReadPoint] for the replica.
func (r *Replica) Point() (Point, error) {
	if r.running == nil {
		return Point{}, ErrNoPoint
	}
	if r.running.plan.Lent() {
		return Point{}, group.ErrEarly
	}
	return ReadPoint(r.cfg.Committee, r.member, planBooks{r.running.plan})
}

// planBooks are the [Books] of a running plan, which must be at home.
type planBooks struct{ plan *plan.Runner }

func (b planBooks) Time() time.Time  { return b.plan.Status().First.Summary.Time }
func (b planBooks) Requests() uint64 { return b.plan.Status().Requests }

func (b planBooks) Request(number uint64) (record request.Record, err error) {
	err = b.plan.ReadNow(func(v *plan.View) error {
		record, err = v.Request(number)
		return err
	})
	return record, err
}

// ReadPoint describes the state of a member that has one. It fails if something speaks against the member's copy.
func ReadPoint(ch *charter.Committee, m *group.Member, books Books) (Point, error) {
	if veto := m.Copies().Veto; veto.Stands() {
		return Point{}, errors.New(explainVeto(ch, veto))
	}
	if err := m.Unwitnessed(); err != nil {
		return Point{}, err
	}
	p := Point{Name: m.Point(), Further: namesIn(ch, m.Further())}
	if t := books.Time(); t.Unix() > 0 {
		p.Time = t
	}
	if books.Requests() == 0 {
		return p, nil
	}
	last, err := books.Request(books.Requests())
	if err != nil {
		return Point{}, fmt.Errorf("read the last request: %w", err)
	}
	p.Last = &LastRequest{books.Requests(), last.Requester, last.ID, fmt.Sprintf("%d satoshis, %v", last.Amount, last.Status)}
	return p, nil
}

func explainVeto(ch *charter.Committee, v group.Veto) string {
	outOfDate := fmt.Sprintf(", so its operator's word doesn't count. It catches up once the group runs. "+
		"If fewer than %d other operators can give theirs, salvage the group", ch.Charter.Quorum())
	switch {
	case v.Ahead:
		return "this signer's own backup goes further than the point that the copies lead to, so that point is too early. " +
			"Tell the other operators. Unless the point moves on, stop this signer, move its folder away, and run 'quorate backup restore'"
	case v.Lapsed:
		return "this signer went on without the backup that it was restored from" + outOfDate +
			". Or, if enough backups are current, start it on an empty folder, where the word counts"
	case v.Outrun:
		return "this signer has signed later blocks than its copy had" + outOfDate
	}
	return fmt.Sprintf("these peers say that they hold later blocks of this signer than its copy has: %s. "+
		"If that is still so after %v, the copy is out of date%s", namesIn(ch, v.Objectors), group.ProveWithin, outOfDate)
}
