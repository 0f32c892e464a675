package replica

import (
	"crypto/sha256"
	"slices"

	"quorate/internal/core/catchup"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/treasury"
)

// A forecast plans an epoch twice, so it is made only while there is time to spare.
const (
	forecastRate     = 5000 // requests a second, for each core
	forecastRequests = 256  // in the epoch
	keptForecasts    = 4    // of each peer
)

// Forecast is a vote that comes a round early. With the block that may decide an epoch, a signer says
// what it would derive from the epoch that it expects.
//
// It says nothing of the order. A signer counts it only once it has decided the epoch itself, and only
// if the blocks and the result both match. So a wrong guess does no harm.
type Forecast struct {
	Epoch  uint64
	Digest [32]byte
}

func forecastDigest(previous receipt.Head, order [32]byte, vote treasury.Vote) [32]byte {
	return sha256.Sum256(slices.Concat(previous.Hash[:], order[:], vote.Hash[:]))
}

// forecasts is what the peers have foreseen.
type forecasts struct {
	heard     [][keptForecasts]Forecast // by peer and epoch, wrapping around
	made      uint64                    // the last epoch that this signer tried
	templates uint64                    // how many a quorum has derived, by forecasts
}

func (x *executor) hearForecast(from int, f Forecast) {
	x.forecasts.heard[from][f.Epoch%keptForecasts] = f
	x.countForecasts(f.Epoch)
}

// countForecasts lets an epoch's templates be signed if a quorum, with this signer, derives them.
func (x *executor) countForecasts(epoch uint64) {
	l := x.outcomes.At(epoch)
	if l == nil || l.Data.digest == [32]byte{} {
		return
	}
	matching := 1
	for _, heard := range x.forecasts.heard {
		if heard[epoch%keptForecasts] == (Forecast{epoch, l.Data.digest}) {
			matching++
		}
	}
	if matching >= x.group.Quorum {
		x.forecasts.templates = max(x.forecasts.templates, l.Data.Totals.Templates)
	}
}

// forecast tells the peers what the next epoch is likely to give, if that may be templates.
func (pr *proposer) forecast() {
	if pr.forecasts.made == pr.order.Next() || pr.meter.rate > forecastRate*pr.cfg.cores() {
		return
	}
	e, ok := pr.order.Foresee()
	if !ok {
		return
	}
	pr.forecasts.made, e = e.Round, e.Bound(pr.cfg.Limits.EpochBytes)
	requests := requestsIn(e)
	if requests > forecastRequests || requests == 0 && pr.treasury.Waiting() == 0 {
		return
	}
	inputs := make([]treasury.Input, 0, len(e.Blocks))
	for b := range e.Kept() {
		inputs = append(inputs, inputOf(b, pr.intake.find(b.Ref) >= 0))
	}
	vote, ok := pr.treasury.Foresee(e.Round, inputs)
	if pr.ok(pr.treasury.Err()) && ok {
		pr.broadcast(Forecast{e.Round, forecastDigest(pr.outcomes.Head(), catchup.OrderHash(e), vote)})
	}
}

func requestsIn(e order.Epoch) (requests int) {
	for b := range e.Kept() {
		for _, batch := range content(b).Payload.Batches {
			requests += len(batch.Items)
		}
	}
	return requests
}
