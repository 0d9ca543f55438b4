package state

// This file has the command and the query for the rules of roles, which etcd lacks: see [auth.Rule].

import (
	"encoding/json"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/swapline/swapline/internal/state/auth"
)

// ChangeRule encodes a change of a rule.
func ChangeRule(c Credential, change auth.RuleChange) Command {
	return envelope{kind: kindChangeRule, credential: c}.around(change.Append(nil))
}

// RuleChange is the inverse of [ChangeRule].
func (c Command) RuleChange() (_ auth.RuleChange, isOne bool) {
	e, err := c.openBody()
	if err != nil || e.kind != kindChangeRule {
		return auth.RuleChange{}, false
	}
	change, err := auth.DecodeRuleChange(e.body)
	return change, err == nil
}

func (u *update) changeRule(e envelope) error {
	if err := u.caller.MayAdminister(); err != nil {
		return err
	}
	if err := refuseMirror(u.r, errEtcdDecides); err != nil {
		return err
	}
	changed, recheck, err := auth.ChangeRule(u.batch, auth.Command{Kind: byte(e.kind), Body: e.body})
	u.effects.AuthChanged = u.effects.AuthChanged || changed
	u.effects.Recheck = append(u.effects.Recheck, recheck...)
	return err
}

// ruleListRequest has a name or none, and ruleListResponse an [auth.RuleList] as JSON.
// Requests and replies are told apart by their types, and no other has these.
type (
	ruleListRequest  = wrapperspb.StringValue
	ruleListResponse = wrapperspb.BytesValue
)

// ListRules returns the request for [auth.ListRules], which [Query] answers. It needs cluster version 6.
func ListRules(name string) proto.Message { return &ruleListRequest{Value: name} }

// RuleList returns what the reply to [ListRules] holds.
func RuleList(reply proto.Message) (list auth.RuleList, _ error) {
	err := json.Unmarshal(reply.(*ruleListResponse).Value, &list)
	return list, err
}

func (q *query) listRules(name string) (*ruleListResponse, error) {
	list, err := auth.ListRules(q.r, name, q.spend)
	if err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(list)
	return &ruleListResponse{Value: encoded}, err
}
