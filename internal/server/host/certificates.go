package host

import (
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"time"

	"quorate/internal/identity/tlsid"
	"quorate/internal/server/config"
)

// certificateReminder is how often the log repeats a warning about a certificate.
const certificateReminder = 6 * time.Hour

// useCertificates has new connections get those of a configuration.
func (h *host) useCertificates(c *config.Config) {
	h.certificates.Store(new(c.Certificates()))
	h.warnOfCertificates()
}

// checkSameTLS refuses a reload that a port could not follow: it chose whether to use TLS when it began to listen.
func checkSameTLS(port string, running, wanted config.Listener) error {
	moves := running.Address != wanted.Address // which waits for a restart
	if !running.TLS && wanted.Certificate != nil || !moves && running.TLS != wanted.TLS {
		return fmt.Errorf("%s.certificate: TLS goes on or off only with a restart", port)
	}
	return nil
}

func (h *host) warnOfCertificates() {
	for _, warning := range h.certificates.Load().Warnings(time.Now()) {
		h.log.Warn(warning)
	}
}

func (h *host) certificateEnds() map[string]time.Time {
	ends := map[string]time.Time{}
	for listener, c := range *h.certificates.Load() {
		ends[listener] = c.Leaf.NotAfter
	}
	return ends
}

// serverTLS proves an identity key to the clients that ask for one by name, as
// the Go client does. The others get the operator's certificate, if there is one.
func (h *host) serverTLS(listener string) *tls.Config {
	c := h.identities.Server()
	byIdentity := c.GetCertificate
	c.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if own := (*h.certificates.Load())[listener]; own != nil && !h.namesIdentity(hello.ServerName) {
			return own, nil
		}
		return byIdentity(hello)
	}
	return c
}

func (h *host) namesIdentity(serverName string) bool {
	identity, err := h.identities.Find(serverName)
	return err == nil && tlsid.Name(identity.PrivateKey.(ed25519.PrivateKey).Public().(ed25519.PublicKey)) == serverName
}
