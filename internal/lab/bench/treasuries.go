package bench

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"path/filepath"
	"strconv"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/bench/workload"
	"quorate/internal/lab/local"
)

// locate returns the group that has one of the workload's treasuries, and its number there. Groups take
// treasuries in turn, which evens out a load that falls with the number.
func (r *run) locate(treasury int) (*group, uint32) {
	return r.groups[treasury%len(r.groups)], uint32(treasury / len(r.groups))
}

// spread says which deposit address each coin goes to. The zero value has none.
type spread struct {
	addresses []uint32 // by treasury
	planned   []int64  // the workload's coins
	coins     []int64  // given out so far
}

// newSpread divides addresses among the treasuries in proportion to their coins.
func newSpread(w *workload.Workload, addresses int64) (s spread, err error) {
	if addresses == 0 {
		return s, nil
	}
	s = spread{make([]uint32, w.Treasuries), make([]int64, w.Treasuries), make([]int64, w.Treasuries)}
	var total, sum, given int64
	for row, err := range w.AllCoins {
		if err != nil {
			return s, err
		}
		s.planned[row.Treasury] += row.Count
		total += row.Count
	}
	for t, coins := range s.planned {
		sum += coins
		upTo := int64(float64(sum) / float64(max(total, 1)) * float64(addresses))
		s.addresses[t], given = uint32(upTo-given), upTo
	}
	return s, nil
}

// of returns how many deposit addresses a treasury has, and how many get a coin.
func (s spread) of(treasury int) (watched, used uint32) {
	if s.addresses == nil {
		return 0, 0
	}
	return s.addresses[treasury], uint32(min(int64(s.addresses[treasury]), s.planned[treasury]))
}

// fit takes what a group's treasuries already watch, and returns what some must watch instead. Both go by their numbers there,
// which treasuryOf turns into the workload's. Thousands of votes take many minutes, so if the
// group has enough addresses in all, the coins follow its division of them.
func (s spread) fit(watched []uint32, treasuryOf func(number uint32) int) (raised map[uint32]uint32) {
	raised = map[uint32]uint32{}
	var spare int64
	for number, has := range watched {
		wants := s.addresses[treasuryOf(uint32(number))]
		spare += int64(has) - int64(wants)
		if has < wants {
			raised[uint32(number)] = wants
		}
	}
	if spare < 0 || len(raised) == 0 {
		return raised
	}
	for number, has := range watched {
		s.addresses[treasuryOf(uint32(number))] = has
	}
	return nil
}

// next returns the index of the address for a treasury's next coin.
func (s spread) next(treasury int) uint32 {
	watched, _ := s.of(treasury)
	if watched == 0 {
		return 0
	}
	s.coins[treasury]++
	return 1 + uint32((s.coins[treasury]-1)%int64(watched))
}

// createTreasuries has each group's operators vote for its share of the workload's treasuries and addresses.
func (r *run) createTreasuries(ctx context.Context, dir string) error {
	return r.eachGroup(ctx, func(ctx context.Context, place int, g *group) error {
		board, err := local.OpenBoard(dir, g.Treasury)
		if err != nil {
			return err
		}
		defer board.Close()
		count := uint32((r.Workload.Treasuries - place + len(r.groups) - 1) / len(r.groups))
		treasuryOf := func(number uint32) int { return int(number)*len(r.groups) + place }
		if r.spread.addresses != nil {
			watched, err := board.Watched(ctx, count)
			if err != nil {
				return err
			}
			raised := r.spread.fit(watched, treasuryOf)
			if len(raised) > 1 { // a new group has one treasury
				r.Log.Info("voting for more addresses", "treasuries", len(raised))
			}
			if err := board.Watch(ctx, raised); err != nil {
				return err
			}
		}
		return board.Grow(ctx, count, func(number uint32) *charter.Policy {
			p := g.Charter.Policy
			p.Addresses, _ = r.spread.of(treasuryOf(number))
			return &p
		})
	})
}

// writeTreasuries lists each treasury's home, and then those of its deposit addresses that get a coin.
func (r *run) writeTreasuries(ctx context.Context) error {
	bitcoin.VectorMarkers.Store(true)
	return workload.WriteCSV(filepath.Join(r.Out, TreasuriesFile), treasuryColumns, func(out *csv.Writer) (err error) {
		for place := range r.groups {
			err = errors.Join(err, r.writeAddresses(ctx, out, place))
		}
		return err
	})
}

func (r *run) writeAddresses(ctx context.Context, out *csv.Writer, place int) (err error) {
	const atOnce = 1024 // deriving many costs far less each
	c := r.groups[place].Charter
	deriver := c.Deriver()
	var places []bitcoin.Place
	flush := func() {
		for i, script := range deriver.WitnessScripts(places) {
			treasury := int(places[i].Treasury)*len(r.groups) + place
			if err == nil {
				err = out.Write([]string{strconv.Itoa(treasury), bitcoin.FormatAddress(c.Network, bitcoin.P2WSH(script))})
			}
		}
		places, err = places[:0], cmp.Or(err, ctx.Err())
	}
	for t := place; t < r.Workload.Treasuries && err == nil; t += len(r.groups) {
		_, number := r.locate(t)
		_, used := r.spread.of(t)
		for index := uint32(0); index <= used && err == nil; index++ {
			if len(places) == atOnce {
				flush()
			}
			places = append(places, bitcoin.Place{Treasury: number, Index: index})
		}
	}
	flush()
	return err
}
