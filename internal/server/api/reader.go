package api

import (
	"cmp"
	"time"

	"quorate/internal/base/openfiles"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// reader is who holds a call's credential. One key may be both a requester's and an operator's.
type reader struct {
	requester string // "" if the key is no requester's
	operator  string // the member's name; "" if the key is no operator's
}

// holder is whose share of a room the reader's calls take. No requester's name has a slash.
func (r reader) holder() string {
	if r.operator != "" {
		return "/" + r.operator
	}
	return r.requester
}

var (
	errUnknownKey = request.Errorf(request.CodeUnknownRequester, "key", "the key belongs to no requester of this treasury")
	errNotListed  = request.Errorf(request.CodeKeyNotListed, "key", "the policy doesn't list this key; the batch can still be paid if it is added")
)

// reading wraps an operation that needs a credential.
func reading(serve func(*call, reader) error) func(*call) error {
	return reporting(func(c *call, who reader) error {
		if err := c.checkNamed(); err != nil {
			return err
		}
		return serve(c, who)
	})
}

// checkNamed fails if an operator's key may be a requester's too, for all that the signer knows. Its own
// requests would then be taken for everyone's.
func (c *call) checkNamed() error {
	if c.who.requester == "" && !c.knewPolicy {
		return errUnsure
	}
	return nil
}

// reporting is like reading, for an answer that is the same for every reader.
func reporting(serve func(*call, reader) error) func(*call) error {
	return func(c *call) error {
		if err := c.admit(&c.gate.reads); err != nil {
			return err
		}
		return serve(c, c.who)
	}
}

// admit checks the call's credential, and takes room for it.
func (c *call) admit(r *room) (err error) {
	c.knewPolicy = c.group.KnowsPolicy()
	if c.credential, c.who, err = c.authenticate(); err != nil {
		return err
	}
	return c.enter(r, c.who.holder())
}

// checkStillListed comes after the state is read, and before the answer leaves. The signer may have
// admitted the call by an older policy than that state's.
func (c *call) checkStillListed() error {
	now, err := c.identify(c.credential)
	if err == nil && now != c.who {
		return errUnknownKey
	}
	return err
}

func (c *call) authenticate() (wire.Credential, reader, error) {
	credential, ok := wire.ParseCredential(cmp.Or(c.r.Header.Get(wire.HeaderCredential), c.r.Header.Get("Authorization")))
	if !ok {
		return credential, reader{}, badCredential(`reads need the header "Authorization: Bearer KEY.EXPIRES.SIGNATURE"`)
	}
	if err := checkExpiry(credential); err != nil {
		return credential, reader{}, err
	}
	who, err := c.identify(credential)
	if err == nil && !c.gate.verify(credential, c.charter) {
		err = badCredential("the signature doesn't match this key, treasury, charter and expiry" + c.charter.ReadingAdvice())
	}
	if err == nil {
		openfiles.Trust(c.r.Context())
	}
	return credential, who, err
}

// identify returns who holds the credential's key now.
func (c *call) identify(credential wire.Credential) (who reader, err error) {
	member, isMember := c.charter.Member(credential.Key[:])
	if isMember { // an operator must be served without a quorum too
		who.requester, _ = c.group.Requester(credential.Key[:])
		who.operator = c.charter.Members[member].Name
		return who, nil
	}
	who.requester, err = c.requester(credential.Key[:])
	if err == nil && who.requester == "" {
		err = errUnknownKey
	}
	return who, err
}

func checkExpiry(credential wire.Credential) error {
	switch now := time.Now(); {
	case credential.Expires <= now.Unix():
		return badCredential("the credential has expired, by this signer's clock")
	case credential.Expires > now.Add(wire.MaxLifetime).Unix():
		return badCredential("the credential must expire within 24 hours, by this signer's clock")
	}
	return nil
}

func badCredential(message string) error {
	return &request.Error{Code: request.CodeBadCredential, Field: "Authorization", Message: message}
}

// scope returns whose requests the call is about. Only an operator gets "", which means all.
func (c *call) scope(who reader) (string, error) {
	asked := c.query.Get("requester")
	switch {
	case asked == "" || asked == who.requester:
		return who.requester, nil
	case who.operator != "" && asked == wire.Everyone:
		return "", nil
	case who.operator != "":
		return asked, nil
	}
	return "", request.Errorf(request.CodeForbidden, "requester", "a requester may read only its own requests")
}
