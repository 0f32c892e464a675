package wire

// MaxUnconfirmed is how many deposits, and how many payments, one signer lists in [Unconfirmed].
const MaxUnconfirmed = 5000

// Unconfirmed is what Bitcoin nodes have that is not deep enough to count. The group has agreed on none of it.
type Unconfirmed struct {
	Depth    int64                `json:"depth"`    // the confirmations at which it counts; 0 on the simulated ledger
	Deposits []UnconfirmedDeposit `json:"deposits"` // the largest first, and dropped ones last
	// OmitsUpTo is 0 unless the list is full. It may then lack deposits of up to this amount.
	OmitsUpTo int64          `json:"omits_up_to,omitzero"`
	Payments  []MinedPayment `json:"payments"` // the deepest first
}

// UnconfirmedDeposit may become a [Deposit]. It has no field "amount", so no code that credits those can take it for one.
type UnconfirmedDeposit struct {
	TxID           string `json:"txid"`
	Index          uint32 `json:"index"`
	ExpectedAmount int64  `json:"expected_amount"`

	Treasury     uint32 `json:"treasury,omitzero"`
	Address      string `json:"address"`
	AddressIndex uint32 `json:"address_index"`
	Wallet       int    `json:"wallet,omitzero"`
	Origin       string `json:"origin"`

	Confirmations int64 `json:"confirmations"`    // 0 in the mempool
	Dropped       bool  `json:"dropped,omitzero"` // it was replaced, evicted or reorganised away, and may yet come back
}

// MinedPayment is a transaction of a treasury that is in a block.
type MinedPayment struct {
	TxID          string `json:"txid"`
	Treasury      uint32 `json:"treasury,omitzero"`
	Confirmations int64  `json:"confirmations"`
}
