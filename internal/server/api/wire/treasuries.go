package wire

import (
	"strings"

	"quorate/internal/core/request"
)

// Place returns the part of a path that names a treasury, or [request.All], of the group with an address.
func Place(address string, treasury uint32) string {
	if treasury == 0 {
		return address
	}
	return address + "." + request.FormatTreasury(treasury)
}

// ParsePlace undoes [Place]. It also takes ADDRESS.0.
func ParsePlace(place string) (address string, treasury uint32, ok bool) {
	address, number, numbered := strings.Cut(place, ".")
	if !numbered {
		return address, 0, true
	}
	treasury, ok = request.ParseTreasury(number)
	return address, treasury, ok
}

// Treasuries is a page of the treasuries that the reader may read, by ascending number.
type Treasuries struct {
	Treasuries []Treasury `json:"treasuries"`
	Next       uint32     `json:"next"` // continue from this number
	More       bool       `json:"more"`
	Count      uint32     `json:"count,omitzero"` // how many the group has; only operators are told
}

// Treasury is one entry of [Treasuries].
type Treasury struct {
	Treasury  uint32 `json:"treasury"`
	Requester string `json:"requester,omitempty"` // the name that the reader's key has there
	Version   uint64 `json:"version"`             // of its rules
	Paused    bool   `json:"paused"`              // by itself, or with its group
	Due       bool   `json:"due,omitzero"`        // it has unpaid requests, and only the group's pause stops it
	// Successors is [Rules.Successors], so that an audit of a closed group needs no call for each treasury.
	Successors []string `json:"successors,omitempty"`
	Closed     bool     `json:"closed"`
	Addresses  uint32   `json:"addresses"`
	Balance    int64    `json:"balance"`
	// OperatorApprovals is how many operators its reviews need, and so the fewest that a successor can have.
	OperatorApprovals int `json:"operator_approvals,omitzero"`
	// HasScreened says that it has ever frozen a deposit.
	HasScreened bool  `json:"has_screened,omitzero"`
	Frozen      int64 `json:"frozen,omitzero"` // in any wallet
	// MovesWait is what keeps its old coins from moving, besides the group's own reasons.
	MovesWait string `json:"moves_wait,omitempty"`
	GivenUp   int64  `json:"given_up,omitzero"` // as in [Balance]
}

// Deposits is a page of a treasury's deposits, oldest first.
type Deposits struct {
	Deposits []Deposit `json:"deposits"`
	Next     uint64    `json:"next"` // continue after this number
	More     bool      `json:"more"`
}

// Where a deposit's money came from.
const (
	OriginExternal    = "outside"
	OriginTreasury    = "itself" // the treasury paid one of its own deposit addresses
	OriginPredecessor = "predecessor"
)
