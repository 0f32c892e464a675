package treasury

import (
	"cmp"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/invariant"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/pool"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/core/treasury/wallet"
	"quorate/internal/identity/charter"
)

// A *move* merges a treasury's coins of old wallets into one of the present wallet, within a [charter.MoveBudget]. This file has
// the group's part: whose turn it is, and what is left of the budget. move.go has a treasury's.
//
// The budget is the whole group's, so its largest coins go first. A treasury that could plan a move waits in the queue for
// the rank of its largest old coin, and an epoch serves only the highest queue. After a vote or a new wallet,
// all treasuries are first woken in turn, so that they take their places.
//
// Moves are planned last, with the work that the epoch has left, and with the places for signing that merges leave: see level.go.

const (
	// moversTurn is how many treasuries an epoch wakes to take their places.
	moversTurn = 128
	// leastMoveWork is what an epoch gives to moves, however much its payments took.
	leastMoveWork = planBudget / 16
	// Moves that wait for a block may have as many inputs as merges may. Each counts as at least so many, which bounds their number.
	maxMoving, leastMoving = maxMerges * wallet.MergeInputs, 4
)

// moves has no page until the first vote.
type moves struct {
	voted   bool // ever
	budget  charter.MoveBudget
	unwoken uint32 // the treasuries below this number may have yet to take their places
	queues  [pool.Ranks]paged.Queue[uint64]
	unmined []uint64 `state:"shared"` // their templates, some of which may be in a block by now
	spent   rules.Daily
	moved   Holding // all that moves have ever taken
	flying  Holding // the part of that which the ledger has yet to confirm
	fees    bitcoin.Amount
	rested  uint64         // the last epoch after which the group may have been idle
	dearest bitcoin.Amount // the most that a move of one coin can cost under the budget
}

// MoveWait is why a group with a budget plans no move now.
type MoveWait string

// The reasons. They are part of the API.
const (
	MovesPaused      MoveWait = "paused"
	MovesAwaitEra    MoveWait = "era"      // it is closing
	MovesAwaitKeys   MoveWait = "holders"  // a wallet is stalled
	MovesAwaitFees   MoveWait = "fee_rate" // the market's is too high, or unknown
	MovesAwaitBudget MoveWait = "budget"
	MovesAwaitLedger MoveWait = "ledger" // as many are in flight as may be
	MovesAwaitCoins  MoveWait = "coins"  // no treasury can move one

	// A treasury has these of its own, besides a pause and the fee rate.
	MovesRetired       MoveWait = "closed"
	MovesAwaitPolicy   MoveWait = "min_fee_rate" // it is above the budget's
	MovesAwaitVolume   MoveWait = "volume_limit"
	MovesAwaitRequests MoveWait = "requests"
)

var moveWaits = map[MoveWait]string{
	MovesPaused:      "Moves wait for the group to resume",
	MovesAwaitEra:    "Moves wait for the era to end",
	MovesAwaitKeys:   "Moves wait for more holders of an old wallet",
	MovesAwaitFees:   "Moves wait for a lower fee rate than the one that 'quorate balance' shows",
	MovesAwaitBudget: "Moves wait for the last 24 hours' fees to leave room in the budget",
	MovesAwaitLedger: "Moves are under way, and the next waits for the ledger to take those",
	MovesAwaitCoins:  "No coin can move now: any that are left are too small, or 'quorate wallet waiting' lists their treasuries",
}

// Sentence says it for people, without a full stop.
func (w MoveWait) Sentence() string { return cmp.Or(moveWaits[w], "Moves are under way") }

// Moves says what a group does about the coins of its old wallets. It is zero until the first vote.
type Moves struct {
	Budget      charter.MoveBudget
	Spent       bitcoin.Amount // in the last day
	Moved       Holding        // the inputs of all moves so far
	Fees        bitcoin.Amount // of those
	Unconfirmed Holding        // the part of Moved that still lies in old wallets
	Waits       MoveWait       // or empty
}

func (g *group) describeMoves() Moves {
	m := g.moves.Peek()
	told := Moves{Budget: m.budget, Spent: m.spent.Sum(), Moved: m.moved, Fees: m.fees, Unconfirmed: m.flying}
	if !m.budget.IsZero() && m.unwoken == 0 {
		told.Waits = g.movesWait()
	}
	return told
}

