package treasury

import (
	"iter"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
)

// DepositRun says whose the next so many of a report's deposits are, and where they came from.
type DepositRun struct {
	Coins    uint16
	From     ledger.Origin
	Hops     ledger.Hops
	Treasury uint32
}

// SetDeposits gives a report those of the ledger's entry.
func (p *Report) SetDeposits(deposits []ledger.Deposit) {
	count := 0
	for i := range deposits {
		count += len(deposits[i].Coins)
	}
	coins := bitcoin.NewPacker(count, len(deposits))
	p.Runs = nil
	for _, d := range deposits {
		if last := len(p.Runs) - 1; last < 0 || p.Runs[last].Treasury != d.Treasury || p.Runs[last].From != d.From || p.Runs[last].Hops != d.Hops {
			p.Runs = append(p.Runs, DepositRun{From: d.From, Hops: d.Hops, Treasury: d.Treasury})
		}
		p.Runs[len(p.Runs)-1].Coins += uint16(len(d.Coins))
		coins.Add(d.Coins, d.Index)
	}
	p.Deposits = coins.Packed()
}

// AllDeposits yields each of the report's deposits, with its run.
func (p *Report) AllDeposits() iter.Seq2[DepositRun, bitcoin.Coin] {
	return func(yield func(DepositRun, bitcoin.Coin) bool) {
		runs, taken := p.Runs, uint16(0)
		for c := range p.Deposits.All() {
			for len(runs) > 0 && taken == runs[0].Coins {
				runs, taken = runs[1:], 0
			}
			var run DepositRun
			if taken++; len(runs) > 0 {
				run = runs[0]
			}
			if !yield(run, c) {
				return
			}
		}
	}
}

// maxRunSize is the most bytes of an encoded run.
const maxRunSize = 3 + 1 + 1 + 5

func appendRuns(dst []byte, runs []DepositRun) []byte {
	dst = codec.AppendInt(dst, len(runs))
	for _, run := range runs {
		dst = appendNumbers(dst, uint64(run.Coins), uint64(run.From), uint64(run.Hops), uint64(run.Treasury))
	}
	return dst
}

func readRuns(r *codec.Reader, coins int) []DepositRun {
	return readList(r, coins, 3, func(r *codec.Reader) DepositRun {
		return DepositRun{
			uint16(r.Int(coins)), ledger.Origin(r.Int(int(ledger.Predecessor))), ledger.Hops(r.Int(int(ledger.MaxHops))),
			uint32(r.Int(charter.MaxTreasuries)),
		}
	})
}
