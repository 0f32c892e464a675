package succession

import (
	"context"

	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
)

// ReadBooks returns the totals of each treasury of the group at script, by number, up to the last that the ledger knows.
func ReadBooks(ctx context.Context, record ledger.History, script []byte) (all []ledger.Totals, err error) {
	books, ok := record.(ledger.Books)
	if !ok {
		only, err := record.Totals(ctx, script)
		return []ledger.Totals{only}, err
	}
	all = make([]ledger.Totals, 1)
	err = books.Books(ctx, script, func(n uint32, totals ledger.Totals) error {
		all = append(all, make([]ledger.Totals, max(int(n)+1-len(all), 0))...)
		all[n] = totals
		return nil
	})
	return all, err
}

// Homes returns the scripts of the homes of a group's first treasuries, by number, in its charter's wallet.
func Homes(c *charter.Charter, count uint32) []string {
	homes := make([]string, max(count, 1))
	for n, own := range ledger.HomesOf(c.Wallet(), 0, max(count, 1)) {
		homes[n] = own[0]
	}
	return homes
}
