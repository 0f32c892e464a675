package replica

import (
	"errors"
	"io"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// Found writes the state with which a group begins, importing the charter's opening coins, which
// may be nil if there are none. It is the only way to start a history: an empty disk never does.
//
// handover is the file of the predecessor that the charter names, or else nil.
func Found(disk store.Disk, c *charter.Charter, coins treasury.Coins, handover io.Reader) error {
	if err := treasury.CheckCharter(c); err != nil {
		return err
	}
	return group.Found(disk, func(state store.KV) error { return treasury.Found(state, c, coins, handover) })
}

// Open continues from what disk holds, which may be nothing.
func Open(now time.Time, cfg Config, disk store.Disk) (*Replica, error) {
	era, err := group.DecodeEra(disk.Facts.Get(store.Era))
	if err == nil {
		_, err = era.Committee(cfg.Committee)
	}
	if err != nil {
		return nil, err
	}
	known := cfg.Committee
	parser, member := NewParser(cfg.Committee).In(era), cfg.Member()
	cfg.Committee = parser.Committee
	member.Parser, member.Backup = parser.Parser, cfg.Backup
	member.Backup.Facts = []store.Fact{factNoticed, factPledge, factForgotten, factGivenUp, factDisowned}
	self, err := member.Self()
	if err := errors.Join(err, treasury.CheckCharter(cfg.Charter), giveUpMilestones(disk.Facts, cfg.LiftHalt), disownPoint(disk.Facts, cfg.LiftHalt)); err != nil {
		return nil, err
	}
	e := &env{outbox: new(outbox), cfg: &cfg, self: self, peers: order.Everyone(cfg.Charter.Size()).Without(self)}
	r := &Replica{
		env: e, parser: parser, notes: notes{e.outbox, disk.Facts}, monitor: monitor{env: e, trouble: unready},
		timing: timing{idleDelay: MinIdleDelay}, lastPoll: Poll(cfg.Incarnation),
	}
	if r.member, err = group.Open(now, member, disk, application{r}, &r.Outbox); err != nil {
		return nil, err
	}
	r.member.SetTrouble(r.monitor.trouble)
	r.Learn(known)
	return r, nil
}

// Member returns what the group needs of cfg, less the parser.
func (cfg Config) Member() group.Config {
	return group.Config{
		Charter: cfg.Charter, Identity: cfg.Identity, Incarnation: cfg.Incarnation, Limits: cfg.Limits.Limits, Log: cfg.Log,
		LiftsHalt: func(spend [32]byte) bool { return bitcoin.TxID(spend).String() == cfg.LiftHalt },
	}
}

// Parser returns the parser for the era that the replica is in.
func (r *Replica) Parser() *Parser { return r.parser }
