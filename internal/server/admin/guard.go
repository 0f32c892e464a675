package admin

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"strings"

	"quorate/internal/base/openfiles"
	"quorate/internal/identity/tlsid"
)

const contentPolicy = "default-src 'none'; style-src 'self'; script-src 'self'; img-src 'self'; connect-src 'self'; " +
	"form-action 'self'; base-uri 'none'; frame-ancestors 'none'"

// confine tells browsers what they may do with an answer.
func confine(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", contentPolicy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r)
	})
}

// Access says who may ask.
type Access struct {
	Token       string
	OpenMetrics bool // this machine gets the metrics without the token, but for the sums of money
}

// Guard lets in whoever presents the token, and probes of liveness and readiness. Other machines must use TLS.
func Guard(next http.Handler, a Access) http.Handler {
	return confine(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		local := tlsid.IsLoopback(r.RemoteAddr)
		switch {
		case fromAnotherSite(r):
			http.Error(w, "Other sites may not load this address.", http.StatusForbidden)
		case !local && r.TLS == nil:
			http.Error(w, "From another machine, this address needs TLS.", http.StatusForbidden)
		case a.Token != "" && presents(r, a.Token):
			openfiles.Trust(r.Context())
			next.ServeHTTP(w, r)
		case a.opens(r, local):
			if local {
				openfiles.Trust(r.Context())
			}
			next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), anonymousKey{}, true)))
		default:
			w.Header().Set("WWW-Authenticate", `Basic realm="Quorate", charset="UTF-8"`)
			http.Error(w, "Give the admin token as a bearer token, or as the password with any user name. "+
				"It is in admin.token_file, or else in admin.token in the data folder.", http.StatusUnauthorized)
		}
	}))
}

// opens reports whether a call needs no token. A site that points its own name at 127.0.0.1 connects from this machine,
// but under that name.
func (a Access) opens(r *http.Request, local bool) bool {
	if r.URL.Path == "/metrics" {
		return a.OpenMetrics && local && tlsid.IsLoopback(r.Host)
	}
	return r.URL.Path == "/healthz" || r.URL.Path == "/readyz"
}

type anonymousKey struct{}

// anonymous reports whether [Guard] has let a call in without the token.
func anonymous(r *http.Request) bool { return r.Context().Value(anonymousKey{}) != nil }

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
