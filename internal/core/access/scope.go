package access

import "quorate/internal/core/request"

// Scope selects the requests and deposits that a reader is shown.
type Scope struct {
	Treasury  uint32 // or [request.All]
	Requester string // qualified; "" is any
	Key       *Key   // if set: only the treasuries that list it, and only its own requests where it is a requester
	Whole     *Whole // if set, with Key: see [Scope.CheckWhole]
}

// Whole asks for the events of every treasury that has ever listed a key.
type Whole struct {
	Without []uint32 // ascending: those that may have dropped it
}

// Everything is an operator's view of the whole group.
var Everything = Scope{Treasury: request.All}

// Reaches is a quick test that is false if the scope is of another treasury.
func (s Scope) Reaches(treasury uint32) bool {
	return s.Treasury == treasury || s.Treasury == request.All
}

// covers reports whether the scope has anything of a treasury. It then has all its deposits.
func (s Scope) covers(keys *Keys, treasury uint32) bool {
	return s.Reaches(treasury) && (s.Key == nil || keys.Requester(*s.Key, treasury) != "" || keys.Reads(*s.Key, treasury))
}

// Shows reports whether the scope has the requests of a requester, by its qualified name.
func (s Scope) Shows(keys *Keys, requester string) bool {
	treasury, _ := request.SplitRequester(requester)
	if !s.Reaches(treasury) {
		return false
	}
	if s.Key == nil {
		return s.Requester == "" || s.Requester == requester
	}
	own := keys.Requester(*s.Key, treasury)
	return own == requester || own == "" && keys.Reads(*s.Key, treasury)
}
