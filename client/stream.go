package client

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
)

var errQuiet = errors.New("its stream went quiet")

// listen reads one signer's stream of lines, and returns why it stopped. each must tell the pulse of
// signs of life, and stop it while it keeps the stream waiting.
func listen(ctx context.Context, c *Client, signer int, m message, maxLine int, each func(line []byte, p *pulse) error) error {
	c.streams.Add(1)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.ctx, func() { cancel(errClosed) })()
	p := startPulse(c.router, &c.opening, signer, func() { cancel(errQuiet) })
	defer p.stop()
	body, err := c.endpoint(signer).open(ctx, m)
	if err == nil {
		err = readLines(body, maxLine, func(line []byte) error { return each(line, p) })
		_ = body.Close()
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	c.router.failed(signer, err)
	return err
}

func readLines(body io.Reader, maxLine int, each func([]byte) error) error {
	lines := bufio.NewScanner(body)
	lines.Buffer(make([]byte, min(maxLine, 64<<10)), maxLine)
	for lines.Scan() {
		if err := each(lines.Bytes()); err != nil {
			return err
		}
	}
	return broken(cmp.Or(lines.Err(), io.ErrUnexpectedEOF))
}
