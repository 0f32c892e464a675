package fleet

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
	"quorate/internal/ops/members"
)

// WalletCardFolder holds an operator's card for each group's next wallet, under the group's name.
func WalletCardFolder(dir, operator string) string { return CardFolder(dir, operator+".wallet") }

// Rekey makes a new wallet key and its card in each of an operator's groups, or only in one. It asks the groups for their
// members first, and writes no key unless it can make all. The cards replace all that an earlier call has left.
func (p *Plan) Rekey(ctx context.Context, dir, operator, only string, lock *keys.Lock) (made []*members.Rekeying, _ error) {
	listed, err := directory.Load(filepath.Join(dir, directory.FileName))
	if err != nil {
		return nil, err
	}
	var groups []string
	for i := range p.Treasuries {
		t := &p.Treasuries[i]
		if only != "" && t.Name != only || p.SeatOf(t, operator) < 0 && t.Joining == nil {
			continue
		}
		if err := t.Refresh(ctx, listed); err != nil {
			return nil, err
		}
		seat := p.SeatOf(t, operator)
		if seat < 0 {
			continue
		}
		r, err := members.Rekey(t.committee, t.KeyFile(dir, seat), lock, nil)
		if err != nil {
			return nil, fmt.Errorf("treasury %s: %w", t.Name, err)
		}
		made, groups = append(made, r), append(groups, t.Name)
	}
	if made == nil {
		return nil, fmt.Errorf("operator %s has no such seat", operator)
	}
	cards := WalletCardFolder(dir, operator)
	if err := emptyCardFolder(cards); err != nil {
		return nil, err
	}
	for i, r := range made {
		if err := r.Save(CardFile(cards, groups[i])); err != nil {
			return nil, err
		}
	}
	return made, nil
}

func emptyCardFolder(folder string) error {
	if err := os.MkdirAll(folder, 0o755); err != nil {
		return err
	}
	entries, err := os.ReadDir(folder)
	for i := 0; i < len(entries) && err == nil; i++ {
		if name := entries[i].Name(); filepath.Ext(name) == ".card" {
			err = os.Remove(filepath.Join(folder, name))
		}
	}
	return err
}
