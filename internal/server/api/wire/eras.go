package wire

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/go-json-experiment/json"
)

// HeaderEra is on every answer of a group whose members have changed. It has [Eras.Era], in decimal.
const HeaderEra = "Quorate-Era"

// HeaderEraEnded is on the answers of a signer whose era has ended, and that has yet to begin the next. Such an answer
// doesn't count in a roll call.
const HeaderEraEnded = "Quorate-Era-Ended"

// Eras tells anyone who holds a group's seats. The chain proves itself, so it doesn't matter who serves it.
type Eras struct {
	// Era is the one with which the latest members that the signer knows took their seats. It is 0 for the founders.
	Era uint64 `json:"era"`
	// Chain leads from the founders to those members. It is left out unless Era is later than the call's "after".
	Chain []byte `json:"chain,omitempty"`
	// Newcomers are the identities, in hex, with which this signer would take a seat that it is given.
	Newcomers []string `json:"newcomers,omitempty"`
	// NoLedger says that this signer waits for a seat, and can't read its ledger.
	NoLedger bool `json:"no_ledger,omitempty"`
	// WalletKeys are the public wallet keys, in hex, with which this signer can sign.
	WalletKeys []string `json:"wallet_keys,omitempty"`
}

// maxEras bounds an answer, which holds a chain in base64.
const maxEras = 1 << 20

// FetchEras asks the signer at a base URL for the chain of a group, if that is later than an era.
func FetchEras(ctx context.Context, c *http.Client, url, address string, after uint64) (eras Eras, _ error) {
	call, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s%s%s/eras?after=%d", url, Prefix, address, after), nil)
	if err != nil {
		return eras, err
	}
	answer, err := c.Do(call)
	if err != nil {
		return eras, err
	}
	defer func() { _ = answer.Body.Close() }()
	text, err := io.ReadAll(io.LimitReader(answer.Body, maxEras))
	if err != nil {
		return eras, err
	}
	if answer.StatusCode != http.StatusOK {
		return eras, fmt.Errorf("%s serves no eras of this group: HTTP status %d", url, answer.StatusCode)
	}
	return eras, json.Unmarshal(text, &eras)
}
