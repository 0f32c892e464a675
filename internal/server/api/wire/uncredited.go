package wire

import "time"

// UncreditedPayment is one to a closed wallet. The treasury never gets it. Its fields are not named as a [Deposit]'s are, so
// that code which credits those can't take it for one.
type UncreditedPayment struct {
	Number           uint64    `json:"number"` // from 1, in the group
	Coin             string    `json:"coin"`   // TXID:INDEX
	UncreditedAmount int64     `json:"uncredited_amount"`
	Treasury         uint32    `json:"treasury,omitzero"`
	Address          string    `json:"address"`
	AddressIndex     uint32    `json:"address_index"`
	Wallet           int       `json:"wallet,omitzero"`
	Origin           string    `json:"origin"`
	RecordedAt       time.Time `json:"recorded_at"`
}

// Uncredited is a page of them, oldest first.
type Uncredited struct {
	Payments []UncreditedPayment `json:"payments"`
	Next     uint64              `json:"next"`
	More     bool                `json:"more"`
	// Unrecorded says that the group had further ones before plan 8, which no list has.
	Unrecorded bool `json:"unrecorded,omitzero"`
	// Total is the sum of one treasury's: those that are listed, set aside or unrecorded. It is left out for all treasuries.
	Total int64 `json:"total,omitzero"`
}
