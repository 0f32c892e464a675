package wire

import "quorate/internal/core/request"

// Change carries a change of the rules in its binary form.
type Change struct {
	Change []byte `json:"change"`
}

// Preview is what a change would do to the requests that wait.
type Preview struct {
	Touches Sum      `json:"touches"` // those that it releases or cancels
	Largest []Result `json:"largest"` // up to 20 of them
	Missed  []Result `json:"missed"`  // the ids that a cancel names, and that have ended or are unknown

	Cancelled uint64 `json:"cancelled"` // how many requests of the treasury have been so far

	// The further held requests that a policy may let go on, by stopping those that they wait for, and up to 20 of them.
	Behind        Sum      `json:"behind,omitzero"`
	LargestBehind []Result `json:"largest_behind,omitempty"`
}

// Outlays asks what withdrawals would cost, if they were sent in this order.
type Outlays struct {
	Withdrawals []Outlay `json:"withdrawals"`
	After       Sum      `json:"after,omitzero"`     // others that would be sent first
	Uncounted   int64    `json:"uncounted,omitzero"` // the part of their amount that uses no volume
}

// Outlay is a withdrawal without its id.
type Outlay struct {
	Address string `json:"address"`
	Amount  int64  `json:"amount"`
}

// Estimates answers [Outlays], in the order asked.
type Estimates struct {
	Estimates []Estimate `json:"estimates"`
}

// Estimate is what a withdrawal is expected to cost, in satoshis. It promises nothing, since the rate and the coins change.
type Estimate struct {
	Fee     int64 `json:"fee"`            // consolidations included
	Limit   int64 `json:"limit"`          // the bound that its fees would get
	Allowed bool  `json:"allowed"`        // false if it would be answered with fee_limit, or has a Refusal
	Short   bool  `json:"short,omitzero"` // the funds don't cover it, so the fee is that of one input

	Uncounted bool `json:"uncounted,omitzero"` // it uses no volume, being exempt or pending
	Waits     bool `json:"waits,omitzero"`     // even in one batch, it is judged only after a review or a wait for coins
	Tight     bool `json:"tight,omitzero"`     // the answer may be the opposite if it is judged after earlier ones are paid

	Refusal request.Code `json:"refusal,omitzero"` // why the policy would refuse it; unless for volume, it has no fee
}
