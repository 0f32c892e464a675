package live

import (
	"context"
	"strings"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/ops/audit"
)

// keeping is a node that keeps a coin apart at each of three addresses: the group's, another group's and nobody's.
type keeping struct {
	*world
	failure error
}

func strayCoin(script string) bitcoin.Coin {
	return bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{script[0]}}, Amount: amount}
}

func (keeping) Endpoint() string { return "own" }

func (keeping) GroupsAt(context.Context, []string) (map[string]string, error) {
	return map[string]string{"ours": string(group.Wallet().Script()), "theirs": string(payee.Wallet().Script())}, nil
}

func (n keeping) Strays(_ context.Context, each func([]string) error) error {
	if n.failure != nil {
		return n.failure
	}
	return each([]string{"ours", "theirs", "nobody's"})
}

func (keeping) StrayCoins(_ context.Context, script []byte) ([]bitcoin.Coin, error) {
	return []bitcoin.Coin{strayCoin(string(script))}, nil
}

func TestACoinAtAWatchedAddressMustBeInTheFeed(t *testing.T) {
	w, coin := new(world), strayCoin("ours")
	from := w.sources()
	from.Ledger = keeping{w, ledger.ErrNotFound}
	if report, err := Run(t.Context(), from, nil, func(int64) {}); err != nil || len(report.Unchecked) != 1 {
		t.Errorf("at a node that lists no strays: %+v, %v", report, err)
	}
	from.Ledger = keeping{world: w}
	report, err := Run(t.Context(), from, nil, func(int64) {})
	if err != nil || report.Violations[audit.LostFunds] != 1 || !strings.Contains(report.Examples[0], coin.Text()) {
		t.Errorf("%+v, %v", report, err)
	}
	w.arrived = append(w.arrived, coin)
	if report, err = Run(t.Context(), from, nil, func(int64) {}); err != nil || !report.Passed() {
		t.Errorf("once it has arrived: %+v, %v", report, err)
	}
}
