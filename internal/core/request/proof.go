package request

import "quorate/internal/core/receipt"

// Chain returns the chain whose receipts prove the status. Not every status has one.
func (s Status) Chain() (receipt.Chain, bool) {
	if s == Confirmed {
		return receipt.Confirmations, true
	}
	return receipt.Outcomes, s == Pending || s == Received || s == Refused
}
