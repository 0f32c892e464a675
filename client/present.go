package client

import (
	"context"
	"errors"
)

// CallRoll returns the group's present members. Unlike [Client.Committee], it waits until [Config.RollCall] of them have
// said that there are no later ones. The signers need not know the client's key.
func (c *Client) CallRoll(ctx context.Context) (*Committee, error) {
	for {
		present := c.era()
		if err := c.roll.await(ctx, present); err == nil {
			return present.committee, nil
		} else if !errors.Is(err, errEraEnded) {
			return nil, err
		}
	}
}
