package wire

// MaxDrafts is how many withdrawals fit the body of [Drafts], whatever their ids.
const MaxDrafts = 500

// Drafts asks which withdrawals another requester of the treasury has sent.
type Drafts struct {
	Withdrawals []Draft `json:"withdrawals"`
}

// Draft is a withdrawal that is not being sent.
type Draft struct {
	ID string `json:"id"`
	Outlay
}

// Repeats answers [Drafts], for a page of the requesters.
type Repeats struct {
	Repeats []int `json:"repeats"` // places among the withdrawals, ascending from 0
	Pages   int   `json:"pages"`   // none if the treasury has had no other requester
	Stops   bool  `json:"stops"`   // the group knows a withdrawal's field "if_repeat"
}
