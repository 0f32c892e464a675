// Package wire holds the JSON forms of the HTTP API and its read credential. The server and the
// client share them; openapi.yaml, one folder up, describes them for other languages.
package wire

import (
	"time"

	"quorate/internal/core/request"
)

// Prefix comes before a treasury's address in every path.
const Prefix = "/v1/treasuries/"

// The headers that carry a batch's key and signature, in hex.
const (
	HeaderKey       = "Quorate-Key"
	HeaderSignature = "Quorate-Signature"
)

// Limits of a call, beside those in package request.
const (
	MaxIDs  = 1000             // ids in a look-up
	MaxPage = 1000             // requests in a page
	MaxWait = 60 * time.Second // wait for a status
)

// DefaultPage is how many requests a page holds unless the call says.
const DefaultPage = 100

// Result is what a signer says of one request.
type Result struct {
	ID          string         `json:"id"`
	Status      request.Status `json:"status"`
	Treasury    uint32         `json:"treasury,omitzero"`
	Address     string         `json:"address,omitempty"`
	Amount      int64          `json:"amount,omitzero"`
	TxID        string         `json:"txid,omitempty"` // from Committed on
	Vout        uint32         `json:"vout,omitzero"`  // with TxID: which output pays it
	Requester   string         `json:"requester,omitempty"`
	Number      uint64         `json:"number,omitzero"` // its place among the group's requests
	Fee         int64          `json:"fee,omitzero"`    // its share of its transaction's; no receipt covers this or the times
	ReceivedAt  time.Time      `json:"received_at,omitzero"`
	ConfirmedAt time.Time      `json:"confirmed_at,omitzero"`
	Undated     bool           `json:"undated,omitzero"`  // it lacks figures that asking again will give
	Waiting     string         `json:"waiting,omitempty"` // why it hasn't moved on, for people
	Adopted     bool           `json:"adopted,omitzero"`  // an earlier group paid it, and the operators have added its id since
	Retry       bool           `json:"retry,omitzero"`    // the signer knew the id, perhaps from the client's own try at another
	// Error is why the request was refused or the item invalid. With a conflict, the other fields
	// describe the first request under this id, which stands.
	Error *Error `json:"error,omitempty"`
	// Refusal is why the first request behind a conflict was refused, if it was.
	Refusal request.Code `json:"refusal,omitempty"`
	// Confirmations is how deep a Submitted request's transaction is. No signer's result has it: a client counts it on demand.
	Confirmations int64 `json:"confirmations,omitzero"`
	// Rejections say who cancelled the request in its review, and why. Like the fee, no receipt covers them.
	Rejections Rejections `json:"rejections,omitzero"`
	// Receipt, in base64, proves this result alone. A client that keeps receipts fills it in.
	Receipt string `json:"receipt,omitempty"`
}

// Receipt proves some of an answer's results. docs/receipts.md gives its bytes.
type Receipt struct {
	Receipt []byte `json:"receipt"`
	Results []int  `json:"results"` // their indexes, in the order of the receipt's facts
	// Batch shows that the receipt's epoch ordered the batch that is being answered.
	Batch []byte `json:"batch,omitempty"`
}

// Results answers a submission or a look-up, in the order asked.
type Results struct {
	Results  []Result  `json:"results"`
	Receipts []Receipt `json:"receipts,omitempty"`
}

// Confirmations is one line of the stream of confirmations: up to MaxPage of those in one entry of the
// ledger, or a heartbeat with none.
type Confirmations struct {
	Position uint64 `json:"position"` // every confirmation up to this ledger position has been sent
	Results
	Error *Error `json:"error,omitempty"` // why the stream ends
}

// Name is the requester that a key belongs to, or "" for an operator's key.
type Name struct {
	Name string `json:"name"`
	// Former is the name of a key that is no longer a requester's. It still reads only that name's requests, unless it asks for others.
	Former string `json:"former,omitempty"`
	// Names, at [request.All], has the key's name in each treasury of a page, or "". It ends at the last name.
	Names []string `json:"names,omitempty"`
	// FormerNames is to Names as Former is to Name.
	FormerNames []string `json:"former_names,omitempty"`
}

// NamesPage is how many treasuries a page of [Name.Names] covers.
const NamesPage = 1024

