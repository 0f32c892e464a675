package api

import (
	"cmp"
	"strings"
	"time"

	"quorate/internal/base/openfiles"
	"quorate/internal/core/access"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// reader is who holds a call's credential. One key may be both a requester's and an operator's.
type reader struct {
	listed    bool   // the key is a requester's or a reader's in the call's treasury; for all treasuries, in any
	requester string // its qualified name there; "" if it has none, and for all treasuries
	reads     bool   // that treasury's policy lets it read every request; never for all treasuries
	operator  string // the member's name; "" if the key is no operator's
}

// seesAll reports whether the reader is shown every requester's requests.
func (who reader) seesAll() bool { return who.operator != "" || who.reads }

// share is whose part of a room the reader's call takes. No requester's name begins with a slash.
func (c *call) share() access.Share {
	switch {
	case c.who.operator != "":
		return access.Share{Treasury: request.All, Requester: "/" + c.who.operator}
	case c.who.requester == "":
		return access.Spanning(c.credential.Key)
	}
	return access.Share{Treasury: c.treasury, Requester: c.who.requester}
}

var (
	errUnknownKey = request.Errorf(request.CodeUnknownRequester, "key", "the key belongs to no requester of this treasury")
	errNoTreasury = request.Errorf(request.CodeNotFound, "treasury", "the group has no treasury with this number")
	errOtherRole  = request.Errorf(request.CodeUnavailable, "key", "the key's roles changed during the call: ask again")
	errNotListed  = request.Errorf(request.CodeKeyNotListed, "key", "the policy doesn't list this key; the batch can still be paid if it is added")
)

// reading wraps an operation that needs a credential.
func reading(serve func(*call, reader) error) func(*call) error {
	return reporting(func(c *call, who reader) error {
		if err := c.checkNamed(); err != nil {
			return err
		}
		c.exchangeMilestones()
		return serve(c, who)
	})
}

// checkNamed fails if an operator's key may be a requester's too, for all that the signer knows. Its own
// requests would then be taken for everyone's.
func (c *call) checkNamed() error {
	if !c.who.listed && !c.knewPolicy {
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
	c.knewPolicy = c.group.Keys() != nil
	if c.credential, c.who, err = c.authenticate(); err != nil {
		return err
	}
	return c.enter(r, holder{c.share(), c.credential.Key})
}

// checkStillListed comes after the state is read, and before the answer leaves. The signer may have
// admitted the call by an older policy than that state's.
func (c *call) checkStillListed() error {
	now, err := c.identify(c.credential.Key)
	if err == nil && now != c.who {
		return errOtherRole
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
	if err := c.checkKnown(credential.Key); err != nil {
		return credential, reader{}, err
	}
	// Only the key's owner may learn which treasuries there are, and which list it.
	if c.signedFor, ok = c.gate.verify(credential, c.charter, c.treasury); !ok {
		return credential, reader{}, badCredential("the signature doesn't match this key, treasury, charter and expiry; " +
			"this group takes no credential for its address alone: give the client the charter, or sign for ADDRESS/FINGERPRINT")
	}
	openfiles.Trust(c.r.Context())
	who, err := c.identify(credential.Key)
	return credential, who, err
}

// checkKnown fails unless the key is an operator's, or some treasury lists it.
func (c *call) checkKnown(key access.Key) error {
	if _, isMember := c.group.Committee().Member(key[:]); isMember {
		return nil
	}
	return c.require(func(keys *access.Keys) bool { return keys.Listed(key) || keys.Reads(key, request.All) }, errUnknownKey)
}

// identify returns who holds a key now.
func (c *call) identify(key access.Key) (who reader, err error) {
	committee := c.group.Committee()
	if committee.Retired(key[:]) { // whatever a policy says of it
		return who, errUnknownKey
	}
	if member, isMember := committee.Member(key[:]); isMember {
		who.operator = committee.Card(member).Name
	}
	exists := false
	allowed, err := c.holds(func(keys *access.Keys) bool {
		who.requester, who.reads = keys.Requester(key, c.treasury), false
		who.listed = who.requester != "" || c.treasury == request.All && keys.Listed(key)
		if who.operator == "" && keys.Reads(key, c.treasury) {
			who.listed, who.reads = true, c.treasury != request.All
		}
		exists = keys.Has(c.treasury)
		return who.listed || who.operator != "" && exists // an operator must be served without a quorum too
	})
	switch {
	case err != nil || allowed:
		return who, err
	case exists:
		return who, errUnknownKey
	}
	return who, errNoTreasury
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

// ownName returns the qualified name that the key has or once had in the call's treasury, or "".
func (c *call) ownName(who reader) string {
	if who.requester != "" {
		return who.requester
	}
	return c.group.Keys().Named(c.credential.Key, c.treasury)
}

// scope returns whose requests the call is about. Only an operator or a reader gets those of others, and one that has
// ever been a requester must ask for them. So no change of the policy widens what a back end is shown.
func (c *call) scope(who reader) (access.Scope, error) {
	s, asked := access.Scope{Treasury: c.treasury}, c.query.Get("requester")
	qualified := c.ownName(who)
	_, own := request.SplitRequester(qualified)
	switch {
	case asked == "" && c.treasury == request.All && (who.listed || c.group.Keys().EverNamed(c.credential.Key)):
		s.Key = &c.credential.Key
	case asked == wire.Everyone && c.treasury == request.All && who.operator == "" && c.group.Keys().Reads(c.credential.Key, request.All):
		s.Key, s.Wide = &c.credential.Key, true
	case asked == "" || asked == own:
		s.Requester = qualified
	case !who.seesAll():
		return s, request.Errorf(request.CodeForbidden, "requester", "a requester may read only its own requests")
	case asked == wire.Everyone:
	case c.treasury == request.All || strings.Contains(asked, "/"):
		return s, request.Errorf(request.CodeMalformed, "requester", "a name belongs to one treasury: give it bare, at that treasury's path")
	default:
		s.Requester = request.Qualify(c.treasury, asked)
	}
	return s, nil
}
