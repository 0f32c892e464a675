package admin

import (
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"strings"

	"quorate/internal/base/openfiles"
	"quorate/internal/identity/tlsid"
)

const contentPolicy = "default-src 'none'; style-src 'self'; script-src 'self'; img-src 'self'; connect-src 'self'; " +
	"form-action 'self'; base-uri 'none'; frame-ancestors 'none'"

// guard decides who may ask.
func guard(next http.Handler, token string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", contentPolicy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("Cache-Control", "no-store")

		local := tlsid.IsLoopback(r.RemoteAddr)
		switch {
		case fromAnotherSite(r):
			http.Error(w, "Other sites may not load this address.", http.StatusForbidden)
		// A site that points its own name at 127.0.0.1 connects from this machine, but under that name.
		case token == "" && (!local || !tlsid.IsLoopback(r.Host)):
			http.Error(w, "Without a token, this address answers only this machine, as localhost or 127.0.0.1.", http.StatusForbidden)
		case token != "" && !local && r.TLS == nil:
			http.Error(w, "From another machine, this address needs TLS.", http.StatusForbidden)
		case token != "" && !presents(r, token):
			h.Set("WWW-Authenticate", `Basic realm="Quorate", charset="UTF-8"`)
			http.Error(w, "Give the admin token as a bearer token, or as the password with any user name.", http.StatusUnauthorized)
		default:
			openfiles.Trust(r.Context())
			next.ServeHTTP(w, r)
		}
	})
}

// fromAnotherSite reports whether a browser was sent by another site, other than by a link to the page.
func fromAnotherSite(r *http.Request) bool {
	site := r.Header.Get("Sec-Fetch-Site")
	link := r.URL.Path == "/" && r.Header.Get("Sec-Fetch-Dest") == "document"
	return (site == "cross-site" || site == "same-site") && !link
}

func presents(r *http.Request, token string) bool {
	given, ok := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	if !ok {
		_, given, _ = r.BasicAuth()
	}
	// Hashes have one length, so the time taken reveals nothing.
	a, b := sha256.Sum256([]byte(given)), sha256.Sum256([]byte(token))
	return subtle.ConstantTimeCompare(a[:], b[:]) == 1
}
