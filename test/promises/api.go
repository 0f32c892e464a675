package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

const (
	// callTimeout outlasts the signer's own limit, and a freeze: late answers are the telling ones.
	callTimeout = 15 * time.Second
	waitTimeout = 3 * time.Second
)

type result struct {
	ID      string    `json:"id"`
	Status  string    `json:"status"`
	Address string    `json:"address,omitempty"`
	Amount  int64     `json:"amount,omitempty"`
	TxID    string    `json:"txid,omitempty"`
	Vout    *uint32   `json:"vout,omitempty"`
	Number  uint64    `json:"number,omitempty"`
	Waiting string    `json:"waiting,omitempty"`
	Retry   bool      `json:"retry,omitempty"`
	Error   *apiError `json:"error,omitempty"`

	Requester string `json:"requester,omitempty"`
	Refusal   string `json:"refusal,omitempty"`
	Sequence  uint64 `json:"sequence,omitempty"` // of the event that it came in

	Rejections []rejection `json:"rejections,omitempty"`

	Treasury    int       `json:"treasury,omitempty"`
	Fee         int64     `json:"fee,omitempty"`
	ReceivedAt  time.Time `json:"received_at,omitzero"`
	ConfirmedAt time.Time `json:"confirmed_at,omitzero"`
}

func (r result) code() string {
	if r.Error == nil {
		return ""
	}
	return r.Error.Code
}

// refusal is the code with which the request was refused, if it was.
func (r result) refusal() string {
	if r.Refusal != "" || r.code() == "conflict" || r.code() == "too_late" {
		return r.Refusal
	}
	return r.code()
}

// A proof is a receipt, and the places in its answer of the results that it proves.
type proof struct {
	Receipt []byte `json:"receipt"`
	Results []int  `json:"results"`
	Batch   []byte `json:"batch,omitempty"` // the path of the call's own batch, if the receipt's epoch ordered it
}

type listedKey struct {
	Name string `json:"name" toml:"name"`
	Key  string `json:"key" toml:"key"`
}

type rules struct {
	Version uint64 `json:"version"`
	Policy  struct {
		Requesters []listedKey `json:"requesters"`
		ShareUpTo  int         `json:"share_up_to"`
	} `json:"policy"`
}

type apiError struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	Final   bool   `json:"final"`

	RetryAfter int64 `json:"retry_after_ms,omitempty"`
}

type balance struct {
	Balance    int64  `json:"balance"`
	Available  int64  `json:"available"`
	Pending    int64  `json:"pending"`
	Owed       int64  `json:"owed"`
	Admissible int64  `json:"admissible"`
	Coins      int64  `json:"coins"`
	Waiting    int64  `json:"waiting"`
	InFlight   int64  `json:"in_flight"`
	Epoch      uint64 `json:"epoch"`
	Position   uint64 `json:"ledger_position"`
	Cursor     uint64 `json:"cursor"`

	Frozen      int64 `json:"frozen,omitempty"`
	FrozenCoins int64 `json:"frozen_coins,omitempty"`
	Screened    int64 `json:"screened,omitempty"`
}

type deposit struct {
	TxID   string `json:"txid"`
	Index  uint32 `json:"index"`
	Amount int64  `json:"amount"`

	Treasury     int    `json:"treasury,omitempty"`
	Address      string `json:"address,omitempty"`
	AddressIndex int    `json:"address_index,omitempty"`
	Wallet       int    `json:"wallet,omitempty"`
	Origin       string `json:"origin,omitempty"`

	Sequence uint64 `json:"sequence,omitempty"`
}

type txEvent struct {
	TxID     string `json:"txid"`
	Fee      int64  `json:"fee"`
	Sequence uint64 `json:"sequence"`
}

// An answer has the fields of every call's answer but the rules.
type answer struct {
	balance
	Results  []result  `json:"results"`
	Receipts []proof   `json:"receipts"`
	Error    *apiError `json:"error"`
	Next     uint64    `json:"next"`
	More     bool      `json:"more"`
}

// An api makes single tries at the signers of a group.
type api struct {
	*group
	clients    []*http.Client
	credential string
}

func newAPI(g *group) *api {
	a := &api{group: g}
	a.logIn()
	for _, s := range g.signers {
		a.clients = append(a.clients, &http.Client{Transport: &http.Transport{
			MaxIdleConnsPerHost: 2 * callsPerSigner,
			TLSClientConfig: &tls.Config{
				InsecureSkipVerify: true, // the pin takes the place of an authority
				VerifyConnection: func(c tls.ConnectionState) error {
					if !s.key.Equal(c.PeerCertificates[0].PublicKey) {
						return errors.New("the signer's key is not the charter's")
					}
					return nil
				},
			},
		}})
	}
	return a
}

func (a *api) logIn() {
	expires := fmt.Sprint(time.Now().Add(23 * time.Hour).Unix())
	s := a.sign(a.requester, "read", []byte(expires))
	a.credential = fmt.Sprintf("Bearer %s.%s.%s", s.key, expires, s.signature)
}

// A seal is a public key and its signature, in hex.
type seal struct{ key, signature string }

func (a *api) sign(key ed25519.PrivateKey, purpose string, message []byte) *seal {
	signed := fmt.Appendf(nil, "quorate %s v1\n%s\n%s", purpose, a.audience, message)
	return &seal{fmt.Sprintf("%x", key.Public()), hex.EncodeToString(ed25519.Sign(key, signed))}
}

// open starts a call: a GET, or a POST if there is a body. Without a seal it is a read.
func (a *api) open(ctx context.Context, signer int, path string, body []byte, sealed *seal) (*http.Response, error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	url := a.signers[signer].address + "/v1/treasuries/" + a.address + "/" + path
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if sealed == nil {
		req.Header.Set("Authorization", a.credential)
	} else {
		req.Header.Set("Quorate-Key", sealed.key)
		req.Header.Set("Quorate-Signature", sealed.signature)
	}
	return a.clients[signer].Do(req)
}

// call makes a whole call. The HTTP status is 0 if no whole answer came.
func (a *api) call(ctx context.Context, signer int, path string, body []byte, sealed *seal) (int, answer, error) {
	return fetch[answer](ctx, a, signer, path, body, sealed)
}

func fetch[T any](ctx context.Context, a *api, signer int, path string, body []byte, sealed *seal) (code int, ans T, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	resp, err := a.open(ctx, signer, path, body, sealed)
	if err != nil {
		return 0, ans, err
	}
	defer func() { _ = resp.Body.Close() }()
	text, err := io.ReadAll(resp.Body)
	if err != nil {
		return 0, ans, err
	}
	err = json.Unmarshal(text, &ans)
	return resp.StatusCode, ans, err
}
