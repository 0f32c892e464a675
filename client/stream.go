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
// signs of life, and stop it while it keeps the stream waiting. The stream ends with the endpoint's era.
func listen(ctx context.Context, c *Client, e *endpoint, m message, maxLine int, each func(line []byte, p *pulse) error) error {
	c.streams.Add(1)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.ctx, func() { cancel(errClosed) })()
	defer context.AfterFunc(e.era.ctx, func() { cancel(errEraEnded) })()
	p := startPulse(c.router, &c.opening, e.signer, func() { cancel(errQuiet) })
	defer p.stop()
	c.roll.tend(e.era)
	body, err := e.open(ctx, m)
	if err == nil {
		err = readLines(body, maxLine, func(line []byte) error {
			if err := c.awaitRoll(ctx, e.era, p); err != nil {
				return err
			}
			return each(line, p)
		})
		_ = body.Close()
	} else if objection(err) != nil {
		err = cmp.Or(c.awaitRoll(ctx, e.era, p), err)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	c.router.failed(e.signer, err)
	return err
}

// awaitRoll returns once a stream may be believed. The wait is not its signer's fault.
func (c *Client) awaitRoll(ctx context.Context, of *era, p *pulse) error {
	if !of.ended() && c.roll.tend(of) {
		return nil
	}
	p.beat(false)
	p.stop()
	defer p.beat(false)
	return c.roll.await(ctx, of)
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
