package treasury

import "quorate/internal/core/request"

// Forbids returns why the policy would refuse a valid withdrawal's address or amount, or "". A name that is no
// requester's has no limits of its own.
func (a Account) Forbids(name string, w *request.Withdrawal) request.Code {
	requester, known := a.rules.Number(name)
	if !known {
		requester = -1
	}
	return a.rules.Forbids(requester, w)
}
