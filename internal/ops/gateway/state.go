package gateway

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"github.com/go-json-experiment/json"
	"github.com/google/renameio/v2"

	"quorate/client"
	"quorate/internal/base/durable"
	"quorate/internal/base/infile"
	"quorate/internal/base/invariant"
	"quorate/internal/core/request"
)

// The files in a gateway's folder.
const (
	TokenFile   = "token"
	SecretFile  = "webhook-secret"
	CursorFile  = "webhook-cursor"
	PreviewFile = "webhook-unconfirmed"
	FrozenFile  = "webhook-frozen"
	ErasFile    = "charter.eras"
)

const secretPrefix = "whsec_"

var soundToken = regexp.MustCompile(`^[!-~]{16,512}$`)

// State is a gateway's own folder. It is locked, since two gateways with one cursor would each skip the other's events.
type State struct{ folder *os.File }

// OpenState makes the folder if there is none.
func OpenState(path string) (*State, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	folder, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = folder.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("another gateway is using %s: give each its own --state", path)
		}
		return nil, fmt.Errorf("locking %s: %w", path, err)
	}
	return &State{folder}, nil
}

// KeepEras has a gateway's client keep the proof of changes of members in the gateway's folder, which it can write.
func KeepEras(cfg *client.Config, folder string, log *slog.Logger) {
	cfg.ErasFile = filepath.Join(folder, ErasFile)
	cfg.Followed = func(now *client.Committee, unsaved error) {
		var names []string
		for _, member := range now.Members() {
			names = append(names, member.Name)
		}
		log.Info("the group's members have changed", "era", now.Era(), "members", strings.Join(names, ","), "wallet", now.Wallet().Number())
		if unsaved != nil {
			log.Warn("the proof of that change is not stored, so the next start must learn of it from the signers again", "error", unsaved)
		}
	}
}

// Close unlocks the folder.
func (s *State) Close() { _ = s.folder.Close() }

// Path returns the path of one of the folder's files.
func (s *State) Path(name string) string { return filepath.Join(s.folder.Name(), name) }

// Token returns what the back end must present. The first call makes it.
func (s *State) Token() (string, error) {
	token, err := s.readOrMake(TokenFile, rand.Text())
	if err == nil && !soundToken.MatchString(token) {
		return "", fmt.Errorf("%s must hold one word of 16 to 512 ASCII characters", s.Path(TokenFile))
	}
	return token, err
}

// Secrets returns the keys that sign webhooks, of which the file has one on each line. The first call makes one.
func (s *State) Secrets() (secrets [][]byte, err error) {
	var fresh [32]byte
	_, _ = rand.Read(fresh[:]) // it never fails
	text, err := s.readOrMake(SecretFile, secretPrefix+base64.StdEncoding.EncodeToString(fresh[:]))
	if err != nil {
		return nil, err
	}
	for word := range strings.SplitSeq(text, "\n") {
		encoded, prefixed := strings.CutPrefix(strings.TrimSpace(word), secretPrefix)
		secret, err := base64.StdEncoding.DecodeString(encoded)
		if sized := len(secret) >= 24 && len(secret) <= 64; !prefixed || err != nil || !sized {
			return nil, fmt.Errorf("each line of %s must be %s and then 24 to 64 bytes in base64", s.Path(SecretFile), secretPrefix)
		}
		secrets = append(secrets, secret)
	}
	return secrets, nil
}

func (s *State) readOrMake(name, fresh string) (string, error) {
	data, err := infile.Read(s.Path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return fresh, replace(s.Path(name), []byte(fresh+"\n"))
	} else if err != nil {
		return "", err
	}
	text, err := infile.Text(data)
	return strings.TrimSpace(text), err
}

// replace leaves either the old contents or the new, even after a power loss.
func replace(path string, contents []byte) error {
	if err := renameio.WriteFile(path, contents, 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return durable.SyncName(path)
}

// Cursor is how far the webhooks have come. It names its events, because under another group or treasury the same
// number would skip some.
type Cursor struct {
	Fingerprint string `json:"fingerprint"`
	Treasury    string `json:"treasury"`
	progress

	path string
}

// Cursor returns the stored cursor of a client's events, or one at first if none is stored.
func (s *State) Cursor(c *client.Client, first uint64) (*Cursor, error) {
	fresh := &Cursor{fmt.Sprintf("%x", c.Charter().Fingerprint()), request.FormatTreasury(c.Number()), progress{At: first, First: first}, s.Path(CursorFile)}
	data, err := infile.Read(fresh.path)
	if errors.Is(err, fs.ErrNotExist) {
		return fresh, nil
	} else if err != nil {
		return nil, err
	}
	stored := &Cursor{path: fresh.path}
	if err := json.Unmarshal(data, stored, json.RejectUnknownMembers(true)); err != nil {
		return nil, fmt.Errorf("%s is damaged: remove it to deliver the events again (%w)", fresh.path, err)
	}
	if stored.Fingerprint != fresh.Fingerprint || stored.Treasury != fresh.Treasury {
		return nil, fmt.Errorf("%s follows treasury %s of the group %.16s, and not treasury %s of %.16s: give this gateway its own --state",
			fresh.path, stored.Treasury, stored.Fingerprint, fresh.Treasury, fresh.Fingerprint)
	}
	if stored.Key == "" { // such a file doesn't say where it began
		stored.First = min(first, stored.At)
	}
	return stored, nil
}

// text is the same for equal cursors.
func (c *Cursor) text() []byte {
	text, err := json.Marshal(c, json.Deterministic(true))
	invariant.Assert(err == nil, "a cursor has only numbers and names")
	return append(text, '\n')
}

func (c *Cursor) store(p progress) error {
	next := *c
	next.progress = p
	text := next.text()
	if bytes.Equal(text, c.text()) {
		return nil
	}
	if err := replace(c.path, text); err != nil {
		return fmt.Errorf("storing the webhooks' cursor: %w", err)
	}
	*c = next
	return nil
}
