package auth

// This file stores the rules, and works out what they give a caller.

import (
	"cmp"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// mostRules does not count blocked names, each of which has an entry of its own.
const mostRules = 256

var (
	policyKey    = []byte("rules")
	blockedNames = schema.Span{From: []byte("~blocked/"), To: []byte("~blocked0")}

	errNoSuchRule = status.Error(codes.FailedPrecondition, "swapline: there is no such rule")
	errStillBound = status.Error(codes.FailedPrecondition,
		"swapline: the name fits a role's pattern, so its certificate would still work: run `swapline access block` first")
	errTooManyRules = status.Errorf(codes.FailedPrecondition, "swapline: roles may have %d rules in all", mostRules)
)

func errCrossed(by Rule) error {
	return status.Errorf(codes.FailedPrecondition,
		"swapline: with this prefix and %q of the role %q, one name could reach another's keys", by.Text, by.Role)
}

// A policy is the rules of all roles, in order.
type policy []Rule

func (policy) sources() sources { return sources{policy: true} }
func (policy) size() int        { return 0 }

func loadPolicy(r backend.Reader) (all policy, _ error) {
	stored, err := r.Get(schema.MetaBucket, policyKey)
	d := schema.Decoder{Rest: stored}
	for len(d.Rest) > 0 {
		all = append(all, takeRule(&d))
	}
	if d.Bad {
		return nil, schema.Damaged("malformed rules of roles")
	}
	return all, err
}

// policy returns rules that must not be changed.
func (a settings) policy() (policy, error) {
	all, found := policies.get(a.epoch, "")
	if found {
		return all, nil
	}
	all, err := loadPolicy(a.r)
	if err == nil {
		policies.put(a.epoch, "", all)
	}
	return all, err
}

func blockedKey(name string) []byte { return append(slices.Clip(blockedNames.From), name...) }

func isBlocked(r backend.Reader, name string) (bool, error) {
	stored, err := r.Get(schema.MetaBucket, blockedKey(name))
	return stored != nil, err
}

// giveRights completes a principal that has its name, and its user's roles if it has a user.
func (a settings) giveRights(p *Principal) error {
	blocked, err := isBlocked(a.r, p.name)
	if err != nil || blocked {
		*p = Principal{name: p.name, seal: p.seal, outside: p.outside, shutOut: true}
		return err
	}
	rules, err := a.policy()
	if err != nil {
		return err
	}
	for _, rule := range rules {
		if rule.matches(p) && !p.Holds(rule.Role) {
			p.exists, p.roles = true, append(p.roles, rule.Role)
		}
	}
	for _, role := range p.roles {
		g, err := a.grant(role)
		if err != nil {
			return err
		}
		p.read, p.write = p.read.With(g.read), p.write.With(g.write)
	}
	p.takeRules(rules)
	return nil
}

// takeRules adds the prefixes and powers of the principal's roles.
func (p *Principal) takeRules(rules policy) {
	var read, write schema.SpanSet
	for _, rule := range rules {
		if !p.Holds(rule.Role) {
			continue
		}
		if rule.Kind == Empowered {
			p.powers = append(p.powers, Power(rule.Text))
		}
		if rule.Kind != OwnPrefix {
			continue
		}
		prefix := []byte(rule.prefixFor(p))
		span := schema.Span{From: prefix, To: schema.PrefixEnd(prefix)}
		p.ownBytes += permissionBytes + 2*len(prefix)
		if rule.Permission != "write" {
			read.Add(span)
		}
		if rule.Permission != "read" {
			write.Add(span)
		}
	}
	p.read, p.write = p.read.With(read), p.write.With(write)
}

// May authorises what needs a power.
func (p *Principal) May(power Power) error {
	if slices.Contains(p.powers, power) {
		return nil
	}
	return p.MayAdminister()
}

// powerMark begins the name of no role that anybody has meant to add.
const powerMark = "\x00power:"

// RoleFor returns a name under which a look at a role needs a power, and not that role. So a replica can have
// a peer judge a power with a query that every release knows. An earlier one lets only root pass.
func RoleFor(power Power) string { return powerMark + string(power) }

// PowerIn is the inverse of [RoleFor].
func PowerIn(role string) (_ Power, found bool) {
	power, found := strings.CutPrefix(role, powerMark)
	return Power(power), found
}

// ChangeRule applies a command whose body is a [RuleChange], as [Apply] does one of etcd's.
func ChangeRule(b *backend.Batch, c Command) (changed bool, recheck []Subject, _ error) {
	change, err := DecodeRuleChange(c.Body)
	if err = cmp.Or(err, change.Validate()); err != nil {
		return false, nil, err
	}
	before, err := loadSettings(b)
	if err != nil {
		return false, nil, err
	}
	a := edit{settings: before, batch: b}
	if change.Kind == Blocked {
		err = a.changeBlock(change)
	} else {
		err = a.changePolicy(change)
	}
	if err != nil || !a.changed {
		return false, nil, err
	}
	a.revision++
	a.commit(c)
	return true, slices.Concat(a.recheck, a.unbound), nil
}

func (a *edit) changeBlock(change RuleChange) error {
	switch blocked, err := isBlocked(a.r, change.Text); {
	case err != nil:
		return err
	case change.Remove && !blocked:
		return errNoSuchRule
	case change.Remove:
		a.batch.Delete(schema.MetaBucket, blockedKey(change.Text))
	case blocked:
		return nil
	default:
		a.batch.Put(schema.MetaBucket, blockedKey(change.Text), []byte{1})
	}
	a.changed, a.recheck = true, append(a.recheck, Subject{Name: change.Text})
	return nil
}

func (a *edit) changePolicy(change RuleChange) error {
	if _, err := requireRole(a.r, change.Role); err != nil {
		return err
	}
	rules, err := loadPolicy(a.r)
	if err != nil {
		return err
	}
	place, found := slices.BinarySearchFunc(rules, change.Rule, compareRules)
	crossed := slices.IndexFunc(rules, change.crosses)
	switch {
	case change.Remove && !found:
		return errNoSuchRule
	case change.Remove:
		rules = slices.Delete(rules, place, place+1)
	case found && rules[place] == change.Rule:
		return nil
	case found:
		rules[place] = change.Rule
	case crossed >= 0:
		return errCrossed(rules[crossed])
	case len(rules) >= mostRules:
		return errTooManyRules
	default:
		rules = slices.Insert(rules, place, change.Rule)
	}
	a.putPolicy(rules)
	a.widened = append(a.widened, change.concerns())
	switch {
	case !found: // a rule that is new takes no right away
	case change.Kind == Names:
		a.unbound = append(a.unbound, Subject{Name: change.Role, Role: true})
	default:
		a.narrowed(change.Role)
	}
	return nil
}

// concerns covers all whose rights depend on a rule of a role.
func (r Rule) concerns() Subject {
	if r.Kind != Names {
		return Subject{Name: r.Role, Role: true}
	}
	start, _, isPattern := strings.Cut(r.Text, "*")
	return Subject{Name: start, Prefix: isPattern}
}

// putPolicy leaves it to its caller to name those whose rights may have changed.
func (a *edit) putPolicy(rules policy) {
	a.changed, a.widened = true, append(a.widened, Subject{Policy: true})
	if len(rules) == 0 {
		a.batch.Delete(schema.MetaBucket, policyKey)
		return
	}
	var stored []byte
	for _, rule := range rules {
		stored = rule.append(stored)
	}
	a.batch.Put(schema.MetaBucket, policyKey, stored)
}

// dropRules follows the deletion of a role, so that a later one of that name starts with nothing.
func (a *edit) dropRules(role string) error {
	rules, err := loadPolicy(a.r)
	ofRole := func(r Rule) bool { return r.Role == role }
	if slices.ContainsFunc(rules, ofRole) {
		a.putPolicy(slices.DeleteFunc(rules, ofRole))
	}
	return err
}

// refuseIfBound stops the deletion of a user whose certificate would still hold a role by its pattern.
// Blocking the name unasked would shut out a whole fleet whose operator is only clearing away its users.
func (a *edit) refuseIfBound(user string) error {
	rules, err := loadPolicy(a.r)
	if !slices.ContainsFunc(rules, func(r Rule) bool { return r.matches(&Principal{name: user}) }) {
		return err
	}
	blocked, err := isBlocked(a.r, user)
	if err == nil && !blocked {
		return errStillBound
	}
	return err
}

// refuseBlocked ends the login of a blocked user as a wrong name's would.
func refuseBlocked(r backend.Reader, name string) error {
	blocked, err := isBlocked(r, name)
	if blocked {
		return rpctypes.ErrGRPCAuthFailed
	}
	return err
}

// A RuleList has all the rules, or else those that apply to one name, with that name in their prefixes.
type RuleList struct {
	// Roles are all that the name holds.
	Roles []string `json:"roles,omitempty"`
	Rules []Rule   `json:"rules"`
}

// ListRules lists the rules for a name, or with "" all of them. It calls spend with the size of each blocked name.
func ListRules(r backend.Reader, name string, spend func(int) error) (list RuleList, err error) {
	rules, err := loadPolicy(r)
	if err != nil {
		return list, err
	}
	if name != "" {
		return rules.listFor(r, name)
	}
	list.Rules = rules
	err = schema.Scan(r, schema.MetaBucket, blockedNames, func(key, _ []byte) (bool, error) {
		list.Rules = append(list.Rules, Rule{Kind: Blocked, Text: string(key[len(blockedNames.From):])})
		return true, spend(len(key))
	})
	return list, err
}

func (all policy) listFor(r backend.Reader, name string) (list RuleList, _ error) {
	a, err := loadSettings(r)
	if err != nil {
		return list, err
	}
	var p *Principal
	if sourceOf(name) == "" {
		p, err = a.principal(name)
	} else {
		p, err = a.outsider(outsidePrefix + name)
	}
	if err != nil {
		return list, err
	}
	if p.shutOut {
		return RuleList{Rules: []Rule{{Kind: Blocked, Text: name}}}, nil
	}
	list.Roles = p.roles
	for _, rule := range all {
		if rule.Kind == OwnPrefix {
			rule.Text = rule.prefixFor(p)
		}
		if p.Holds(rule.Role) && (rule.Kind != Names || rule.matches(p)) {
			list.Rules = append(list.Rules, rule)
		}
	}
	return list, nil
}
