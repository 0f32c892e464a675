package host

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"

	"quorate/internal/server/admin"
)

// TokenFile is where a process keeps the admin token that it makes if its configuration names none.
func TokenFile(data string) string { return filepath.Join(data, "admin.token") }

// adminAccess returns the configured token, or else the process's own. If that can't be saved, as on a full disk,
// nobody gets in, and the groups still run.
func (h *host) adminAccess() admin.Access {
	if h.config.AdminToken != "" {
		return admin.Access{Token: h.config.AdminToken}
	}
	own, path := admin.Access{Token: rand.Text(), OpenMetrics: true}, TokenFile(h.config.Data)
	saved, err := os.ReadFile(path)
	if token := strings.TrimSpace(string(saved)); err == nil && len(token) >= len(own.Token) {
		own.Token = token
	} else if err = os.MkdirAll(h.config.Data, 0o700); err == nil {
		err = renameio.WriteFile(path, []byte(own.Token+"\n"), 0o600, renameio.WithTempDir(h.config.Data), renameio.WithStaticPermissions(0o600))
	}
	if err != nil {
		h.log.Warn("the admin token could not be saved, so the status page stays closed until a restart", "error", err)
	}
	return own
}
