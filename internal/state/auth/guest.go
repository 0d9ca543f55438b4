package auth

// A proxy's certificate gets its callers to the replicas. While authentication is off, that is all that guards the
// store, so a caller who may not use the certificate must then be refused. Only the state that carries out a request
// can tell: authentication can be turned off after any earlier check.

import (
	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/state/schema"
)

// guestMark is in the place of the certificate's name, which a guest does not have.
const guestMark = "\x00guest"

// AsGuest returns the credential of a token that counts only while authentication is on. It needs cluster version 7.
func (c Credential) AsGuest() Credential { return Credential{Token: c.Token, CommonName: guestMark} }

// IsGuest reports whether c is from [Credential.AsGuest].
func (c Credential) IsGuest() bool { return c.CommonName == guestMark && c.Token != "" }

// unchecked returns the caller while authentication is off.
func (a settings) unchecked(c Credential) (*Principal, error) {
	if !c.IsGuest() {
		return unrestricted, nil
	}
	rules, err := schema.RulesOf(a.r)
	switch {
	case err != nil:
		return nil, err
	case rules.Guests:
		return nil, clientwire.ErrGuest
	}
	return unrestricted, nil
}