// Lookup asks for the status of many ids.
type Lookup struct {
	IDs []string `json:"ids"`
	// Treasuries gives each id's treasury, in a look-up at [request.All].
	Treasuries []uint32 `json:"treasuries,omitempty"`
}

// Page is part of a list of requests. It may be short or empty though More is set.
type Page struct {
	Results []Result `json:"results"`
	Next    uint64   `json:"next"` // continue after this number
	More    bool     `json:"more"`
}

// Balance is the treasury's money, in satoshis, and its work at one point in the order.
type Balance struct {
	Balance    int64  `json:"balance"`    // Available + Pending - Owed
	Available  int64  `json:"available"`  // in confirmed coins that no template spends
	Pending    int64  `json:"pending"`    // in unconfirmed change that no template spends
	Owed       int64  `json:"owed"`       // to requests that have no template yet
	Spendable  int64  `json:"spendable"`  // the most that the funds allow one new request, after fees
	Admissible int64  `json:"admissible"` // the most that the volume limit allows it too
	FeeRate    int64  `json:"fee_rate"`
	Coins      uint64 `json:"coins"`
	Waiting    uint64 `json:"waiting"`
	InFlight   uint64 `json:"in_flight"`
	Epoch      uint64 `json:"epoch"`
	Position   uint64 `json:"ledger_position"`        // ledger entries applied
	Height     uint64 `json:"ledger_height,omitzero"` // on Bitcoin, the last block that is buried
	Cursor     uint64 `json:"cursor"`                 // follow events from here to see what happens next

	// Requests whose key was removed in a pause. They are not in Owed and Waiting.
	Held             int64  `json:"held,omitzero"`
	InReview         int64  `json:"in_review,omitzero"` // to pending requests; nothing is set aside for them
	InReviewRequests uint64 `json:"in_review_requests,omitzero"`
	HeldRequests     uint64 `json:"held_requests,omitzero"`

	Frozen      int64  `json:"frozen,omitzero"` // in deposits that are neither released nor gone back; it is in no other figure
	FrozenCoins uint64 `json:"frozen_coins,omitzero"`
	Screened    uint64 `json:"screened,omitzero"` // how many deposits were ever frozen

	GivenUp int64 `json:"given_up,omitzero"` // written off, or paid to its addresses in closed wallets; it is in no other figure
}

// Event is one line of the event stream. Exactly one field is set.
type Event struct {
	Request     *Result      `json:"request,omitempty"`
	Deposit     *Deposit     `json:"deposit,omitempty"`
	Transaction *Transaction `json:"transaction,omitempty"`
	// Uncredited comes only in a stream that has asked for those.
	Uncredited *UncreditedPayment `json:"uncredited,omitempty"`
	// Cursor says that every event up to it has been sent. It follows each run of events, and is
	// the heartbeat when there are none.
	Cursor *uint64 `json:"cursor,omitempty"`
	Error  *Error  `json:"error,omitempty"` // why the stream ends
}

// NumberedEvent is a line of a stream that was asked for numbers.
type NumberedEvent struct {
	Event
	Sequence uint64 `json:"sequence,omitzero"` // of a request or deposit: the cursor just after it
}

// Deposit is a coin that someone paid to the treasury.
type Deposit struct {
	TxID   string `json:"txid"`
	Index  uint32 `json:"index"`
	Amount int64  `json:"amount"`

	Treasury     uint32 `json:"treasury,omitzero"`
	Address      string `json:"address"`
	AddressIndex uint32 `json:"address_index"`
	Wallet       int    `json:"wallet,omitzero"` // the number of the one that Address is in
	Origin       string `json:"origin"`

	ConfirmedAt time.Time `json:"confirmed_at,omitzero"`
}

// Approval carries one operator's signed approval of a change, in its binary form.
type Approval struct {
	Approval []byte `json:"approval"`
}

