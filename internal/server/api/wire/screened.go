package wire

import "time"

// The statuses of a screened deposit.
const (
	Frozen    = "frozen"
	Releasing = "releasing" // for a moment, until the group has dated the release
	Released  = "released"  // it is a [Deposit] now
	Returning = "returning"
	Returned  = "returned"
)

// ScreenedDeposit is one that was frozen when the ledger confirmed it. Its fields are not named as a [Deposit]'s are, so that
// code which credits those can't take it for one.
type ScreenedDeposit struct {
	Number         uint64    `json:"number"` // from 1, in its treasury
	Coin           string    `json:"coin"`   // TXID:INDEX
	Status         string    `json:"status"`
	ScreenedAmount int64     `json:"screened_amount"`
	Treasury       uint32    `json:"treasury,omitzero"`
	Address        string    `json:"address"`
	AddressIndex   uint32    `json:"address_index"`
	Wallet         int       `json:"wallet,omitzero"`
	Origin         string    `json:"origin"`
	FrozenAt       time.Time `json:"frozen_at"`
	ReleasedBy     string    `json:"released_by,omitempty"`
	ReturnTo       string    `json:"return_to,omitempty"`
	ReturnTxID     string    `json:"return_txid,omitempty"`
}

// Screened is a page of them, oldest first.
type Screened struct {
	Screened []ScreenedDeposit `json:"screened"`
	Next     uint64            `json:"next"`
	More     bool              `json:"more"`
}

// Return is the content of a vote to send a frozen deposit back.
type Return struct {
	Coin string `json:"coin"`
	To   string `json:"to"`
}
