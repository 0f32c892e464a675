package treasury

import (
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
)

// Recorded reports whether the id of a batch's i-th item has a record, so that ordering it would add none. It
// needs no archive. On a damaged page it reports false: the epoch that orders the batch will meet that too.
func (t *Treasury) Recorded(b *request.Batch, i int) bool {
	defer paged.Catch(new(error))
	var from senders
	if t.findSenders(&from, b, t.errForeign(b), b.Items[i:i+1], t.peek); from[0].err != nil {
		return false
	}
	requester, id := from[0].requester, b.Items[i].ID
	_, found := t.group().records.find(hashID(requester, id), requester, id)
	return found
}
