package gateway

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"

	"quorate/internal/base/infile"
)

// Unconfirmed and frozen deposits make no events, so their webhooks come from polls. This file and herald.go have what the two share.

const pollEvery = 2 * time.Second

// holdsUpAll reports whether a post has failed in a way that says nothing of its own message.
func holdsUpAll(err error) bool {
	no, answered := errors.AsType[rejection](err)
	return err != nil && (!answered || no.wait > 0 || no.status > http.StatusInternalServerError)
}

// eventsName says whose events a webhook follows, so that a file of another treasury's is noticed.
func (w *Webhook) eventsName() string { return w.Cursor.Fingerprint + "." + w.Cursor.Treasury }

// loadPolled reads a file into state, if it exists. sound then checks what was read.
func loadPolled(path, subject string, state any, sound func() bool) error {
	data, err := infile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if json.Unmarshal(data, state, json.RejectUnknownMembers(true)) != nil || !sound() {
		return fmt.Errorf("%s is damaged, or of another treasury: remove it, and the back end hears of each %s anew", path, subject)
	}
	return nil
}
