package plan

import (
	"sort"

	"quorate/internal/base/bitcoin"
)

// A refusal uses up an id, so a client with many requests wants to know first that all will be
// admitted. This file lets it work that out from a [Summary] and the policy.

// admissible is the largest amount that the funds and the volume limit allow a new request.
func (t *Treasury) admissible() bitcoin.Amount {
	most := t.spendable()
	if t.rules.Policy().VolumeLimit == 0 {
		return most
	}
	room := t.room()
	most = max(min(most, room), 0)
	return bitcoin.Amount(sort.Search(int(most), func(below int) bool { return t.lacksForNew(bitcoin.Amount(below+1), room) != "" }))
}
