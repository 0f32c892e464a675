package rpc

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"

	"quorate/internal/base/infile"
	"quorate/internal/identity/tlsid"
)

// Endpoint is an operator's own node, as the [bitcoin] table of a configuration names it.
type Endpoint struct {
	URL string `toml:"url"`
	// CookieFile holds USER:PASSWORD. Bitcoin Core writes a new one at each start, so it is read for each call.
	CookieFile   string `toml:"cookie_file,omitempty"`
	User         string `toml:"user,omitempty"`
	PasswordFile string `toml:"password_file,omitempty"`
	// Certificate is a PEM file that replaces the system's roots, such as btcd's rpc.cert.
	Certificate string `toml:"certificate,omitempty"`
	// Mainnet lets the node be on mainnet. It is off by default because only btcd, on regtest, was ever run. Turn it on
	// after a trial on signet with your own kind of node. See journal/bitcoin-plan.md.
	Mainnet bool `toml:"mainnet_though_core_was_never_tried,omitempty"`
}

// Check fails unless the endpoint is complete and keeps its password off the network. It reads no file, since a
// node that is stopped has no cookie.
func (e Endpoint) Check() error {
	switch u, err := url.Parse(e.URL); {
	case err != nil || u.Hostname() == "" || u.Scheme != "http" && u.Scheme != "https":
		return errors.New("url must be like http://127.0.0.1:18443")
	case u.User != nil:
		return errors.New("url must hold no password: use cookie_file or password_file")
	case u.Scheme == "http" && !tlsid.IsLoopback(u.Host):
		return fmt.Errorf("%s is beyond loopback, so it must use https", e.URL)
	case u.Scheme == "http" && e.Certificate != "":
		return errors.New("certificate needs an https url")
	case (e.CookieFile == "") == (e.PasswordFile == ""), (e.User == "") != (e.PasswordFile == ""):
		return errors.New("want either cookie_file, or user and password_file")
	}
	return nil
}

func (e Endpoint) secretFile() string { return e.CookieFile + e.PasswordFile }

func (e Endpoint) credentials() (user, password string, err error) {
	text, err := infile.Read(e.secretFile())
	if err == nil {
		text, err = io.ReadAll(infile.Decode(bytes.NewReader(text)))
	}
	secret := strings.TrimRight(string(text), "\r\n")
	if err != nil || e.CookieFile == "" {
		return e.User, secret, err
	}
	user, password, ok := strings.Cut(secret, ":")
	if !ok {
		return "", "", fmt.Errorf("%s is not a cookie: want USER:PASSWORD", e.CookieFile)
	}
	return user, password, nil
}

func (e Endpoint) tlsConfig() (*tls.Config, error) {
	if e.Certificate == "" {
		return nil, nil
	}
	pem, err := infile.Read(e.Certificate)
	roots := x509.NewCertPool()
	if err == nil && !roots.AppendCertsFromPEM(pem) {
		err = fmt.Errorf("%s holds no PEM certificate", e.Certificate)
	}
	return &tls.Config{RootCAs: roots}, err
}
