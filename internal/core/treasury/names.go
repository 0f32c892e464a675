package treasury

import (
	"quorate/internal/core/treasury/tag"
	"quorate/internal/crypto/shalanes"
)

// name gives a page's templates in [from, to) their tags and txids.
func (fs *flights) name(p *flightPage, from, to int) {
	var room [flightsInPage]shalanes.Hash
	flights, txids := p.flights[from:to], room[:to-from]
	for i := range flights {
		flights[i].warmLists()
	}
	for i := range flights {
		flights[i].warmTexts()
	}
	fs.tagPayments(flights, txids)
	shalanes.SumTwice(txids, func(b []byte, i int) []byte { return flights[i].AppendUnsigned(b) })
	for i, txid := range txids {
		p.setTxID(from+i, txid)
	}
}

// tagPayments gives each payment the sequence that ties its transaction to its ids. It needs room for a hash of each flight.
func (fs *flights) tagPayments(flights []flight, hashes []shalanes.Hash) {
	shalanes.Sum(hashes, func(b []byte, i int) []byte {
		var room [256]byte
		subject := tag.Of(room[:], flights[i].payer)
		for _, p := range flights[i].payees {
			subject = subject.Add([]byte(p.id))
		}
		return subject.AppendKeyed(b, &fs.tagKey)
	})
	for i := range flights {
		if flights[i].kind == kindPayment {
			flights[i].Sequence = tag.SequenceOf(hashes[i])
		}
	}
}
