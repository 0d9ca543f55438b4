package certs

import (
	"bytes"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"math/big"

	"golang.org/x/crypto/cryptobyte"
	tag "golang.org/x/crypto/cryptobyte/asn1"
)

var (
	errMalformedList = errors.New("malformed revocation list")
	errSeveralLists  = errors.New("it holds more than one list in DER form: convert them to PEM")
)

// certificateIssuer is the encoded identifier, 2.5.29.29, of the extension by which an entry of
// an indirect list names the issuer of its certificate, and of those after it (RFC 5280, section 5.3.3).
const certificateIssuer = "\x55\x1d\x1d"

// readRevocationList calls revoke for each entry of a list in DER form (RFC 5280, section 5.1). The
// file is trusted, so its signature and dates do not matter. Package x509 would take seconds for a
// million entries, while revoked connections stay open, and refuses the version 1 lists that openssl makes.
func readRevocationList(der cryptobyte.String, revoke func(issuerName, serialNumber)) error {
	var list, body, signer, entries cryptobyte.String
	whole := der.ReadASN1(&list, tag.SEQUENCE) &&
		list.ReadASN1(&body, tag.SEQUENCE) && list.SkipASN1(tag.SEQUENCE) && list.SkipASN1(tag.BIT_STRING) &&
		body.SkipOptionalASN1(tag.INTEGER) && body.SkipASN1(tag.SEQUENCE) && // the version and the algorithm
		body.ReadASN1Element(&signer, tag.SEQUENCE) && skipTime(&body)
	skipTime(&body) // the next update is optional
	if !whole || !body.ReadOptionalASN1(&entries, nil, tag.SEQUENCE) {
		return errMalformedList
	}
	if len(bytes.TrimSpace(der)) > 0 {
		return errSeveralLists
	}
	issuer, err := readName(signer)
	if err != nil {
		return err
	}
	for serial := new(big.Int); !entries.Empty(); {
		var entry, extensions cryptobyte.String
		if !entries.ReadASN1(&entry, tag.SEQUENCE) || !entry.ReadASN1Integer(serial) || !skipTime(&entry) || !entry.ReadOptionalASN1(&extensions, nil, tag.SEQUENCE) {
			return errMalformedList
		}
		if issuer, err = issuerAfter(issuer, extensions); err != nil {
			return fmt.Errorf("the issuer of serial number %X: %w", serial, err)
		}
		revoke(issuer, serialOf(serial))
	}
	return nil
}

func skipTime(der *cryptobyte.String) bool {
	if der.PeekASN1Tag(tag.UTCTime) {
		return der.SkipASN1(tag.UTCTime)
	}
	return der.PeekASN1Tag(tag.GeneralizedTime) && der.SkipASN1(tag.GeneralizedTime)
}

// issuerAfter returns the issuer that an entry's extensions name, or else the one before.
func issuerAfter(before issuerName, extensions cryptobyte.String) (issuerName, error) {
	for !extensions.Empty() {
		var extension, id, value cryptobyte.String
		if !extensions.ReadASN1(&extension, tag.SEQUENCE) || !extension.ReadASN1(&id, tag.OBJECT_IDENTIFIER) ||
			!extension.SkipOptionalASN1(tag.BOOLEAN) || !extension.ReadASN1(&value, tag.OCTET_STRING) {
			return "", errMalformedList
		}
		if string(id) == certificateIssuer {
			return directoryName(value)
		}
	}
	return before, nil
}

// directoryName returns the distinguished name among some GeneralNames.
func directoryName(der []byte) (issuerName, error) {
	const directoryTag = 4
	var names []asn1.RawValue
	if _, err := asn1.Unmarshal(der, &names); err != nil {
		return "", err
	}
	for _, general := range names {
		if general.Class == asn1.ClassContextSpecific && general.Tag == directoryTag {
			return readName(general.Bytes)
		}
	}
	return "", errors.New("it has no distinguished name")
}

func readName(der []byte) (issuerName, error) {
	var parts pkix.RDNSequence
	var name pkix.Name
	_, err := asn1.Unmarshal(der, &parts)
	name.FillFromRDNSequence(&parts)
	return normalise(name), err
}
