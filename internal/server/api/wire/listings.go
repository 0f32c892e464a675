package wire

// Listings is a page of the treasuries that list a key or once did, by ascending number.
type Listings struct {
	Listings []Listing `json:"listings"`
	Digest   uint64    `json:"digest,string"` // of all pages; a stream of events takes it as "listings"
	Next     uint32    `json:"next"`          // continue from this number
	More     bool      `json:"more"`
}

// Listing is one entry of [Listings].
type Listing struct {
	Treasury  uint32 `json:"treasury"`
	Requester string `json:"requester,omitempty"` // the name that the key has or once had there
	Dropped   bool   `json:"dropped,omitzero"`    // the treasury no longer lists the key
	Reads     bool   `json:"reads,omitzero"`      // as a reader or an approver
}
