package succession

import (
	"context"
	"errors"
	"fmt"

	"quorate/internal/core/ledger"
)

// ErrSeveral means that a handover would leave out the ids of a group's further treasuries.
var ErrSeveral = errors.New("the group has several treasuries, and a handover can hold the ids of only one")

// CheckOneTreasury fails with [ErrSeveral] if the ledger shows a further treasury in the group at script.
// A data folder may be older than the vote that created it.
func CheckOneTreasury(ctx context.Context, record ledger.History, script []byte) error {
	books, ok := record.(ledger.Books)
	if !ok {
		return nil
	}
	return books.Books(ctx, script, func(treasury uint32, _ ledger.Totals) error {
		if treasury > 0 {
			return fmt.Errorf("%w: the ledger knows of treasury %d", ErrSeveral, treasury)
		}
		return nil
	})
}
