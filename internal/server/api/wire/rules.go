package wire

import "slices"

// Rules is the policy in force, and the changes that wait for more approvals.
type Rules struct {
	Version uint64          `json:"version"` // a change must name this version to take effect
	Paused  bool            `json:"paused"`
	Policy  Policy          `json:"policy"`
	Pending []PendingChange `json:"pending"`
	// PendingDecisions settle requests, and change no rule. They stand apart because clients read the rules
	// before they pay a file, and fail on an action in Pending that they don't know.
	PendingDecisions []PendingChange `json:"pending_decisions,omitempty"`
	// PendingReturns would send frozen deposits back. They stand apart for the same reason.
	PendingReturns []PendingChange `json:"pending_returns,omitempty"`

	GroupPaused  bool `json:"group_paused,omitzero"`   // every treasury of the group is paused, whatever its own rules say
	GroupClosed  bool `json:"group_closed,omitzero"`   // every treasury of the group is closed, and its ids go to a successor
	OneOfSeveral bool `json:"one_of_several,omitzero"` // the group has other treasuries
	SolePayer    bool `json:"sole_payer,omitzero"`     // the group is known to have had one treasury and one requester all along

	Closed    bool   `json:"closed,omitzero"`     // the group admits no request ever again
	Successor string `json:"successor,omitempty"` // the address that its funds then go to
	// Circular says that the treasury keeps its funds, since it has swept such a sum so often that it may be coming back.
	Circular         bool     `json:"circular,omitzero"`
	FormerSuccessors []string `json:"former_successors,omitempty"`

	// The group's own rules, at [request.All], have these and an empty policy.
	Treasuries uint32     `json:"treasuries,omitzero"`
	Created    []Created  `json:"created,omitempty"`  // the latest
	Closing    bool       `json:"closing,omitzero"`   // the operators have voted to end the present era
	Amended    uint64     `json:"amended,omitzero"`   // the version to which the last such vote raised the rules
	Amendable  bool       `json:"amendable,omitzero"` // the group's plan can end an era
	Replaces   []byte     `json:"replaces,omitempty"` // while it is closing: the change of a seat, in binary form
	Moves      MoveBudget `json:"moves,omitzero"`
	// PendingAmendments would end the era, call that off, or empty old wallets. Release 0.6.0's commands would fail on one in the other lists, even a pause.
	PendingAmendments []PendingChange `json:"pending_amendments,omitempty"`
}

// Successors returns every address that the treasury's funds were sent to.
func (r Rules) Successors() []string {
	if r.Successor == "" {
		return nil
	}
	return append(slices.Clip(r.FormerSuccessors), r.Successor)
}

// WhereIDsGo tells the requester of a closed treasury which other one may be sent its ids.
func (r Rules) WhereIDsGo() string {
	if r.Closed && r.OneOfSeveral && !r.GroupClosed {
		return "The treasury is retired. Only its funds have moved, and its ids stay here. " +
			"Send none of them to another treasury, which would pay them again. Cancel each unfinished id here, and pay those that are refused under new ids"
	}
	return "If the operators have founded a successor from this group's handover, get its charter and directory, and use the same ids there, never new ones. " +
		"No other treasury knows this one's ids, so it would pay them again, even if it got the funds"
}

// Created names the treasuries that one vote creates.
type Created struct {
	First  uint32 `json:"first"`
	Count  uint32 `json:"count"`
	Digest string `json:"digest"` // of their policies, in hex
}

// Policy is what every signer enforces. Amounts are satoshis, and a limit of 0 means none.
type Policy struct {
	Requesters     []Requester `json:"requesters"`
	Readers        []Requester `json:"readers,omitempty"`
	MaxAmount      int64       `json:"max_amount"`
	MinAmount      int64       `json:"min_amount"`
	VolumeLimit    int64       `json:"volume_limit"`
	VolumeWindowMS int64       `json:"volume_window_ms"`
	Allow          []string    `json:"allow"`
	Deny           []string    `json:"deny"`
	MinFeeRate     int64       `json:"min_fee_rate"`
	MaxFeeRate     int64       `json:"max_fee_rate"`
	MaxFeePercent  float64     `json:"max_fee_percent"`
	MaxCoins       int64       `json:"max_coins,omitzero"`
	MergeFeeRate   int64       `json:"merge_fee_rate,omitzero"`
	ChildFeeBudget *int64      `json:"child_fee_budget,omitempty"` // nil for the default; here 0 allows nothing
	ShareUpTo      int         `json:"share_up_to"`
	ShareWaitMS    int64       `json:"share_wait_ms"`
	ShareBacklog   int         `json:"share_backlog,omitzero"`
	Addresses      uint32      `json:"addresses"`

	ReviewAbove int64       `json:"review_above,omitzero"`
	Approvals   int         `json:"approvals,omitzero"`
	DelayMS     int64       `json:"delay_ms,omitzero"`
	ExpiryMS    int64       `json:"expiry_ms,omitzero"`
	Approvers   []Requester `json:"approvers,omitempty"`
	Exempt      []string    `json:"exempt,omitempty"`
	IfShort     string      `json:"if_short,omitempty"` // [Retry], or none

	ScreenDeposits bool `json:"screen_deposits,omitzero"`
	// Releasers has the approvers if no withdrawal is reviewed. Release 0.6.0's commands would fail on those in Approvers, even a pause.
	Releasers []Requester `json:"releasers,omitempty"`
}

// AllApprovers returns those that the policy lists.
func (p *Policy) AllApprovers() []Requester { return slices.Concat(p.Approvers, p.Releasers) }

// Retry is the value of if_short with which a lack of funds records nothing.
const Retry = "retry"

// Requester is a key, in hex, that may ask for payments under a name.
type Requester struct {
	Name string `json:"name"`
	Key  string `json:"key"`

	MaxAmount   int64    `json:"max_amount,omitzero"`
	VolumeLimit int64    `json:"volume_limit,omitzero"`
	Allow       []string `json:"allow,omitempty"`
}

// PendingChange is a change that some operators have approved.
type PendingChange struct {
	Action     string   `json:"action"`
	Digest     string   `json:"digest"`
	Policy     *Policy  `json:"policy,omitempty"`
	Successor  string   `json:"successor,omitempty"` // of a sweep
	Heir       []byte   `json:"heir,omitempty"`      // of the whole group's: the successor's chain code and witness script
	ApprovedBy []string `json:"approved_by"`         // members' names
	Treasury   uint32   `json:"treasury,omitzero"`
	Creates    *Created `json:"creates,omitempty"`

	Releases Sum        `json:"releases,omitzero"` // the held requests that a policy lets be paid
	Cancels  *Selection `json:"cancels,omitzero"`
	// Assigns is a whole assign in binary form, which keeps the answer about as small as the approvals.
	Assigns []byte `json:"assigns,omitempty"`
	// Replaces is the seat and the card of an amend, in binary form.
	Replaces []byte `json:"replaces,omitempty"`
	Returns  Return `json:"returns,omitzero"`
	// Binary is a whole move, in binary form.
	Binary []byte `json:"binary,omitempty"`
}

// Sum counts requests and their satoshis.
type Sum struct {
	Requests uint64 `json:"requests"`
	Amount   int64  `json:"amount"`
}

// Selection names held requests: all, one requester's, or those of its ids.
type Selection struct {
	Requester string   `json:"requester,omitempty"`
	IDs       []string `json:"ids,omitempty"`
}
