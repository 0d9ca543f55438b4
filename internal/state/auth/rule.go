package auth

// etcd's model needs a user and a role for each machine. Rules let one role serve a fleet: it applies to names by
// pattern, and its prefixes have each holder's own name in them. They are stored apart from etcd's permissions,
// so that a "{user}" in one of those stays plain text, and no role gains a power by its name.

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/state/schema"
)

// A Rule gives a role something that etcd's permissions cannot, or shuts a name out.
type Rule struct {
	Kind RuleKind `json:"kind"`
	// Role is empty for [Blocked].
	Role string `json:"role,omitempty"`
	Text string `json:"text"`
	// Permission is for [OwnPrefix]: read, write or readwrite.
	Permission string `json:"permission,omitempty"`
}

// A RuleKind says what a rule's text is. The words are stored.
type RuleKind string

const (
	// Names is a pattern of the names that hold the role. A * stands for any text without a slash.
	Names RuleKind = "names"
	// OwnPrefix is a prefix of keys, with the holder's name in place of {user}.
	OwnPrefix RuleKind = "prefix"
	// Empowered is a [Power].
	Empowered RuleKind = "power"
	// Blocked is a name that may do nothing, whatever its roles.
	Blocked RuleKind = "blocked"
)

// A Power is a part of what the root role may do.
type Power string

const (
	// Backup is saving a snapshot.
	Backup Power = "backup"
	// Monitor is seeing the traffic, the endpoints and the quotas.
	Monitor Power = "monitor"
)

const (
	placeholder = "{user}"
	// mostRuleBytes limits a role's name and a rule's text. With mostRules it bounds the work for a new caller.
	mostRuleBytes = 512
)

// A RuleChange sets a rule, in place of any with the same kind, role and text, or removes that.
type RuleChange struct {
	Rule
	Remove bool `json:"remove,omitempty"`
}

func invalid(format string, args ...any) error {
	return status.Errorf(codes.InvalidArgument, "swapline: "+format, args...)
}

// Validate makes the checks that need no state.
func (c RuleChange) Validate() error {
	switch {
	case !utf8.ValidString(c.Role) || !utf8.ValidString(c.Text):
		return invalid("a rule must be UTF-8")
	case (c.Permission != "") != (c.Kind == OwnPrefix && !c.Remove):
		return invalid("a permission goes with a new prefix, and with nothing else")
	case c.Kind == Blocked:
		return c.validateBlock()
	case c.Role == "" || c.Text == "" || max(len(c.Role), len(c.Text)) > mostRuleBytes:
		return invalid("a rule's role and text must each have 1 to %d bytes", mostRuleBytes)
	case c.Role == rootRole:
		return invalid("the root role is only for users, and takes no rules")
	case c.Kind == Names:
		return c.validatePattern()
	case c.Kind == OwnPrefix:
		return c.validatePrefix()
	case c.Kind != Empowered:
		return invalid("%.40q is no kind of rule", c.Kind)
	case Power(c.Text) != Backup && Power(c.Text) != Monitor:
		return invalid("%.40q is no power: give %s or %s", c.Text, Backup, Monitor)
	}
	return nil
}

// ValidateRequest is Validate for a change that has yet to enter the log. It also refuses a new name or pattern that
// can only be a slip, such as a line of a list with its line end. An entry with one still applies, and can be undone.
func (c RuleChange) ValidateRequest() error {
	if err := c.Validate(); err != nil || c.Remove || c.Kind != Blocked && c.Kind != Names {
		return err
	}
	if strings.TrimSpace(c.Text) != c.Text || strings.ContainsFunc(c.Text, isStray) {
		return invalid("%.200q has a control character, or a space at one end: take that out", c.Text)
	}
	return checkSource(c.Text)
}

func isStray(r rune) bool { return unicode.IsControl(r) || r == '\ufeff' }

func checkSource(name string) error {
	if sourceOf(name) == "" && strings.Contains(name, "://") {
		return invalid("put %s or %s before a URI, to say where the name comes from", URISource, JWTSource)
	}
	return nil
}

func (c RuleChange) validateBlock() error {
	switch {
	case c.Role != "" || c.Text == "" || len(c.Text) > schema.MaxKeyBytes:
		return invalid("a block takes a name of 1 to %d bytes, and no role", schema.MaxKeyBytes)
	case c.Text == rootUser:
		return invalid("the user root cannot be blocked")
	}
	return nil
}

