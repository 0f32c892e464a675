package request

import (
	"fmt"

	"quorate/internal/base/scratch"
	"quorate/internal/crypto/edsig"
)

// VerifyAll is [Batch.Verify] for each batch, and cheaper. Every signer checks every call, so single calls need that.
func VerifyAll(batches []*Batch, audiences ...string) error {
	message := scratch.Get()
	defer scratch.Put(message)
	confirmed := edsig.ConfirmAll(len(batches), func(i int) (*[32]byte, []byte, *[64]byte) {
		b := batches[i]
		*message = appendMessage((*message)[:0], Audience(audiences[0], b.Treasury), b.Body)
		return &b.Key, *message, &b.Signature
	})
	for i, b := range batches {
		if confirmed[i] {
			continue
		}
		if err := b.Verify(audiences...); err != nil {
			return fmt.Errorf("batch %d: %w", i, err)
		}
	}
	return nil
}
