package config

import (
	"crypto/tls"
	"fmt"
	"maps"
	"slices"
	"time"
)

// renewWithin is how long before its end a certificate gets a warning, or a quarter of its life if that is less.
const renewWithin = 14 * 24 * time.Hour

// Certificates holds the operator's own certificates, by listener: "api" or "admin".
type Certificates map[string]*tls.Certificate

// Certificates returns those that the configuration names.
func (c *Config) Certificates() Certificates {
	all := Certificates{"api": c.API.Certificate, "admin": c.Admin.Certificate}
	maps.DeleteFunc(all, func(_ string, c *tls.Certificate) bool { return c == nil })
	return all
}

// Warnings names each certificate that ordinary clients refuse, or soon will. That doesn't stop a
// signer, since its peers and Quorate's own clients go by the identity key.
func (all Certificates) Warnings(now time.Time) (warnings []string) {
	for _, listener := range slices.Sorted(maps.Keys(all)) {
		warn := func(what string, at time.Time) {
			warnings = append(warnings, fmt.Sprintf("%s.certificate %s %s; replace it, and send SIGHUP", listener, what, at.UTC().Format(time.RFC3339)))
		}
		switch leaf := all[listener].Leaf; {
		case now.Before(leaf.NotBefore):
			warn("is not valid before", leaf.NotBefore)
		case now.After(leaf.NotAfter):
			warn("expired at", leaf.NotAfter)
		case leaf.NotAfter.Sub(now) < min(renewWithin, leaf.NotAfter.Sub(leaf.NotBefore)/4):
			warn("expires at", leaf.NotAfter)
		}
	}
	return warnings
}
