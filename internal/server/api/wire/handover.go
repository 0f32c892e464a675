package wire

// Handover is what a successor needs of a group, beside the list of its requests.
type Handover struct {
	Closed bool `json:"closed"`
	// Unsettled counts the admitted requests that will be confirmed, and are not yet. The list is final
	// once the group is closed and there are none.
	Unsettled uint64 `json:"unsettled"`
	Requests  uint64 `json:"requests"`
	Names     []byte `json:"names,omitempty"` // once closed: the requesters and their keys, in binary form
	// Treasuries is how many a closed group has, if it has several. [Bequests] then stands for Unsettled and Names.
	Treasuries uint32 `json:"treasuries,omitzero"`
}

// Bequests is a page of what a closed group's treasuries hand over, by rising number.
type Bequests struct {
	Treasuries []Bequest `json:"treasuries"`
}

// Bequest is what one treasury hands over.
type Bequest struct {
	Content   []byte `json:"content"`   // its requesters, policy, pause and retirement at the close, in binary form
	Unsettled bool   `json:"unsettled"` // its part of the handover is not final yet
	Outdated  bool   `json:"outdated"`  // a vote has changed its rules since the close
}

// Unassigned is a page of the payments that a salvage handed over with no id. It may be empty though there are more.
type Unassigned struct {
	Payments []Payment `json:"payments"`
	More     bool      `json:"more"`
}

// Payment is an output on the ledger.
type Payment struct {
	TxID   string `json:"txid"`
	Vout   uint32 `json:"vout"`
	Script []byte `json:"script"` // a thief's may have no address
	Amount int64  `json:"amount"`

	Treasury uint32 `json:"treasury,omitzero"` // whose coins paid it
}
