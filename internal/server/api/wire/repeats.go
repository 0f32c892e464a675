package wire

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
	Repeats []int  `json:"repeats"` // places among the withdrawals, ascending from 0
	Next    uint64 `json:"next"`
	More    bool   `json:"more"`
}
