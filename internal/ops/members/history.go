package members

import "quorate/internal/identity/charter"

// History follows a group's changes of rules, oldest first, and says under which committee each was voted.
//
// No amendment takes effect while another one's era is closing. So by the time of the next, each has been repealed, or
// else has ended its era, and made the next link of the chain of eras if it had a replacement.
type History struct {
	committees []*charter.Committee // from the present one back to that of the last change
	replacing  bool                 // the last amendment has a replacement, and was not repealed
}

// NewHistory begins with the founders of a committee.
func NewHistory(present *charter.Committee) *History {
	h := new(History)
	for c := present; c != nil; c = c.Previous() {
		h.committees = append(h.committees, c)
	}
	return h
}

// Next takes the next change, and returns the committee under which an amendment took effect. That is nil for any other
// change, for one that was voided, and for one that is later than the present committee.
func (h *History) Next(change charter.Change, voided bool) *charter.Committee {
	switch {
	case voided:
	case change.Action == charter.Repeal:
		h.replacing = false
	case change.Action == charter.Amend:
		if h.replacing && len(h.committees) > 0 {
			h.committees = h.committees[:len(h.committees)-1]
		}
		h.replacing = change.Replaces != nil
		if len(h.committees) > 0 {
			return h.committees[len(h.committees)-1]
		}
	}
	return nil
}
