package charter

import (
	"errors"
	"time"

	"quorate/internal/base/bitcoin"
)

type controlsTable struct {
	ReviewAbove int64            `toml:"review_above,omitempty" comment:"A larger withdrawal is pending until it has the approvals, or the delay is over."`
	Approvals   int              `toml:"approvals,omitempty"`
	Delay       *durationText    `toml:"delay,omitempty"`
	Expiry      *durationText    `toml:"expiry,omitempty"`
	IfShort     *ifShortText     `toml:"if_short,omitempty" comment:"With 'retry', a lack of funds uses up no id."`
	Exempt      []string         `toml:"exempt,multiline,omitempty" comment:"Addresses that no largest amount, volume limit or review applies to."`
	Approvers   []requesterTable `toml:"approver,omitempty"`
}

// limitedTable is a requester in a policy. A card has no limits, since its owner writes that.
type limitedTable struct {
	requesterTable
	MaxAmount   int64    `toml:"max_amount,omitempty"`
	VolumeLimit int64    `toml:"volume_limit,omitempty"`
	Allow       []string `toml:"allow,multiline,omitempty"`
}

func (r Requester) limitedTable() limitedTable {
	return limitedTable{r.table(), int64(r.Limits.MaxAmount), int64(r.Limits.VolumeLimit), r.Limits.Allow}
}

func (t limitedTable) requester() Requester {
	r := t.requesterTable.requester()
	r.Limits = Limits{bitcoin.Amount(t.MaxAmount), bitcoin.Amount(t.VolumeLimit), append([]string(nil), t.Allow...)}
	return r
}

func (c *Controls) table() controlsTable {
	optional := func(d time.Duration) *durationText {
		if d == 0 {
			return nil
		}
		return &durationText{d}
	}
	t := controlsTable{ReviewAbove: int64(c.ReviewAbove), Approvals: c.Approvals, Delay: optional(c.Delay), Expiry: optional(c.Expiry), Exempt: c.Exempt}
	if c.RetryIfShort {
		t.IfShort = &ifShortText{true}
	}
	for _, a := range c.Approvers {
		t.Approvers = append(t.Approvers, requesterTable{nameText{a.Name}, hex32(a.Key)})
	}
	return t
}

func (t controlsTable) controls() Controls {
	c := Controls{
		ReviewAbove: bitcoin.Amount(t.ReviewAbove), Approvals: t.Approvals,
		Exempt: append([]string(nil), t.Exempt...), RetryIfShort: t.IfShort != nil && t.IfShort.retry,
	}
	if t.Delay != nil {
		c.Delay = t.Delay.Duration
	}
	if t.Expiry != nil {
		c.Expiry = t.Expiry.Duration
	}
	for _, a := range t.Approvers {
		c.Approvers = append(c.Approvers, Approver{a.Name.string, a.Key[:]})
	}
	return c
}

type ifShortText struct{ retry bool }

func (s ifShortText) MarshalText() ([]byte, error) {
	if s.retry {
		return []byte("retry"), nil
	}
	return []byte("refuse"), nil
}

func (s *ifShortText) UnmarshalText(text []byte) error {
	if s.retry = string(text) == "retry"; !s.retry && string(text) != "refuse" {
		return errors.New(`must be "retry" or "refuse"`)
	}
	return nil
}
