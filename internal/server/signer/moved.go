package signer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"quorate/internal/base/sleep"
	"quorate/internal/core/group"
	"quorate/internal/core/replica"
)

// An operator reaches its restored signer through two files in the data folder. The first is empty to ask for the
// signer's point, or names that point to give the operator's word. The signer writes its answer to the second, and
// then deletes the first. A start deletes both unread, since a copy may have brought them.
const pointAsked, pointAnswer = "POINT_ASKED", "POINT_ANSWER"

type answer struct {
	Point   replica.Point
	Refusal string
}

// ErrNotRestored means that no signer answered an operator.
var ErrNotRestored = errors.New("no signer on this folder says that its group is restored")

// Vouch gives the restored signer that runs on a data folder its operator's word that nothing later than a point was
// acknowledged. With no point it only asks. It returns the signer's point, and waits for that until ctx ends.
func Vouch(ctx context.Context, dir, point string) (replica.Point, error) {
	asked := filepath.Join(dir, pointAsked)
	if err := errors.Join(forgetQuestion(dir), writeForAll(asked, []byte(point))); err != nil {
		return replica.Point{}, err
	}
	for sleep.For(ctx, 20*time.Millisecond) {
		if _, err := os.Stat(asked); errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	text, err := os.ReadFile(filepath.Join(dir, pointAnswer))
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s: %w", dir, ErrNotRestored)
	}
	if err := errors.Join(err, forgetQuestion(dir)); err != nil {
		return replica.Point{}, err
	}
	var a answer
	if err := json.Unmarshal(text, &a); err != nil {
		return replica.Point{}, err
	} else if a.Refusal != "" {
		return a.Point, errors.New(a.Refusal)
	}
	return a.Point, nil
}

// writeForAll writes a file that the signer can read though root has written it. The folder keeps others out.
func writeForAll(path string, text []byte) error {
	return renameio.WriteFile(path, text, 0o644, renameio.IgnoreUmask(), renameio.WithTempDir(filepath.Dir(path)))
}

func forgetQuestion(dir string) (err error) {
	for _, name := range []string{pointAsked, pointAnswer} {
		if failure := os.Remove(filepath.Join(dir, name)); !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return err
}

// restoredMember is a life of the signer that can wait for its operator.
type restoredMember interface {
	Point() (replica.Point, error)
	Vouch(now time.Time, point string) error
}

// answerOperator answers a question, if there is one. Call it at each turn while the group is restored: the
// copies' statuses bring ten turns a second then.
func (s *Signer) answerOperator(now time.Time, m restoredMember) {
	asked := filepath.Join(s.cfg.Dir, pointAsked)
	named, err := os.ReadFile(asked)
	if err != nil { // one that can't be read gets no answer, which [Vouch] reports
		return
	}
	var a answer
	a.Point, err = m.Point()
	if errors.Is(err, group.ErrEarly) { // a later turn answers
		return
	}
	if err == nil && len(named) > 0 {
		err = m.Vouch(now, string(named))
	}
	if err != nil {
		a.Refusal = err.Error()
	}
	text, err := json.Marshal(a)
	if err := errors.Join(err, writeForAll(filepath.Join(s.cfg.Dir, pointAnswer), text), os.Remove(asked)); err != nil {
		s.cfg.Log.Error("the operator's question could not be answered", "error", err)
	}
}
