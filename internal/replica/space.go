package replica

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/state"
)

// propose commits commands on the leader. Replicas' files differ in size, so
// the leader alone judges the quota. Over it, an alarm goes ahead of the batch,
// and makes every replica refuse the same writes.
func (r *Replica) propose(ctx context.Context, commands []state.Command) ([]state.Result, error) {
	_, inUse := r.store.Backend.Size()
	if inUse <= r.config.Quota || !slices.ContainsFunc(commands, state.Command.Grows) || len(r.alarms(pb.AlarmType_NOSPACE)) > 0 {
		return r.node.Propose(ctx, commands)
	}
	r.config.Logger.Warn("over the space quota: refusing writes until compaction makes room", "inUse", inUse, "quota", r.config.Quota)
	alarm := alarmCommand(pb.AlarmRequest_ACTIVATE, &pb.AlarmMember{MemberID: r.store.Identity().Member, Alarm: pb.AlarmType_NOSPACE})
	results, err := r.node.Propose(ctx, append([]state.Command{alarm}, commands...))
	if err != nil {
		return nil, err
	}
	return results[1:], nil
}

// roomyChecks is for how many chores in a row there must be room before the alarm is cleared.
const roomyChecks = 3

// clearSpaceAlarm returns a chore that lifts the alarm once a tenth of the quota is free.
func (r *Replica) clearSpaceAlarm() chore {
	roomy := 0
	return func(ctx context.Context) error {
		_, inUse := r.store.Backend.Size()
		alarms := r.alarms(pb.AlarmType_NOSPACE)
		if roomy++; !r.leading() || len(alarms) == 0 || inUse > r.config.Quota/10*9 {
			roomy = 0
		}
		if roomy <= roomyChecks {
			return nil
		}
		r.config.Logger.Info("there is room again: clearing the space alarm", "inUse", inUse, "quota", r.config.Quota)
		return r.commit(ctx, alarmCommand(pb.AlarmRequest_DEACTIVATE, alarms[0])).Err
	}
}

// alarms returns the raised alarms of one kind. An unreadable file has none, and stops the replica anyway.
func (r *Replica) alarms(kind pb.AlarmType) []*pb.AlarmMember {
	view := r.PinLocal()
	defer view.Release()
	all, _ := state.Alarms(view)
	return slices.DeleteFunc(all, func(a *pb.AlarmMember) bool { return a.Alarm != kind })
}

func alarmCommand(action pb.AlarmRequest_AlarmAction, alarm *pb.AlarmMember) state.Command {
	command, _ := state.Internal(&pb.AlarmRequest{Action: action, MemberID: alarm.MemberID, Alarm: alarm.Alarm}) // a known request
	return command
}
