package treasury

import (
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury/pool"
)

// What a payment takes from a large coin, a large request must later make up with small ones, in one
// go and while it waits. So payments spare large coins where small ones will do.

// vast is how many times a payment's need a coin must be worth to be spared for no known request.
const vast = 1024

// ceiling lowers a pass's ceiling to spare the vast coins, if a few confirmed ones under it meet the terms.
func (a *account) ceiling(terms terms, p *pass) bitcoin.Amount {
	lower := min(vast*terms.need, p.ceiling)
	if a.pool.Largest(pool.Confirmed) < lower {
		return p.ceiling
	}
	inputs := a.pool.InputsUnder(terms.need, pool.Confirmed, lower)
	if inputs == 1 || inputs <= fewInputs && inputs <= a.mostInputs(terms) {
		return lower
	}
	return p.ceiling
}

// smallCoinsServe reports whether a vast coin can stay whole, because this many payments that would
// each take one coin of a value can take a few smaller ones instead.
func (a *account) smallCoinsServe(coin, value bitcoin.Amount, payments uint64) bool {
	if coin < vast*value {
		return false
	}
	each, coins := value/fewInputs+a.wallet.Price(a.rate).Fee, fewInputs*payments
	return a.pool.Count(each, pool.Confirmed, coins) == coins
}
