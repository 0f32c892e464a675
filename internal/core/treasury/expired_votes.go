package treasury

import (
	"time"

	"quorate/internal/core/request"
)

// CountsExpiredVote reports whether the rules of a treasury, or of [request.All], show an approval that has expired by
// now, since the group's time is earlier. It reports false for a treasury that can't be read.
func (t *Treasury) CountsExpiredVote(n uint32, now time.Time) bool {
	from, to := t.group().market.now, now.UnixMilli()
	if n == request.All {
		return t.group().roster.rules.Peek().Expires(from, to)
	}
	a, err := t.Account(n)
	return err == nil && a.rules.Expires(from, to)
}
