package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"quorate/internal/identity/tlsid"
)

// protocolVersion covers the frames and the messages in them. Raise it only when signers of the old
// and the new kind can't work together. The plan's rules change without it: see treasury.Version.
const protocolVersion = 3

// hello is the first thing that each side sends after TLS, and the side that answers goes first.
// The version leads it in every version of the protocol.
type hello struct {
	Version  uint32
	Instance instance
	Lane     Lane // from the side that dials
	Stranger bool // from the side that answers: no charter here has both keys
}

// refusal is a failure that trying again won't mend.
type refusal struct{ error }

func isRefusal(err error) bool {
	_, refused := errors.AsType[refusal](err)
	return refused || errors.Is(err, tlsid.ErrWrongKey)
}

func (h hello) encode() []byte {
	b, _ := binary.Append(nil, binary.LittleEndian, h) // a fixed-size value can't fail
	return b
}

func (n *Network) readHello(in io.Reader) (h hello, err error) {
	b := make([]byte, binary.Size(h))
	if _, err := io.ReadFull(in, b[:4]); err != nil {
		return h, err
	}
	if version := binary.LittleEndian.Uint32(b); version != n.version {
		return h, refusal{otherVersion(version, n.version)}
	}
	if _, err := io.ReadFull(in, b[4:]); err != nil {
		return h, err
	}
	if _, err := binary.Decode(b, binary.LittleEndian, &h); err != nil || h.Lane >= lanes {
		return h, errProtocol
	}
	if h.Stranger {
		return h, refusal{errors.New("it is still starting, or is not serving any charter that has this signer's identity key")}
	}
	return h, nil
}

// otherVersion says which of the two operators must upgrade.
func otherVersion(theirs, ours uint32) error {
	remedy := "it runs an earlier release, and must be upgraded"
	if theirs > ours {
		remedy = "it runs a later release, so this signer must be upgraded"
	}
	return fmt.Errorf("it speaks protocol version %d, and this signer speaks version %d: %s (see docs/upgrading.md)", theirs, ours, remedy)
}

// call dials a target. The link that it returns sends its hello once it is started.
func (n *Network) call(ctx context.Context, timeout time.Duration, t target, own *tls.Certificate, lane Lane) (*link, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", t.endpoint)
	if err != nil {
		return nil, err
	}
	config := tlsid.Client(t.remote[:])
	config.Certificates = []tls.Certificate{*own}
	l := &link{net: n, socket: newSocket(conn), pair: t.pair, lane: lane, endpoint: t.endpoint}
	l.conn, l.control = tls.Client(l.socket, config), hello{Version: n.version, Instance: n.instance, Lane: lane}.encode()

	err = until(ctx, conn, func() error {
		theirs, err := n.readHello(l.conn)
		l.instance = theirs.Instance
		return err
	})
	if err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("%s: %w", t.endpoint, err)
	}
	return l, nil
}

// answer is the other end of call.
func (n *Network) answer(conn net.Conn) (*link, error) {
	ctx, cancel := context.WithTimeout(n.ctx, patientTimeout)
	defer cancel()
	l := &link{net: n, socket: newSocket(conn)}
	l.conn = tls.Server(l.socket, n.server)
	return l, until(ctx, conn, func() (err error) {
		if l.pair, err = n.identify(l.conn); err != nil {
			return err
		}
		n.mu.Lock()
		ours := hello{Version: n.version, Instance: n.instance, Stranger: len(n.routes[l.pair]) == 0}
		n.mu.Unlock()
		if _, err := l.conn.Write(ours.encode()); err != nil {
			return err
		}
		if ours.Stranger {
			return fmt.Errorf("no charter here has the key %x", l.pair.remote)
		}
		theirs, err := n.readHello(l.conn)
		l.instance, l.lane = theirs.Instance, theirs.Lane
		return err
	})
}

// identify completes the server's TLS handshake, and returns the keys that it proved.
func (n *Network) identify(conn *tls.Conn) (pair, error) {
	if err := conn.Handshake(); err != nil {
		return pair{}, err
	}
	state := conn.ConnectionState()
	remote, err := tlsid.PeerKey(state)
	if err != nil {
		return pair{}, err
	}
	own, err := n.keys.Find(state.ServerName)
	if err != nil {
		return pair{}, err
	}
	return pair{key(own.PrivateKey.(ed25519.PrivateKey).Public().(ed25519.PublicKey)), key(remote)}, nil
}

// until runs a step of I/O on conn, and closes conn if ctx ends first.
func until(ctx context.Context, conn net.Conn, step func() error) error {
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	err := step()
	if !stop() {
		return errors.New("no answer to the handshake")
	}
	return err
}