// Health is one signer's view of itself and its peers.
type Health struct {
	Member          int          `json:"member"`
	Phase           string       `json:"phase"`
	Detail          string       `json:"detail,omitempty"`
	Ready           bool         `json:"ready"`
	Stalls          []Stall      `json:"stalls,omitempty"` // none while payments can go through
	Signing         bool         `json:"signing"`
	LedgerConnected bool         `json:"ledger_connected"`
	Paused          bool         `json:"paused"`
	Era             uint64       `json:"era,omitzero"`
	Round           uint64       `json:"round"`
	Epoch           uint64       `json:"epoch"`
	Position        uint64       `json:"ledger_position"` // ledger entries applied
	TimeMS          int64        `json:"time_ms"`         // the group's time at that epoch, in Unix milliseconds
	PlanVersion     int          `json:"plan_version"`
	DamagedSegments int          `json:"damaged_segments,omitempty"` // of its state, that wait for a peer's copy
	DiskWarning     string       `json:"disk_warning,omitempty"`     // it is slow, short of room, or holds the backup too
	WalletWarning   string       `json:"wallet_warning,omitempty"`   // it lacks a wallet key, or a new wallet waits for its ledger
	ScrubbedMS      int64        `json:"scrubbed_ms,omitempty"`      // when it last finished checking its state, in Unix milliseconds
	VectorSigning   bool         `json:"vector_signing,omitempty"`   // it is in use
	SigningAlarm    string       `json:"signing_alarm,omitempty"`    // why a check of its own signatures failed
	Peers           []PeerHealth `json:"peers"`
	StalledWallets  int          `json:"stalled_wallets,omitzero"`  // how many of the first have too few holders at work
	MissingWallets  []int        `json:"missing_wallets,omitempty"` // the open ones whose key it should have, and has not loaded
	Wallets         []Holding    `json:"wallets,omitempty"`         // by number, and only for an operator's key
	Moves           *Moves       `json:"moves,omitempty"`           // likewise, once the operators have voted for them

	// These are only for an operator's key too.
	WrittenOff    Holding `json:"written_off,omitzero"`     // with wallets that are closed, or were closing
	Uncredited    Holding `json:"uncredited,omitzero"`      // the deposits to wallets that were closed by then
	ClosureAwaits string  `json:"closure_awaits,omitempty"` // what keeps the wallets open that the operators have voted to close
	// Delays hold up some money in any treasury, while the rest is paid.
	Delays []Stall `json:"delays,omitempty"`
	// OtherStalls has each cause that stalls some treasuries after the first.
	OtherStalls []Stall `json:"other_stalls,omitempty"`
}

// Holding is what all treasuries have in one of the group's wallets, without the coins that a transaction is about to spend.
type Holding struct {
	Coins  uint64 `json:"coins"`
	Amount int64  `json:"amount"`
}

// Stall is something that keeps payments from going through.
type Stall struct {
	Cause  string `json:"cause"`
	Reason string `json:"reason"` // for people
}

// PeerHealth is one signer as another sees it.
type PeerHealth struct {
	Name        string   `json:"name"`
	Connected   bool     `json:"connected"`
	Keyless     bool     `json:"keyless,omitzero"` // it lacks its seat's key of some wallet, and can't spend those coins
	Lag         uint64   `json:"lag"`              // in rounds
	Problem     string   `json:"problem,omitempty"`
	PlanVersion int      `json:"plan_version,omitzero"` // the latest that its program knows, by its last ordered block
	Neglects    []string `json:"neglects,omitempty"`    // the duties with which it is overdue, though connected
}

// Error is the JSON form of [request.Error].
type Error struct {
	Code         request.Code `json:"code"`
	Message      string       `json:"message"`
	Field        string       `json:"field,omitempty"`
	Final        bool         `json:"final"`
	RetryAfterMS int64        `json:"retry_after_ms,omitzero"`
	Treasury     uint32       `json:"treasury,omitzero"`
}

// Failure is the body of a call that failed as a whole.
type Failure struct {
	Error *Error `json:"error"`
}

// NewError returns the JSON form of e.
func NewError(e *request.Error) *Error {
	return &Error{Code: e.Code, Message: e.Message, Field: e.Field, Final: e.Final(), RetryAfterMS: e.RetryAfter.Milliseconds(), Treasury: e.Treasury}
}

// Err undoes NewError.
func (e *Error) Err() *request.Error {
	return &request.Error{
		Code: e.Code, Message: e.Message, Field: e.Field, RetryAfter: time.Duration(e.RetryAfterMS) * time.Millisecond, Treasury: e.Treasury,
	}
}
