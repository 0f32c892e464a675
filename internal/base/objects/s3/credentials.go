package s3

import (
	"net/http"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// keyLasts is for how long a key is used before it is read again.
	keyLasts = time.Second
	// roleWithin bounds each call for a role's credentials. All calls of the store wait for those.
	roleWithin = 5 * time.Second
	// renewAgain is the pause after a renewal that failed.
	renewAgain = time.Minute
)

// Key is a credential. A temporary one has a token.
type Key struct{ ID, Secret, Token string }

// Credentials is where a [Server] gets its key: from [Fixed], [Reread] or [Role].
type Credentials struct{ provider credentials.Provider }

// Fixed is a key that never changes.
func Fixed(key Key) Credentials { return Reread(key, func() (Key, error) { return key, nil }) }

// Reread is a key that its owner may replace at any time. While read fails, as on a file that is half written, the
// last key stays in use.
func Reread(first Key, read func() (Key, error)) Credentials {
	return Credentials{&rereader{key: first, read: read}}
}

// Role is the temporary key of the role that the host has at AWS, which is renewed before it expires. The library looks
// for it as AWS's own tools do: by a web identity or a container's service if the environment names one, and
// otherwise at the instance's metadata service. Nothing is asked before the first call of a store.
func Role(region string) Credentials {
	direct := &http.Client{Timeout: roleWithin, Transport: &http.Transport{DisableKeepAlives: true}}
	return Credentials{&renewer{Provider: &credentials.IAM{Client: direct, Region: region}}}
}

// rereader is a [credentials.Provider]. The library calls it under a lock.
type rereader struct {
	key    Key
	read   func() (Key, error)
	readAt time.Time
}

func (r *rereader) IsExpired() bool { return time.Since(r.readAt) >= keyLasts }

func (r *rereader) Retrieve() (credentials.Value, error) { return r.RetrieveWithCredContext(nil) }

func (r *rereader) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	if key, err := r.read(); err == nil {
		r.key = key
	}
	r.readAt = time.Now()
	return credentials.Value{AccessKeyID: r.key.ID, SecretAccessKey: r.key.Secret, SessionToken: r.key.Token, SignerType: credentials.SignatureV4}, nil
}

// renewer keeps a temporary key in use until it has expired. The library asks for the next one well before that, and would
// fail every call while it gets none. It calls this under a lock too.
type renewer struct {
	credentials.Provider
	last     credentials.Value
	keptTill time.Time // after a renewal that failed
}

func (r *renewer) IsExpired() bool { return !time.Now().Before(r.keptTill) && r.Provider.IsExpired() }

func (r *renewer) Retrieve() (credentials.Value, error) { return r.RetrieveWithCredContext(nil) }

func (r *renewer) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	next, err := r.Provider.RetrieveWithCredContext(cc)
	switch left := time.Until(r.last.Expiration); {
	case err == nil:
		r.last = next
	case left > 0:
		r.keptTill = time.Now().Add(min(left, renewAgain))
	default:
		return next, err
	}
	return r.last, nil
}
