package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	// It starts the nodes and the signers, and mines. No check rests on it.
	"quorate/internal/lab/local"
	"quorate/internal/lab/regtest"
)

// The terms of a run with --bitcoin.
const (
	depth        = 3
	bitcoinCoins = 150        // enough for each payment to have a mined one, so that no child pays for another's parent
	bitcoinCoin  = 20_000_000 // in satoshis
	stepEvery    = 150 * time.Millisecond
)

// A miner makes the chain of a run with --bitcoin, and its customers' deposits. Each of its steps is
// in the record, so the judge knows how deep any transaction can have been at any time.
type miner struct {
	*tenants
	network *regtest.Network
	group   *regtest.Group
	chain   chain
	first   int64       // the height at which the group began
	latest  *wire.MsgTx // a deposit that no block has had yet
}

// runOnBitcoin makes a record of a new group on three nodes of btcd.
func runOnBitcoin(ctx context.Context, o options) (err error) {
	dir := filepath.Join(o.out, "cluster")
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	m := &miner{chain: newChain()}
	if m.network, err = regtest.Start(ctx, dir, 3, regtest.QuickRelay); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.network.Stop()) }()
	if err := m.network.Nodes[0].Call(ctx, &m.first, "getblockcount"); err != nil {
		return err
	}
	m.group, err = m.network.Found(ctx, regtest.Options{Program: o.program, Name: "main", Nodes: [signers]int{0, 0, 1, 1, 1, 2, 2}, Confirmations: depth, Addresses: firstWatched})
	if err != nil {
		return err
	}
	m.group.Client.Close()
	o.dir, o.treasuries = m.group.Dir, 1
	if err := m.begin(ctx, o); err != nil {
		return err
	}
	return errors.Join(m.load(ctx), m.rec.close())
}

func (m *miner) begin(ctx context.Context, o options) error {
	s, h, err := newSession(ctx, o)
	if err != nil {
		return err
	}
	m.tenants = &tenants{session: s, keys: map[string]ed25519.PrivateKey{s.api.listed.Name: s.api.requester}}
	_, m.keys[guest], _ = ed25519.GenerateKey(nil) // the system's source never fails
	if h.Addresses, err = m.derive(ctx, firstWatched); err != nil {
		return err
	}
	m.addresses, h.Start = append(m.addresses, h.Addresses), time.Now()
	m.rec, err = newRecorder(filepath.Join(o.out, recordFile), h)
	return err
}

// load is like the session's. Only its own goroutine changes the chain.
func (m *miner) load(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer m.tasks.Wait()
	defer m.work.Wait()
	defer cancel()
	m.watchBooks(ctx)
	m.every(ctx, 20*time.Millisecond, func() { m.tasks.Go(func() { m.readUnconfirmed(ctx, m.anySigner()) }) })
	if err := m.fund(ctx); err != nil {
		return err
	}
	if err := m.bumpInCalm(ctx); err != nil {
		return err
	}
	if err := m.showInCalm(ctx); err != nil {
		return err
	}
	until, over := m.rec.now()+m.duration, make(chan error, 1)
	m.work.Go(func() { m.offerBumps(ctx, until) })
	go func() {
		err := m.injectFaults(ctx, until)
		m.work.Wait()
		over <- err
	}()
	random := rand.New(rand.NewPCG(m.seed, 6))
	for len(over) == 0 {
		if sleep(ctx, stepEvery); ctx.Err() != nil {
			break
		}
		if err := m.anyStep(ctx, random, m.rec.now() < until); err != nil {
			cancel()
			return errors.Join(err, <-over)
		}
	}
	if err := <-over; err != nil {
		return err
	}
	if err := m.showInCalm(ctx); err != nil {
		return err
	}
	return m.closeChain(ctx)
}

