package sim

import (
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// movesCoins reports whether the operators vote to move old coins. They do in four of five seeds that change wallets, after the first hundred.
func (w *world) movesCoins() bool {
	return w.changesWallets() && w.Seed%1e6 >= 100 && w.Seed%5 != 0
}

// moving is what the checks know of moves. A run is far shorter than a day, and has one budget, which the operators turn on and off.
type moving struct {
	budget charter.MoveBudget
	booked map[bitcoin.TxID]bool // as moves, by some statement
}

func (w *world) startMoves() {
	if w.moving.budget.IsZero() {
		w.moving.budget = charter.MoveBudget{
			FeeRate: pick[bitcoin.Amount](w, 2, 10, 10, 30), Share: pick[charter.BasisPoints](w, 10, 200, charter.MaxMoveShare),
			Daily: pick[bitcoin.Amount](w, 15_000, 60_000, 400_000),
		}
	}
	w.duringStorm(25, func() {
		switch on := w.movesAreOn(); {
		case w.group.Committee.Wallet().Number() == 0 && !w.oneIn(8): // the group refuses such a vote
		case !on:
			w.voteToMove(w.moving.budget)
		case w.oneIn(6):
			w.voteToMove(charter.MoveBudget{})
		}
	})
}

func (w *world) movesAreOn() bool {
	return slices.ContainsFunc(w.honestPlans(), func(p *process) bool { return !p.replica.Treasury().Overview().Moves.Budget.IsZero() })
}

func (w *world) movedCoins() (most uint64) {
	for _, p := range w.honestPlans() {
		most = max(most, p.replica.Treasury().Overview().Moves.Moved.Coins)
	}
	return most
}

func (w *world) voteToMove(b charter.MoveBudget) {
	w.logf("the operators vote for moves within %+v", b)
	w.putToOperators(charter.Change{Action: charter.Move, Treasury: charter.Group, Version: w.groupRules().Version, Moves: b})
}

// finishMoves comes after the faults, which may have kept every vote from counting.
func (w *world) finishMoves() {
	if w.movesCoins() && w.group.Committee.Wallet().Number() > 0 && !w.movesAreOn() {
		w.voteToMove(w.moving.budget)
	}
}

func (w *world) noteRow(row *treasury.Row) {
	if row.Kind != "move" {
		return
	}
	if w.moving.booked == nil {
		w.moving.booked = map[bitcoin.TxID]bool{}
	}
	w.moving.booked[row.TxID] = true
}

// auditMoves follows a signer's statements. It holds the ledger's moves against the budget, and against what the signer says of them.
func (w *world) auditMoves(p *process) {
	want, told := treasury.Moves{}, p.replica.Treasury().Overview().Moves
	met := map[bitcoin.TxID]bool{}
	for _, t := range w.ledger.accepted {
		if !w.moving.booked[t.ID()] || met[t.ID()] { // a mempool that has lost it accepts it again
			continue
		}
		met[t.ID()] = true
		want.Fees += w.checkMove(t)
		for _, in := range t.Inputs {
			want.Moved.Coins, want.Moved.Amount = want.Moved.Coins+1, want.Moved.Amount+in.Amount
		}
	}
	if want.Fees > w.moving.budget.Daily {
		w.fail("moves: they have cost %d, and the day's budget is %d", want.Fees, w.moving.budget.Daily)
	}
	if told.Fees != want.Fees || told.Spent != want.Fees || told.Moved != want.Moved || told.Unconfirmed.Coins > 0 {
		w.fail("moves: %v tells of %+v, and the ledger has %+v for %d", p.node, told, want.Moved, want.Fees)
	}
	if !told.Budget.IsZero() {
		w.checkMovedAll(p, want.Fees)
	}
}

// checkMove returns the fee of a move.
func (w *world) checkMove(t *bitcoin.Template) bitcoin.Amount {
	w.count("moves: checked")
	b, home := w.moving.budget, w.ledger.homeOf(t, t.Outputs[0])
	all, fee := w.leaves(t)
	if _, newest := t.Wallets(); all != fee || newest >= home {
		w.fail("moves: %v takes a coin of wallet %d to wallet %d, and pays %d away", t.ID(), newest, home, all-fee)
	}
	if size := w.walletOf(t.Treasury).VSize(len(t.Inputs), t.Outputs) + len(t.Inputs); fee > b.FeeRate*bitcoin.Amount(size) {
		w.fail("moves: %v pays %d for %d vbytes, and the budget's rate is %d", t.ID(), fee, size, b.FeeRate)
	}
	for _, in := range t.Inputs {
		if fee/bitcoin.Amount(len(t.Inputs))*10_000 > in.Amount*bitcoin.Amount(b.Share) {
			w.fail("moves: %v pays %d for %d coins, which is more than %v of one of %d", t.ID(), fee, len(t.Inputs), b.Share, in.Amount)
		}
	}
	return fee
}

// checkMovedAll checks that a group at rest has left no old coin that the budget allows it to move.
func (w *world) checkMovedAll(p *process, spent bitcoin.Amount) {
	t, b := p.replica.Treasury(), w.moving.budget
	const mostVSize = 450 // of a move of one coin, in the largest group
	if t.Overview().GroupPaused || t.Closing().Voted || spent+b.FeeRate*mostVSize > b.Daily {
		w.count("moves: end held up")
		return
	}
	for coin, amount := range w.ledger.unspent {
		at := w.ledger.places[coin]
		if at.Wallet() == w.group.Committee.Wallet().Number() || w.isFrozen(coin) || w.mayBeGivenUp(at) {
			continue
		}
		a, err := t.Account(at.Treasury)
		must(err)
		s, policy := a.Summary(), a.Policy()
		fee := s.FeeRate * mostVSize
		free := a.Admits() && s.Held == 0 && s.FeeRate <= b.FeeRate && (policy.VolumeLimit == 0 || s.Volume+fee < policy.VolumeLimit/2)
		if free && b.Share.Of(amount-amount/8) > fee {
			w.fail("moves: %v leaves %d satoshis in wallet %d of treasury %d, and says %+v", p.node, amount, at.Wallet(), at.Treasury, t.Overview().Moves)
			return
		}
	}
	w.count("moves: none left")
}
