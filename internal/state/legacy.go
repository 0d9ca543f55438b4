package state

// No build proposes the commands in this file any more. They stay because old logs and archives hold them.
// [schema.Rules] lists the other ways in which old entries apply differently.

// renew applies keep-alives as release 1 logged them: lease IDs, whose rights had been checked beforehand.
func (u *update) renew(body []byte) (ttls []int64, err error) {
	ids, err := decodeInts(body)
	if err != nil {
		return nil, err
	}
	ttls = make([]int64, len(ids))
	for i, id := range ids {
		if ttls[i], err = u.renewLease(LeaseStamp{id, u.index}, 0); err != nil {
			return nil, err
		}
	}
	return ttls, nil
}
