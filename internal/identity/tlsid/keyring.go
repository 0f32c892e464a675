package tlsid

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"sync"
)

// Keyring lets one port answer for several keys. The zero value is empty.
// It is safe for concurrent use.
type Keyring struct {
	mu     sync.Mutex
	byName map[string]*tls.Certificate
	first  *tls.Certificate
}

// Add puts key on the ring, unless it is there already, and returns its certificate.
func (r *Keyring) Add(key ed25519.PrivateKey) *tls.Certificate {
	r.mu.Lock()
	defer r.mu.Unlock()
	name := Name(key.Public().(ed25519.PublicKey))
	if r.byName[name] == nil {
		certificate := Certificate(key)
		if r.first == nil {
			r.first, r.byName = &certificate, map[string]*tls.Certificate{}
		}
		r.byName[name] = &certificate
	}
	return r.byName[name]
}

// Find returns the certificate of the key with the given [Name]. For any other name it returns
// the first key's, so that a client with the wrong pin learns whom it has reached.
func (r *Keyring) Find(name string) (*tls.Certificate, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if certificate := r.byName[name]; certificate != nil {
		return certificate, nil
	}
	if r.first == nil {
		return nil, errors.New("no identity key is loaded yet")
	}
	return r.first, nil
}

// Server returns a configuration that proves possession of the key that each client asks for.
func (r *Keyring) Server() *tls.Config {
	config := serverConfig()
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) { return r.Find(hello.ServerName) }
	return config
}
