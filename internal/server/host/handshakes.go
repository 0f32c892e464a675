package host

import (
	"crypto/tls"
	"errors"
	"sync"
	"syscall"

	"quorate/internal/base/openfiles"
	"quorate/internal/base/sched"
)

const (
	handshakesAtOnce = 8    // before everything else in the process has its turn
	maxHandshakes    = 2048 // that wait; the oldest gives way
)

var errNoHandshake = errors.New("the client hung up, or too many came after it")

// handshakes has the HTTP servers' TLS handshakes take turns with the process's other work, newest first.
//
// A handshake costs more than paying a withdrawal does. Callers that give up and dial again can ask for more
// of them than a signer has time for. In order of arrival each would then end just as its caller left, and the
// rounds would wait behind them all.
type handshakes struct {
	yielder *sched.Yielder

	mu      sync.Mutex
	waiting []chan bool // oldest first; each is told whether it may go on
	dealing bool
}

var processHandshakes = sync.OnceValues(func() (*handshakes, error) {
	y, err := sched.NewYielder()
	return &handshakes{yielder: y}, err
})

// await is for [tls.Config.GetConfigForClient], which runs before any of a handshake's arithmetic. The few places that
// are kept for members' hosts wait for no turn, or a flood would push them out here.
func (h *handshakes) await(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if mayGo := openfiles.Reserved(hello.Conn) || <-h.join(); !mayGo || hungUp(hello.Conn.(syscall.Conn)) {
		return nil, errNoHandshake
	}
	return nil, nil //nolint:nilnil // which keeps the configuration
}

func (h *handshakes) join() <-chan bool {
	turn := make(chan bool, 1)
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.waiting) == maxHandshakes {
		h.waiting[0] <- false
		h.waiting = h.waiting[1:]
	}
	if h.waiting = append(h.waiting, turn); !h.dealing {
		h.dealing = true
		go func() {
			for h.deal() {
				h.yielder.Yield()
			}
		}()
	}
	return turn
}

// deal lets the newest go on, and reports whether there were any.
func (h *handshakes) deal() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.dealing = len(h.waiting) > 0
	rest := max(len(h.waiting)-handshakesAtOnce, 0)
	for _, turn := range h.waiting[rest:] {
		turn <- true
	}
	h.waiting = h.waiting[:rest]
	return h.dealing
}

// hungUp reports whether either side has closed a connection, and nothing is left to read.
func hungUp(conn syscall.Conn) (ended bool) {
	raw, err := conn.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			n, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
			ended = err == nil && n == 0 || err == syscall.ECONNRESET
		})
	}
	return ended || err != nil
}
