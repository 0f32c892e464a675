package keys

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"golang.org/x/term"

	"quorate/internal/base/infile"
)

// The environment variables that a [Lock] reads when it has no file and no command.
const (
	PassphraseVariable = "QUORATE_PASSPHRASE"
	CommandVariable    = "QUORATE_PASSPHRASE_COMMAND"
)

// The bounds on a command that prints a secret. It may have to wait for a person, or a token.
const (
	commandTime  = 2 * time.Minute
	commandBytes = 64 << 10
)

// Named reports whether the lock has a source of its own.
func (l *Lock) Named() bool { return l.File != "" || l.Command != "" }

// SameSource reports whether two locks take their secrets from the same place.
func (l *Lock) SameSource(other *Lock) bool {
	return l.File == other.File && l.Command == other.Command
}

func (l *Lock) variable(name string) string {
	if l.Named() || l.New {
		return ""
	}
	return os.Getenv(name)
}

// command returns the one that gives the secret, if any does.
func (l *Lock) command() string {
	if l.File != "" || l.variable(PassphraseVariable) != "" {
		return ""
	}
	return cmp.Or(l.Command, l.variable(CommandVariable))
}

// canAskAgain is false for a pipe, which gives its secret once, and may then block.
func (l *Lock) canAskAgain() bool {
	info, err := os.Stat(l.File)
	return l.command() != "" || err == nil && info.Mode().IsRegular()
}

// isPrinted reports whether the secret comes straight from a program: a command, or a file that is a pipe.
func (l *Lock) isPrinted() bool { return l.command() != "" || l.File != "" && !l.canAskAgain() }

// fetch runs the command, or reads the file.
func (l *Lock) fetch() (secret, error) {
	if command := l.command(); command != "" {
		printed, err := output(command, l.Dir)
		if err != nil {
			return secret{}, fmt.Errorf("passphrase command: %w", err)
		}
		return secretInFile(printed)
	}
	data, err := infile.Read(l.File)
	if err != nil {
		return secret{}, fmt.Errorf("passphrase file: %w", err)
	}
	return secretInFile(data)
}

// output returns what a shell command prints. The command gets no input, which may be a payout file.
func output(command, dir string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), commandTime)
	defer cancel()
	var out capped
	cmd := exec.CommandContext(ctx, "/bin/sh", "-c", command)
	cmd.Dir, cmd.Stdout, cmd.Stderr = dir, &out, os.Stderr
	cmd.WaitDelay = time.Second // an agent that it has started may keep the pipe open
	switch err := cmd.Run(); {
	case len(out) > commandBytes:
		return nil, errTooMuch
	case ctx.Err() != nil:
		return nil, fmt.Errorf("it took over %v", commandTime)
	case err != nil && !errors.Is(err, exec.ErrWaitDelay):
		return nil, err
	case len(bytes.TrimSpace(out)) == 0:
		return nil, errors.New("it printed nothing")
	}
	return out, nil
}

var errTooMuch = fmt.Errorf("it printed over %d KiB", commandBytes>>10)

// capped is a buffer that fails once it is past commandBytes.
type capped []byte

func (c *capped) Write(p []byte) (int, error) {
	*c = append(*c, p...)
	if len(*c) > commandBytes {
		return 0, errTooMuch
	}
	return len(p), nil
}

// obtain returns the secret, and remembers it.
func (l *Lock) obtain(prompts ...string) (s secret, err error) {
	switch s.text = l.variable(PassphraseVariable); {
	case l.secret != nil:
		return l.secret(), nil
	case l.File != "" || l.command() != "":
		s, err = l.fetch()
	case s.text == "":
		s.text, err = askAll(prompts)
	}
	if err == nil {
		l.secret = func() secret { return s }
	}
	return s, err
}

// askAll needs the same answer to every prompt.
func askAll(prompts []string) (agreed string, err error) {
	for i, prompt := range prompts {
		answer, err := ask(prompt)
		if err != nil {
			return "", err
		}
		if i > 0 && answer != agreed {
			return "", errors.New("the passphrases differ")
		}
		agreed = answer
	}
	return agreed, nil
}

func ask(prompt string) (string, error) {
	fd := int(os.Stdin.Fd())
	if !term.IsTerminal(fd) {
		return "", fmt.Errorf("needs a passphrase: name a passphrase file or command, set %s, or run at a terminal", PassphraseVariable)
	}
	// In raw mode Ctrl-C ends the line, so the terminal gets its echo back however the prompt ends.
	state, err := term.MakeRaw(fd)
	if err != nil {
		return "", err
	}
	answer, err := term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{os.Stdin, os.Stderr}, "").ReadPassword(prompt)
	if errors.Is(err, io.EOF) {
		err = errors.New("no passphrase was entered")
	}
	return answer, errors.Join(err, term.Restore(fd, state))
}
