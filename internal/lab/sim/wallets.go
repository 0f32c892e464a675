package sim

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/cosign"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
)

// In the million seeds from firstRekeying on, in any range, the votes on seats mostly bring new wallet keys as well.
const firstRekeying = 84_000_000

func (w *world) changesWallets() bool { return w.Seed%1e9/1e6 == firstRekeying/1e6 }

// rekeying is every wallet key that the operators have made, and what the checks know of the wallets.
type rekeying struct {
	secrets map[bitcoin.PublicKey]bitcoin.PrivateKey
	loaded  map[bitcoin.PublicKey]time.Duration // when a key's signer has it, if that is not from the start
	first   []uint64                            // the first template of each wallet after the charter's
}

// voteOnWallets brings new keys for some members, with or without a change of one seat.
func (w *world) voteOnWallets(seat int) {
	p := new(charter.Replacement)
	if w.oneIn(2) {
		p = w.replacement(seat, pick(w, rotation, willing, keyLost, keyLost)).Replaces
		if made := w.seating.keys[[32]byte(p.Newcomer.Member.Identity)]; w.oneIn(2) && len(made.Older) < bitcoin.MaxWallets && w.isKeyOf(seat, made) {
			*made = *w.withNewKey(made)
			*p.Newcomer = w.group.Card(seat, p.Newcomer.Member.Name, made)
		}
	}
	var members []int
	for member := range w.size {
		if member != p.Seat() && w.oneIn(2) {
			members = append(members, member)
		}
	}
	change, tardy := w.newWallet(p, members...), w.oneIn(5)
	for i, card := range p.Staying {
		switch {
		case tardy || w.oneIn(6):
			w.loadLate(card, w.between(time.Millisecond, 3*time.Second))
		case w.oneIn(12):
			w.count("wallets: old keys given up")
			forgetful := &keys.Signer{Identity: w.group.Keys[card.Seat].Identity, Wallet: w.rekeying.secrets[card.Member.Wallet]}
			p.Staying[i] = w.group.Card(card.Seat, card.Member.Name, forgetful)
		}
	}
	w.putToOperators(change)
}

func (w *world) isKeyOf(seat int, k *keys.Signer) bool {
	of, known := w.group.Committee.SeatOf(k.Wallet.Public())
	return known && of == seat
}

// newWallet adds a new wallet to a replacement, in which some members that stay have new keys.
func (w *world) newWallet(p *charter.Replacement, members ...int) charter.Change {
	p.NewWallet = true
	for _, member := range members {
		p.Staying = append(p.Staying, w.group.Card(member, w.group.Committee.Card(member).Name, w.withNewKey(w.group.Keys[member])))
	}
	w.logf("the operators vote for a wallet with new keys of %v", members)
	return w.propose(p)
}

func (w *world) withNewKey(k *keys.Signer) *keys.Signer {
	next := &keys.Signer{Identity: k.Identity, Wallet: sha256.Sum256(fmt.Append(nil, "wallet key ", len(w.rekeying.secrets))), Older: k.WalletKeys()}
	w.keepSecrets(next)
	return next
}

func (w *world) keepSecrets(k *keys.Signer) {
	if w.rekeying.secrets == nil {
		w.rekeying.secrets, w.rekeying.loaded = bitcoin.Keyring{}, map[bitcoin.PublicKey]time.Duration{}
	}
	for _, secret := range k.WalletKeys() {
		w.rekeying.secrets[secret.Public()] = secret
	}
}

// loadLate has an operator give its signer a new key only after a while.
func (w *world) loadLate(card charter.SeatCard, delay time.Duration) {
	w.count("wallets: key loaded late")
	w.rekeying.loaded[card.Member.Wallet] = w.now + delay
	w.after(delay, func() {
		if p := w.nodes[card.Seat].process; p != nil {
			p.handle(func(time.Time) {})
		}
	})
}

func (w *world) isLoaded(key bitcoin.PublicKey) bool { return w.rekeying.loaded[key] <= w.now }

// keysIn returns those that a member has in a committee. It has no use for any others.
func (w *world) keysIn(c *charter.Committee, member int, identity *keys.Signer) *keys.Signer {
	w.keepSecrets(identity)
	k := &keys.Signer{Identity: identity.Identity, Wallet: w.rekeying.secrets[c.Card(member).Wallet]}
	for n, wallet := range c.Wallets() {
		if secret := w.rekeying.secrets[wallet.Key(member)]; c.Holds(member, n) && !slices.Contains(k.WalletKeys(), secret) {
			k.Older = append(k.Older, secret)
		}
	}
	return k
}

// noteWallet takes a committee that has just begun a wallet, and how many templates there were by then.
func (w *world) noteWallet(c *charter.Committee, templates uint64) {
	w.count("wallets: begun")
	w.rekeying.first = append(w.rekeying.first, templates)
	t, _ := c.Began()
	keyed, stay, prepared := 0, 0, w.ledger.prepared[string(c.Wallet().WitnessScript())]
	for _, n := range w.nodes[:w.size] {
		if n.member == t.Seat {
			continue
		}
		stay++
		if n.liar != nil || w.isLoaded(c.Wallet().Key(n.member)) && prepared.Has(n.member) {
			keyed++
		}
	}
	if keyed < min(w.quorum, stay) {
		w.fail("wallets: wallet %d has begun, though only %d signers have their keys, and ledgers that are ready", c.Wallet().Number(), keyed)
	}
}

