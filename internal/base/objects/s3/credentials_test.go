package s3

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

// issuer gives keys that last an hour, and is due for the next after 48 minutes.
type issuer struct {
	credentials.Expiry
	down  error
	asked int
}

func (i *issuer) Retrieve() (credentials.Value, error) { return i.RetrieveWithCredContext(nil) }

func (i *issuer) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	i.asked++
	if i.down != nil {
		return credentials.Value{}, i.down
	}
	end := time.Now().Add(time.Hour)
	i.SetExpiration(end, credentials.DefaultExpiryWindow)
	return credentials.Value{Expiration: end}, nil
}

func TestARolesKeyOutlastsARenewalThatFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from := new(issuer)
		key := credentials.New(&renewer{Provider: from})
		after := func(d time.Duration) error {
			time.Sleep(d)
			_, err := key.GetWithContext(nil)
			return err
		}
		require.NoError(t, after(0))
		from.down = errors.New("down")
		require.NoError(t, after(50*time.Minute))
		require.NoError(t, after(time.Second))
		require.Equal(t, 2, from.asked, "calls don't each wait for the issuer")
		require.Equal(t, from.down, after(10*time.Minute))
		from.down = nil
		require.NoError(t, after(0))
	})
}
