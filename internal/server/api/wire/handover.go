package wire

// Handover is what a successor needs of a group, beside the list of its requests.
type Handover struct {
	Closed bool `json:"closed"`
	// Unsettled counts the admitted requests that will be confirmed, and are not yet. The list is final
	// once the group is closed and there are none.
	Unsettled uint64 `json:"unsettled"`
	Requests  uint64 `json:"requests"`
	Names     []byte `json:"names,omitempty"` // once closed: the requesters and their keys, in binary form
}
