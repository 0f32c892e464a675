package wire

import "time"

// Transaction is one of the treasury's own, which the ledger has confirmed.
type Transaction struct {
	TxID        string    `json:"txid"`
	Kind        string    `json:"kind"`
	Treasury    uint32    `json:"treasury,omitzero"`
	Requests    int       `json:"requests"` // how many it pays
	Amount      int64     `json:"amount"`   // what left the treasury, besides the fee
	Fee         int64     `json:"fee"`
	ConfirmedAt time.Time `json:"confirmed_at"`
	SpeedsUp    string    `json:"speeds_up,omitempty"` // for a child: the txid whose fee it raises
}

// Statement is a page of a treasury's movements. It leads from Opening to Closing, which are sums of its confirmed coins.
type Statement struct {
	// Began is set if the period starts before the books do. Opening is then the balance at that time.
	Began   time.Time `json:"began,omitzero"`
	Opening int64     `json:"opening"`
	Rows    []Row     `json:"rows"`
	Closing int64     `json:"closing"`
	Next    uint64    `json:"next"`  // the cursor to continue after
	Until   uint64    `json:"until"` // the cursor that the statement ends at, at the latest
	More    bool      `json:"more"`
	Final   bool      `json:"final"` // this is the last page, and the period can gain no more rows

	// The sums of frozen deposits, which are in no balance.
	FrozenOpening int64 `json:"frozen_opening,omitzero"`
	FrozenClosing int64 `json:"frozen_closing,omitzero"`
}

// Row is a deposit, a paid request, or a transaction that pays no request.
type Row struct {
	Sequence     uint64    `json:"sequence"` // of its event
	ConfirmedAt  time.Time `json:"confirmed_at"`
	Kind         string    `json:"kind"` // "deposit", "frozen", or that of a transaction
	TxID         string    `json:"txid"`
	Vout         uint32    `json:"vout"`
	Requester    string    `json:"requester,omitempty"`
	ID           string    `json:"id,omitempty"`
	Address      string    `json:"address,omitempty"`
	AddressIndex uint32    `json:"address_index,omitzero"`
	Wallet       int       `json:"wallet,omitzero"` // of a deposit
	Origin       string    `json:"origin,omitempty"`
	ReceivedAt   time.Time `json:"received_at,omitzero"`
	Amount       int64     `json:"amount"`
	Fee          int64     `json:"fee"`
	Change       int64     `json:"change"`                 // of the balance
	Balance      int64     `json:"balance"`                // after the row
	SpeedsUp     string    `json:"speeds_up,omitempty"`    // as in [Transaction]
	FrozenChange int64     `json:"frozen_change,omitzero"` // of the sum of frozen deposits
	Frozen       int64     `json:"frozen,omitzero"`        // that sum, after the row
}

// RulesHistory is a page of changes of rules, oldest first.
type RulesHistory struct {
	Changes []Amendment `json:"changes"`
	Next    uint64      `json:"next"` // continue after this version
	More    bool        `json:"more"`
}

// Amendment is a change that had its approvals.
type Amendment struct {
	Version uint64        `json:"version"` // that the rules had after it
	Time    time.Time     `json:"time"`
	Voters  []string      `json:"voters"`
	Voided  bool          `json:"voided,omitzero"` // it could no longer take effect
	Change  PendingChange `json:"change"`

	// WithheldIDs counts the ids of a cancel that are left out of Change, because they are another requester's.
	WithheldIDs int `json:"withheld_ids,omitzero"`
	// FirstPolicy is the one that the treasury began with. Only version 1 has it, and not in the charter's own treasury.
	FirstPolicy *Policy `json:"first_policy,omitempty"`
}

// ParseTime reads a time as in RFC 3339, or a date, which means its start in UTC.
func ParseTime(text string) (_ time.Time, ok bool) {
	t, err := time.Parse(time.RFC3339, text)
	if err != nil {
		t, err = time.Parse(time.DateOnly, text)
	}
	return t, err == nil
}

// TimeAdvice says what [ParseTime] takes.
const TimeAdvice = "give a date such as 2027-01-31, which starts at midnight in UTC, or a time such as 2027-01-31T17:00:00-05:00"
