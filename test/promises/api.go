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
	Number  uint64    `json:"number,omitempty"`
	Waiting string    `json:"waiting,omitempty"`
	Retry   bool      `json:"retry,omitempty"`
	Error   *apiError `json:"error,omitempty"`
}

type apiError struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	Final   bool   `json:"final"`
}

type balance struct {
	Balance   int64  `json:"balance"`
	Available int64  `json:"available"`
	Pending   int64  `json:"pending"`
	Owed      int64  `json:"owed"`
	Coins     int64  `json:"coins"`
	Waiting   int64  `json:"waiting"`
	InFlight  int64  `json:"in_flight"`
	Epoch     uint64 `json:"epoch"`
	Position  uint64 `json:"ledger_position"`
	Cursor    uint64 `json:"cursor"`
}

type deposit struct {
	TxID   string `json:"txid"`
	Index  uint32 `json:"index"`
	Amount int64  `json:"amount"`
}

// An answer has the fields of every call's answer.
type answer struct {
	balance
	Results []result  `json:"results"`
	Error   *apiError `json:"error"`
	Next    uint64    `json:"next"`
	More    bool      `json:"more"`
	Ready   bool      `json:"ready"`
}

// An api makes single tries at the signers of a group.
type api struct {
	*group
	clients    []*http.Client
	credential string
}

func newAPI(g *group) *api {
	a := &api{group: g}
	expires := fmt.Sprint(time.Now().Add(23 * time.Hour).Unix())
	a.credential = fmt.Sprintf("Bearer %x.%s.%s", g.requester.Public(), expires, a.sign("read", []byte(expires)))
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

func (a *api) sign(purpose string, message []byte) string {
	signed := fmt.Appendf(nil, "quorate %s v1\n%s\n%s", purpose, a.address, message)
	return hex.EncodeToString(ed25519.Sign(a.requester, signed))
}

// open starts a call: a GET, or a POST if there is a body. Without a signature it is a read.
func (a *api) open(ctx context.Context, signer int, path string, body []byte, signature string) (*http.Response, error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	url := a.signers[signer].address + "/v1/treasuries/" + a.address + "/" + path
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if signature == "" {
		req.Header.Set("Authorization", a.credential)
	} else {
		req.Header.Set("Quorate-Key", fmt.Sprintf("%x", a.requester.Public()))
		req.Header.Set("Quorate-Signature", signature)
	}
	return a.clients[signer].Do(req)
}

// call makes a whole call. The HTTP status is 0 if no whole answer came.
func (a *api) call(ctx context.Context, signer int, path string, body []byte, signature string) (int, answer, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	resp, err := a.open(ctx, signer, path, body, signature)
	if err != nil {
		return 0, answer{}, err
	}
	defer func() { _ = resp.Body.Close() }()
	text, err := io.ReadAll(resp.Body)
	if err != nil {
		return 0, answer{}, err
	}
	var ans answer
	err = json.Unmarshal(text, &ans)
	return resp.StatusCode, ans, err
}

func (a *api) ready(ctx context.Context, signer int) bool {
	_, ans, err := a.call(ctx, signer, "health", nil, "")
	return err == nil && ans.Ready
}