// validatePattern refuses what would quietly apply to nobody.
func (c RuleChange) validatePattern() error {
	if err := checkSource(c.Text); err != nil || !strings.Contains(c.Text, "**") {
		return err
	}
	return invalid("a * stands for text without a slash, and there is no **: give a * for each part of the name")
}

// validatePrefix has a name fill a whole part of the prefix. Otherwise machine-1 would reach machine-10's keys.
func (c RuleChange) validatePrefix() error {
	if !c.Remove && !slices.Contains([]string{"read", "write", "readwrite"}, c.Permission) {
		return invalid("%.40q is no permission: give read, write or readwrite", c.Permission)
	}
	parts := strings.Split(c.Text, "/")
	whole := 0
	for _, part := range parts[:len(parts)-1] {
		if part == placeholder {
			whole++
		}
	}
	switch {
	case !strings.Contains(c.Text, placeholder):
		return invalid("the prefix has no %s: use etcdctl role grant-permission for one that all share", placeholder)
	case whole != 1 || strings.Count(c.Text, placeholder) != 1:
		return invalid("%s must come once, between two slashes, as in /status/%[1]s/", placeholder)
	}
	return nil
}

// crosses reports whether two rules are prefixes by which one name could reach another's keys,
// as the name config does with /m/{user}/ and /m/config/{user}/.
func (r Rule) crosses(other Rule) bool {
	if r.Kind != OwnPrefix || other.Kind != OwnPrefix {
		return false
	}
	own, others := strings.Split(r.Text, "/"), strings.Split(other.Text, "/")
	if slices.Index(own, placeholder) == slices.Index(others, placeholder) {
		return false // any key that both have is of one name
	}
	a, b := nearest(own, others), nearest(others, own)
	return strings.HasPrefix(a, b) || strings.HasPrefix(b, a)
}

// nearest joins the parts of a prefix, with the name that brings it closest to another.
func nearest(parts, other []string) string {
	place, name := slices.Index(parts, placeholder), "anyone"
	if place < len(other) && other[place] != "" {
		name = other[place]
	}
	return strings.Replace(strings.Join(parts, "/"), placeholder, name, 1)
}

func compareRules(a, b Rule) int {
	return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Text, b.Text))
}

// onlyStars leaves * as the one special character of a pattern.
var onlyStars = strings.NewReplacer(`\`, `\\`, `?`, `\?`, `[`, `\[`)

// matches never takes a name from another source than its pattern's, nor a user's that looks like an outside one.
func (r Rule) matches(p *Principal) bool {
	source := sourceOf(p.name)
	if r.Kind != Names || sourceOf(r.Text) != source || p.outside != (source != "") {
		return false
	}
	matched, _ := path.Match(onlyStars.Replace(r.Text), p.name) // no such pattern is malformed
	return matched
}

// No two names get the same part of a prefix, and none gets a slash. Only an outside name keeps its colons.
var (
	outsideEscapes = strings.NewReplacer("%", "%25", "/", "%2F")
	localEscapes   = strings.NewReplacer("%", "%25", "/", "%2F", ":", "%3A")
)

// prefixFor returns the text of an [OwnPrefix] as it is for one caller.
func (r Rule) prefixFor(p *Principal) string {
	escapes := localEscapes
	if p.outside {
		escapes = outsideEscapes
	}
	return strings.Replace(r.Text, placeholder, escapes.Replace(p.name), 1)
}

func (r Rule) append(b []byte) []byte {
	for _, field := range [...]string{string(r.Kind), r.Role, r.Text, r.Permission} {
		b = schema.AppendBytes(b, field)
	}
	return b
}

func takeRule(d *schema.Decoder) Rule {
	return Rule{RuleKind(d.Bytes()), string(d.Bytes()), string(d.Bytes()), string(d.Bytes())}
}

// Append encodes the change for the log.
func (c RuleChange) Append(b []byte) []byte {
	if c.Remove {
		return append(c.append(b), 1)
	}
	return append(c.append(b), 0)
}

// DecodeRuleChange is the inverse of [RuleChange.Append].
func DecodeRuleChange(body []byte) (RuleChange, error) {
	d := schema.Decoder{Rest: body}
	change := RuleChange{Rule: takeRule(&d), Remove: d.Uint() != 0}
	if d.Bad {
		return RuleChange{}, schema.ErrMalformed
	}
	return change, nil
}