// movesWait is for a group that has a budget.
func (g *group) movesWait() MoveWait {
	m := g.moves.Peek()
	switch {
	case g.roster.closed():
		return MovesAwaitCoins
	case g.roster.rules.Peek().Paused():
		return MovesPaused
	case g.closing.Voted:
		return MovesAwaitEra
	case g.wallets.signable > 0:
		return MovesAwaitKeys
	case m.highestRank() < 0:
		return MovesAwaitCoins
	case m.awaitsFees(&g.market):
		return MovesAwaitFees
	case m.left() < m.dearest:
		return MovesAwaitBudget
	case g.movesAllowed() == 0:
		return MovesAwaitLedger
	}
	return ""
}

// movesBusy is their part of [Treasury.Busy].
func (g *group) movesBusy() bool {
	m := g.moves.Peek()
	return !m.budget.IsZero() && (m.unwoken > 0 || g.movesWait() == "")
}

func (m *moves) awaitsFees(market *market) bool {
	return market.advice() == 0 || market.advice() > m.budget.FeeRate
}

func (m *moves) left() bitcoin.Amount { return m.budget.Daily - m.spent.Sum() }

// highestRank returns that of the first queue that has a treasury, or -1.
func (m *moves) highestRank() int {
	rank := pool.Ranks - 1
	for rank >= 0 && m.queues[rank].Len() == 0 {
		rank--
	}
	return rank
}

// dearestMove returns the most that a move of one coin costs in any of a group's treasuries.
func (g *group) dearestMove(rate bitcoin.Amount) bitcoin.Amount {
	w := wallet.Of(g.committee.Wallet(), 0, true)
	return rate * (moveFrame(w, &g.flights) + w.Input)
}

// objectionToMove is [Treasury.objection] for a budget.
func (t *Treasury) objectionToMove(b charter.MoveBudget) *request.Error {
	switch g := t.group(); {
	case !g.has(coinsMove):
		return request.Errorf(request.CodeInvalidApproval, "change", "the group runs plan %d, and moves coins only under plan %d; upgrade every signer first", g.gate.version, coinsMove)
	case b.IsZero():
	case t.Closed():
		return request.Errorf(request.CodeInvalidApproval, "change", "the group has closed, so only its sweep moves coins")
	case g.wallets.latest == 0:
		return request.Errorf(request.CodeInvalidApproval, "change", "the group has only one wallet, so there is nothing to move; begin a new one first")
	case b.Daily < g.dearestMove(b.FeeRate):
		return request.Errorf(request.CodeInvalidApproval, "change",
			"a day's fees must cover the move of one coin at the highest rate, which costs %d satoshis", g.dearestMove(b.FeeRate))
	}
	return nil
}

// setMoveBudget enacts a vote. What the last day has spent counts towards the new budget too.
func (g *group) setMoveBudget(b charter.MoveBudget) {
	m := g.moves.Get()
	m.voted, m.budget, m.dearest = true, b, g.dearestMove(b.FeeRate)
	g.recallMovers()
}

// recallMovers has every treasury look at its coins again, if there is a budget.
func (g *group) recallMovers() {
	if !g.moves.Peek().budget.IsZero() {
		m := g.moves.Get()
		m.unwoken, m.rested = g.roster.count, g.epoch
	}
}

// movers are the treasuries whose turn it is in an epoch.
type movers struct {
	accounts []*account
	least    bitcoin.Amount // no other treasury is waiting with a coin of a higher rank
}

// wakeMovers comes before the woken accounts are prepared.
func (t *Treasury) wakeMovers() (turn movers) {
	g := t.group()
	if g.moves.Peek().spent.Sum() > 0 {
		g.moves.Get().spent.Advance(t.charter, g.readings())
	}
	if !g.movesBusy() {
		return turn
	}
	m := g.moves.Get()
	if m.unwoken > 0 {
		for range min(m.unwoken, moversTurn) {
			m.unwoken--
			t.wake(m.unwoken)
		}
		return turn
	}
	if !g.knowsHolders() || !g.wallets.mayPlan(&g.agreement) {
		return turn
	}
	rank := m.highestRank()
	for range min(m.queues[rank].Len(), uint64(g.movesAllowed())) {
		a := t.wake(uint32(m.queues[rank].Pop()))
		a.pool.Enlist(rank, false)
		turn.accounts = append(turn.accounts, a)
	}
	if len(turn.accounts) == 1 {
		rank = max(m.highestRank(), 0)
	}
	turn.least = pool.RankFloor(rank)
	return turn
}

// planMoves shares out the work that the epoch's payments have left.
func (g *group) planMoves(turn movers, work int) {
	for _, a := range turn.accounts {
		if g.movesAllowed() > 0 {
			a.planMove(turn.least, max(work, leastMoveWork)/len(turn.accounts))
		}
	}
}

