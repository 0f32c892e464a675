package host

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"quorate/internal/base/cork"
	"quorate/internal/base/openfiles"
	"quorate/internal/base/room"
	"quorate/internal/server/admin"
	"quorate/internal/server/api"
	"quorate/internal/server/api/wire"
	"quorate/internal/server/config"
)

// web is the process's HTTP servers. They listen first, so that a port in use
// stops the process early, but serve only once the groups are in the table:
// until then they would call a treasury unknown, or the process ready.
type web struct {
	servers   []*http.Server
	listeners []net.Listener
	api       *openfiles.Listener
	failed    chan error
}

func (h *host) listen() (*web, error) {
	w := &web{failed: make(chan error, 2)}
	var err error
	// No read or write timeout: event streams are endless, and the handlers set their own deadlines.
	if w.api, err = h.addServer(w, "api", h.config.API, h.files.API, &http.Server{Handler: api.Handler(h.findGroup), MaxHeaderBytes: wire.MaxHead}); err != nil {
		return nil, fmt.Errorf("api.listen: %w", err)
	}
	if h.config.Admin.Address != "" {
		handler := admin.Handler(h.adminGroups,
			admin.LostLines(h.sink.Lost), admin.CertificateEnds(h.certificateEnds), admin.Room(func() room.Reading { return h.room.Reading() }),
			admin.BackupLow(h.backupLow.Load))
		// The timeout keeps readers that have stopped from holding every place for metrics. Profiles extend it.
		server := &http.Server{Handler: admin.Guard(handler, h.adminAccess()), MaxHeaderBytes: 64 << 10, WriteTimeout: 30 * time.Second}
		if _, err := h.addServer(w, "admin", h.config.Admin, h.files.Admin, server); err != nil {
			w.close()
			return nil, fmt.Errorf("admin.listen: %w", err)
		}
	}
	return w, nil
}

func (h *host) addServer(w *web, name string, c config.Listener, room openfiles.Room, server *http.Server) (*openfiles.Listener, error) {
	turns, err := processHandshakes()
	if err != nil {
		return nil, err
	}
	tcp, err := net.Listen("tcp", c.Address)
	if err != nil {
		return nil, err
	}
	bounded := openfiles.Listen(tcp, room, h.log)
	listener := cork.Listen(bounded)
	if c.TLS {
		secure := h.serverTLS(name)
		secure.GetConfigForClient = turns.await
		listener = tls.NewListener(listener, secure)
	}
	server.ReadHeaderTimeout, server.IdleTimeout = 10*time.Second, 2*time.Minute
	server.ErrorLog = log.New(serverLog{h.log}, "", 0)
	openfiles.Watch(server)
	cork.Watch(server)
	w.listeners, w.servers = append(w.listeners, listener), append(w.servers, server)
	return bounded, nil
}

// serverLog takes an HTTP server's complaints. Anyone can fail a handshake, so that is no warning:
// a flood would fill the disk with them.
type serverLog struct{ *slog.Logger }

func (l serverLog) Write(line []byte) (int, error) {
	text := strings.TrimSpace(string(line))
	if strings.HasPrefix(text, "http: TLS handshake error") {
		l.Debug(text)
	} else {
		l.Warn(text)
	}
	return len(line), nil
}

func (w *web) serve() {
	for i, server := range w.servers {
		go func() {
			if err := openfiles.Serve(server, w.listeners[i]); !errors.Is(err, http.ErrServerClosed) {
				w.failed <- err
			}
		}()
	}
}

// close drops the connections without draining them. A client can't tell that
// from a crash, and does the right thing: it retries at another signer.
func (w *web) close() {
	for i, server := range w.servers {
		_, _ = server.Close(), w.listeners[i].Close() // the second fails if the server had it
	}
}

func (h *host) findGroup(address string) (api.Group, bool) {
	s := h.groups.get(address).signer
	return s, s != nil
}

func (h *host) adminGroups() []admin.Group {
	var out []admin.Group
	for _, g := range h.groups.all() {
		if g.signer == nil {
			out = append(out, admin.Group{Name: g.seat.Name, Problem: g.err.Error()})
		} else {
			out = append(out, admin.Group{Name: g.seat.Name, Signer: g.signer})
		}
	}
	return out
}
