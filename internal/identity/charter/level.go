package charter

import (
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

const mostCoins = 1_000_000_000_000

// Level says when a treasury merges its smallest coins. With the zero value it never does, and coins pile up
// wherever deposits outnumber payments. That is the default because merging spends fees that no request asked for.
// Set it for any treasury that takes customers' deposits. See journal/level-pool.md.
type Level struct {
	MaxCoins     int64          `toml:"max_coins,omitempty" comment:"With more coins than this, the smallest are merged while the fee rate is at most merge_fee_rate."`
	MergeFeeRate bitcoin.Amount `toml:"merge_fee_rate,omitempty"`
}

func (p *Policy) checkLevel() error {
	switch {
	case p.Level == Level{}:
	case p.MaxCoins < 1 || p.MaxCoins > mostCoins:
		return badKey("max_coins", "must be from 1 to %d; for no merging, leave out merge_fee_rate too", mostCoins)
	case p.MergeFeeRate < p.MinFeeRate || p.MergeFeeRate > p.MaxFeeRate:
		return badKey("merge_fee_rate", "max_coins needs one, from min_fee_rate to max_fee_rate: %d to %d", p.MinFeeRate, p.MaxFeeRate)
	}
	return nil
}

func appendLevel(dst []byte, l Level) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(dst, uint64(l.MaxCoins)), uint64(l.MergeFeeRate))
}

func readLevel(r *codec.Reader) Level { return Level{int64(r.Int(mostCoins)), bitcoin.ReadAmount(r)} }
