package members

import "quorate/internal/identity/charter"

// History follows a group's changes of rules, oldest first, and says under which committee each was voted.
//
// No amendment takes effect while another one's era is closing. So by the time of the next, each has been repealed, or
// else has ended its era, and made the next link of the chain of eras if it had a replacement.
// The zero value begins with the founders.
type History struct {
	links     int  // how many the amendments before the last have made
	replacing bool // the last amendment has a replacement, and was not repealed
}

// Next takes the next change, and the committee as it is known after that was read. It returns the one under which an
// amendment took effect. That is nil for any other change, for one that was voided, and for one beyond the known committee.
func (h *History) Next(known *charter.Committee, change charter.Change, voided bool) *charter.Committee {
	switch {
	case voided:
	case change.Action == charter.Repeal:
		h.replacing = false
	case change.Action == charter.Amend:
		if h.replacing {
			h.links++
		}
		h.replacing = change.Replaces != nil
		var chain []*charter.Committee // the founders are last
		for c := known; c != nil; c = c.Previous() {
			chain = append(chain, c)
		}
		if h.links < len(chain) {
			return chain[len(chain)-1-h.links]
		}
	}
	return nil
}
