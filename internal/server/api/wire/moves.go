package wire

// MoveBudget is what a group may pay to move the coins of its old wallets. It is zero while none are moved.
type MoveBudget struct {
	FeeRate int64   `json:"fee_rate"` // the highest
	Percent float64 `json:"percent"`  // the most of a coin that goes in fees
	Daily   int64   `json:"daily"`    // the most in fees in any 24 hours
}

// Moves is how far a group has got with that.
type Moves struct {
	Budget      MoveBudget `json:"budget"`
	Spent       int64      `json:"spent"`           // in the last 24 hours
	Moved       Holding    `json:"moved"`           // the coins that all moves have taken
	Unconfirmed Holding    `json:"unconfirmed"`     // the part of those that still lies in old wallets
	Fees        int64      `json:"fees"`            // of all moves
	Waits       string     `json:"waits,omitempty"` // what the next one waits for
}