func (m *miner) fund(ctx context.Context) error {
	coin := deposit{Address: m.addresses[0][0][0], Amount: bitcoinCoin}
	if err := errors.Join(m.pay(ctx, nil, slices.Repeat([]deposit{coin}, bitcoinCoins)...), m.mine(ctx, 0, depth)); err != nil {
		return err
	}
	if !eventually(ctx, func() bool { return m.balance(ctx).Balance == bitcoinCoins*bitcoinCoin }) {
		return errors.New("the opening funds are not credited")
	}
	return nil
}

func (m *miner) balance(ctx context.Context) balance {
	_, ans, _ := m.api.call(ctx, m.anySigner(), "balance", nil, nil)
	return ans.balance
}

// anyStep only mines once the load is over.
func (m *miner) anyStep(ctx context.Context, random *rand.Rand, loading bool) error {
	switch draw := random.IntN(12); {
	case !loading || draw < 3:
		return m.mine(ctx, 0, 1)
	case draw < 4:
		undone := 1 + random.IntN(depth-1)
		return m.mine(ctx, undone, undone+1)
	case draw < 6 && m.latest != nil:
		return m.pay(ctx, m.latest, m.anyDeposit(random.IntN))
	case draw < 9:
		return m.pay(ctx, nil, m.anyDeposit(random.IntN), m.anyDeposit(random.IntN))
	}
	return nil
}

func (m *miner) anyDeposit(intN func(int) int) deposit {
	index := intN(firstWatched + 1)
	return deposit{Address: m.addresses[0][0][index], AddressIndex: index, Amount: maxAmount + m.serial.Add(1)}
}

// pay sends deposits in one transaction, which replaces another if that is given. It returns once all nodes have it.
func (m *miner) pay(ctx context.Context, replaced *wire.MsgTx, deposits ...deposit) (err error) {
	e := entry{Kind: kindOffered, Call: m.rec.now()}
	var outputs []*wire.TxOut
	for _, d := range deposits {
		outputs = append(outputs, wire.NewTxOut(d.Amount, scriptOf(d.Address)))
	}
	var tx *wire.MsgTx
	if replaced == nil {
		tx, err = m.network.Pay(ctx, outputs...)
		m.latest = tx
	} else {
		tx, err = m.network.Replace(ctx, replaced, outputs...)
		e.Note, m.latest = replaced.TxID(), nil
	}
	if err != nil {
		return fmt.Errorf("paying a deposit: %w", err)
	}
	for i, d := range deposits {
		d.TxID, d.Index, d.Origin = tx.TxID(), uint32(i), "outside"
		e.Deposits = append(e.Deposits, d)
	}
	m.note(e)
	return m.awaitRelay(ctx, tx.TxID())
}

func (m *miner) awaitRelay(ctx context.Context, txid string) error {
	for i, node := range m.network.Nodes {
		var held []string
		if !eventually(ctx, func() bool { return node.Call(ctx, &held, "getrawmempool") == nil && slices.Contains(held, txid) }) {
			return fmt.Errorf("node %d never gets %s", i, txid)
		}
	}
	return nil
}

// mine adds blocks. If it undoes some first, the new ones are empty, and one more than those.
func (m *miner) mine(ctx context.Context, undone, added int) (err error) {
	kept := len(m.chain.blocks) - undone
	e := entry{Kind: kindBlocks, Call: m.rec.now(), After: uint64(kept)}
	// Nothing changes between steps, so this is the first reading after all that was heard since the last one.
	m.rec.add(entry{Kind: kindHead, Call: e.Call, Return: e.Call, Totals: &totals{Head: m.chain.settled()}})
	if m.latest = nil; undone > 0 {
		err = m.network.Reorganise(ctx, undone)
	} else {
		err = m.network.Mine(ctx, added)
	}
	if err != nil {
		return fmt.Errorf("mining: %w", err)
	}
	for position := kept + 1; position <= kept+added; position++ {
		txs, err := m.block(ctx, position)
		if err != nil {
			return err
		}
		var ids []string
		for _, tx := range txs {
			ids = append(ids, tx.TxID())
		}
		e.Blocks = append(e.Blocks, ids)
	}
	m.note(e)
	return nil
}

