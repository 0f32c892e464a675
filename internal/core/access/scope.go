package access

import (
	"cmp"

	"quorate/internal/core/request"
)

// Scope selects the requests and deposits that a reader is shown.
type Scope struct {
	Treasury  uint32 // or [request.All]
	Requester string // qualified; "" is any
	Key       *Key   // if set: only the treasuries that list it, and only its own requests where it is or was a requester
	Wide      bool   // with Key: everyone's requests wherever it may read them
	Whole     *Whole // if set, with Key: see [Scope.CheckWhole]
}

// Whole says which treasuries a key's reader expects, so that it misses none unawares. The first that is set counts.
type Whole struct {
	Digest  *uint64          // of the key's standings: see [Keys.Digest]
	Covers  request.Coverage // of the treasuries that list it
	Without []uint32         // ascending: all that ever listed it still do, but for these

	Own bool // unless Digest is set: it expects its own requests, so each treasury that it doesn't spare must name the key
}

// Everything is an operator's view of the whole group.
var Everything = Scope{Treasury: request.All}

// Reaches is a quick test that is false if the scope is of another treasury.
func (s Scope) Reaches(treasury uint32) bool {
	return s.Treasury == treasury || s.Treasury == request.All
}

// covers reports whether the scope has anything of a treasury. It then has all its deposits.
func (s Scope) covers(keys *Keys, treasury uint32) bool {
	return s.Reaches(treasury) && (s.Key == nil || keys.name(*s.Key, treasury) != "" || keys.Reads(*s.Key, treasury))
}

// Shows reports whether the scope has the requests of a requester, by its qualified name.
func (s Scope) Shows(keys *Keys, requester string) bool {
	treasury, name := request.SplitRequester(requester)
	if !s.Reaches(treasury) {
		return false
	}
	if s.Key == nil {
		return s.Requester == "" || s.Requester == requester
	}
	if s.Wide && keys.Reads(*s.Key, treasury) {
		return true
	}
	if own := keys.name(*s.Key, treasury); own != "" {
		return own == name
	}
	return keys.Reads(*s.Key, treasury) && cmp.Or(keys.Named(*s.Key, treasury), requester) == requester
}