// movesAllowed returns how many more the group may plan now, going by those in flight.
func (g *group) movesAllowed() int {
	fs, unmined, inputs := &g.flights, g.moves.Peek().unmined, 0
	for _, n := range unmined {
		if fs.awaitsBlock(n) {
			inputs += max(len(fs.get(n).Inputs), leastMoving)
		}
	}
	if inputs >= maxMoving {
		return 0
	}
	return max(maxUnsubmittedMerges-fs.unsubmitted(unmined)-fs.unsubmitted(g.roster.merges), 0)
}

// awaitsBlock reports whether a template is in flight, and is not known to be in a block.
func (fs *flights) awaitsBlock(n uint64) bool {
	return fs.get(n) != nil && (!fs.onBitcoin() || !fs.isFree(n))
}

// countNewest enters the move that was just planned.
func (m *moves) countNewest(fs *flights, epoch uint64) {
	f, mined := fs.get(fs.next-1), func(n uint64) bool { return !fs.awaitsBlock(n) }
	m.unmined = append(slices.DeleteFunc(slices.Clone(m.unmined), mined), fs.next-1)
	m.spent.Spend(feeOf(f), epoch)
	m.fees += feeOf(f)
	for i := range f.Inputs {
		m.moved.add(f.Inputs[i].Amount, +1)
	}
	m.countFlying(f, +1)
	invariant.Assert(m.left() >= 0, "a move stays within the day's budget")
}

func (m *moves) countFlying(f *flight, sign int) {
	for i := range f.Inputs {
		m.flying.add(f.Inputs[i].Amount, sign)
	}
}

// knowsHolders reports whether a stalled wallet would have shown by now. An idle group sees no outage, and a template is for ever.
// A move is in no hurry, so it waits that long under every plan.
func (g *group) knowsHolders() bool {
	return holdersOf(g.committee, g.wallets.open) == 1<<g.charter.Size()-1 || g.epoch-g.moves.Peek().rested > 2*awayEpochs
}

// restMoves ends an epoch. It has the members make blocks when the oldest fees leave the day.
func (g *group) restMoves() {
	m := g.moves.Peek()
	if !m.voted {
		return
	}
	if !m.budget.IsZero() && !g.movesBusy() && g.flights.unsubmitted(m.unmined) == 0 {
		g.moves.Get().rested = g.epoch
	}
	d := deadline{treasury: charter.Group}
	if start, dated := m.spent.Oldest(); dated {
		d.await(g.ownClocks(), start, rules.Day)
	}
	d.set(g.deadlines)
}

func newMoves(s *paged.Store) *paged.Box[moves] {
	box := paged.NewBox[moves](s)
	for rank := range pool.Ranks {
		box.Get().queues[rank] = paged.NewInlineQueue(s, ownKey(spaceRoster, partMovers, uint32(rank)), &numberFormat)
	}
	return box
}

var movesKey = paged.Key{Space: spaceRoster, Part: partMoves}

func (m *moves) save(s *paged.Store) {
	if !m.voted {
		return
	}
	page := appendNumbers(m.budget.Append(nil), uint64(m.dearest), uint64(m.unwoken), m.moved.Coins, uint64(m.moved.Amount), uint64(m.fees))
	page = appendNumbers(page, m.flying.Coins, uint64(m.flying.Amount), m.rested)
	for rank := range m.queues {
		page = m.queues[rank].Save(page)
	}
	page = appendNumbers(codec.AppendInt(page, len(m.unmined)), m.unmined...)
	s.Set(movesKey, m.spent.Append(page))
}

func (m *moves) load(s *paged.Store, members int) {
	s.ReadIfAny(movesKey, func(r *codec.Reader) {
		m.voted, m.budget, m.dearest, m.unwoken = true, charter.ReadMoveBudget(r), bitcoin.ReadSum(r), uint32(r.Int(charter.MaxTreasuries))
		m.moved, m.fees = Holding{r.Uvarint(), bitcoin.ReadSum(r)}, bitcoin.ReadSum(r)
		m.flying, m.rested = Holding{r.Uvarint(), bitcoin.ReadSum(r)}, r.Uvarint()
		for rank := range m.queues {
			m.queues[rank].Load(r)
		}
		m.unmined = readList(r, maxMoving/leastMoving, 1, (*codec.Reader).Uvarint)
		m.spent.Read(r, members)
	})
}