// signItem checks what the signer is asked to sign. It returns nil if a key has yet to be loaded.
func (p *process) signItem(item cosign.Item) cosign.Signatures {
	w, c, t := p.w, p.replica.Committee(), item.Template
	oldest, newest := t.Wallets()
	if !c.Holds(p.member, oldest) || !c.Holds(p.member, newest) {
		w.fail("seats: %v signs a payment, though it has no key of wallet %d", p.node, oldest)
		return nil
	}
	w.checkOpen(t, w.group.Committee.Open())
	if oldest != newest {
		w.count("wallets: mixed transaction")
	}
	present, _ := slices.BinarySearch(w.rekeying.first, item.Number+1)
	if present < c.Wallet().Number() {
		w.count("wallets: template outlived its wallet")
	}
	for _, out := range t.Outputs {
		if home := w.ledger.homeOf(t, out); home >= 0 && home != present && !p.diverged {
			w.fail("wallets: template %d pays its change to wallet %d, and was planned under wallet %d", item.Number, home, present)
		}
	}
	if slices.ContainsFunc(t.Inputs, func(in bitcoin.Coin) bool { return !w.isLoaded(c.Wallet().At(in.Wallet()).Key(p.member)) }) {
		w.count("wallets: key missing")
		return nil
	}
	if p.liar == nil {
		w.signed(p.node, t)
	}
	return sign(p.member, t)
}

// keepsAllKeys reports whether the seat holds every wallet, and no card that has been proposed for its member gives one up.
func (n *node) keepsAllKeys() bool {
	c := n.w.group.Committee
	givesUp := func(p *proposal) bool {
		next, err := c.After(p.Replacement)
		return err == nil && p.Seat() != n.member && !next.HoldsAll(n.member)
	}
	return c.HoldsAll(n.member) && !slices.ContainsFunc(n.w.seating.rivals, givesUp)
}

// lacksAKey reports whether the operator has yet to load its key of some wallet.
func (n *node) lacksAKey() bool {
	return slices.ContainsFunc(n.w.group.Committee.Wallets(), func(w *bitcoin.Wallet) bool { return !n.w.isLoaded(w.Key(n.member)) })
}

// homeOf returns the wallet in which an output is the home of a template's treasury, or -1.
func (c *chain) homeOf(t *bitcoin.Template, out bitcoin.Output) int {
	for wallet := range c.w.group.Committee.Wallet().Number() + 1 {
		if out.Pays(c.scriptAt(bitcoin.Place{Treasury: t.Treasury}.In(wallet))) {
			return wallet
		}
	}
	return -1
}

// anyWallet draws nothing while the group has one.
func (w *world) anyWallet() int {
	if latest := w.group.Committee.Wallet().Number(); latest > 0 {
		return w.rng.IntN(latest + 1)
	}
	return 0
}

// prepare has the ledger get ready for the wallet that a signer expects.
func (c *chain) prepare(p *process) {
	wallet := p.replica.NextWallet()
	if wallet == p.expects {
		return
	}
	p.expects = wallet
	p.after(c.delay()+c.w.upTo(c.w.rounds(pick(c.w, 2, 10, 40))), func(time.Time) {
		if p.expects != wallet {
			return
		}
		p.prepared, c.prepared[wallet] = wallet, c.prepared[wallet].With(p.member)
		if slices.Contains(c.streams, p.stream) {
			c.update(p.stream, ledger.Update{Current: true})
		}
	})
}

// auditWallets compares what a signer counts in each wallet with what the ledger holds there.
func (w *world) auditWallets(p *process) {
	var want []treasury.Holding
	if wallets := w.group.Committee.Wallets(); len(wallets) > 1 {
		want = make([]treasury.Holding, len(wallets))
		for coin, amount := range w.ledger.unspent {
			h := &want[w.ledger.places[coin].Wallet()]
			h.Coins, h.Amount = h.Coins+1, h.Amount+amount
		}
		want = w.auditClosed(p, want)
		w.count("wallets: audited")
	}
	if got := p.replica.Treasury().Overview().Wallets; !slices.Equal(got, want) {
		w.fail("audit: %v counts %v in the wallets, and the ledger %v", p.node, got, want)
	}
	if unheard := slices.IndexFunc(w.ledger.early, func(e payment) bool { return w.ledger.isHome(e.script) }); unheard >= 0 {
		w.fail("audit: the payment in %s never arrived", w.ledger.early[unheard].coin.Text())
	}
}

func (c *chain) isHome(script []byte) bool {
	return c.homeOf(new(bitcoin.Template), bitcoin.Output{Script: script}) >= 0
}