// block returns all but the coinbase of a block. Positions count from the group's start.
func (m *miner) block(ctx context.Context, position int) ([]*wire.MsgTx, error) {
	block, err := m.network.Nodes[0].BlockAt(ctx, m.first+int64(position))
	if err != nil {
		return nil, fmt.Errorf("reading the chain: %w", err)
	}
	return block.Transactions[1:], nil
}

func (m *miner) note(e entry) {
	e.Return = m.rec.now()
	m.chain.add(&e)
	m.rec.add(e)
}

// closeChain mines until all is deep enough, and records the chain and the books.
func (m *miner) closeChain(ctx context.Context) (err error) {
	if !eventually(ctx, func() bool {
		err = m.mine(ctx, 0, depth)
		b := m.balance(ctx)
		return err != nil || b.Epoch > 0 && b.Waiting+b.InFlight == 0
	}) || err != nil {
		return errors.Join(errors.New("the group's transactions are not all confirmed"), err)
	}
	// Entries apply in order, so all before the last deposit have been applied once that is credited.
	last := m.anyDeposit(rand.IntN)
	if err := errors.Join(m.pay(ctx, nil, last), m.mine(ctx, 0, depth)); err != nil {
		return err
	}
	if !eventually(ctx, func() bool { return m.lastCredit.Load() == last.Amount }) {
		return errors.New("the last deposit is not credited")
	}
	var coins []deposit
	for position := 1; position <= len(m.chain.blocks); position++ {
		txs, err := m.block(ctx, position)
		if err != nil {
			return err
		}
		for _, tx := range txs {
			offered := m.chain.offers[tx.TxID()]
			if offered != nil {
				coins = append(coins, offered.Deposits...)
				continue
			}
			var raw bytes.Buffer
			_ = tx.Serialize(&raw) // a buffer takes every write
			m.rec.add(entry{Kind: kindTx, Tx: &transaction{Position: uint64(position), Raw: raw.Bytes()}})
		}
	}
	m.rec.add(entry{Kind: kindCoins, Deposits: coins})
	return m.readBooks(ctx, totals{Head: m.chain.settled()})
}

// injectFaults plays these episodes in the seed's order, with a repair after each.
func (m *miner) injectFaults(ctx context.Context, until time.Duration) error {
	f := newFaults(ctx, m.session, nil)
	each := func(action string, victims []int, do func(*local.Process) error) {
		f.each(action, victims, func(signer int) error { return do(m.group.Signers[signer]) })
	}
	away := func(victims []int) {
		each("kill", victims, (*local.Process).Kill)
		f.hold()
		each("start", victims, (*local.Process).Restart)
	}
	episodes := []func(s []int){
		func(s []int) { away(s[:2]) },
		func(s []int) { f.outage(); away(s) },
		func(s []int) {
			each("freeze", s[:2], (*local.Process).Pause)
			f.hold()
			each("wake", s[:2], (*local.Process).Resume)
		},
		func(s []int) {
			each("kill", s[:2], (*local.Process).Kill)
			f.each("wipe", s[:2], func(signer int) error { return os.RemoveAll(m.group.File(signer, "data")) })
			each("start", s[:2], (*local.Process).Restart)
		},
	}
	f.random.Shuffle(len(episodes), func(i, j int) { episodes[i], episodes[j] = episodes[j], episodes[i] })
	for turn := 0; m.rec.now() < until && f.err == nil && ctx.Err() == nil; turn++ {
		episodes[turn%len(episodes)](f.random.Perm(signers))
		f.over()
		for signer := range signers {
			f.awaitReady(signer)
		}
		f.hold()
	}
	return errors.Join(f.err, ctx.Err())
}
