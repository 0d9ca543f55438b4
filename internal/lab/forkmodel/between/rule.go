package between

// A Bug is a wrong version of the rule. The search must find a run in which it breaks a check.
type Bug string

// The planted bugs.
const (
	AnyRestoreIsFollowed     Bug = "a read replica follows any cluster that was founded with data"
	TheLaterFoundingWins     Bug = "a read replica follows the cluster that was founded later, by perfect clocks"
	NobodyIsStopped          Bug = "a read replica that is not listed only waits"
	ListsAreNotInherited     Bug = "a founding lists its data's cluster, but not what that one listed"
	ReadReplicasAreNotListed Bug = "a founding does not list the read replicas that it hears"
	AResumeListsNothing      Bug = "a resume only clears the marks"
	AResumeKeepsTheName      Bug = "a cluster keeps its name through a resume"
	AResumeDropsTheOldName   Bug = "a resume does not list the cluster's former name"
	NoListIsAnEmptyList      Bug = "a cluster of an older release is taken to have replaced nothing else"
	NoListReplacesAll        Bug = "a cluster of an older release is taken to have replaced every other"
	OldEpochsAreIgnored      Bug = "a cluster of an older release never stops the one that it came from"
)

type verdict uint8

const (
	giveWay verdict = iota
	stopBoth
	keepWaiting
)

// judge says what a read replica does on finding another cluster in its voters' places.
func (m *model) judge(own, other *image) verdict {
	switch {
	case m.bug == AnyRestoreIsFollowed && other.cluster != 0,
		m.bug == TheLaterFoundingWins && other.cluster > own.cluster,
		m.bug == NoListReplacesAll && !other.recorded && other.cluster != 0:
		return giveWay
	case other.replaces.has(own.name):
		return giveWay
	case m.bug == NobodyIsStopped:
		return keepWaiting
	case own.recorded, m.bug == NoListIsAnEmptyList:
		return stopBoth // every cluster that was made from this one has a list, and is on it
	case own.replaces.has(other.cluster) && m.bug != OldEpochsAreIgnored:
		return stopBoth
	}
	return keepWaiting
}

// listAtFounding returns the list of a cluster that starts from this data, and has heard these read replicas.
func (m *model) listAtFounding(data *image, heard []*image) set {
	list := data.replaces.with(data.name)
	if m.bug == ListsAreNotInherited {
		list = set(0).with(data.name)
	}
	if m.bug == ReadReplicasAreNotListed {
		return list
	}
	for _, file := range heard {
		list |= file.replaces.with(file.name)
	}
	return list
}

// applyResume lists the marked clusters, and gives this one a new name.
// A cluster that listed the old name did not know of what is written from here on.
func (m *model) applyResume(own *image, marks set, newName id) {
	own.recorded = true
	if m.bug != AResumeListsNothing {
		own.replaces |= marks
	}
	if m.bug == AResumeKeepsTheName {
		return
	}
	if m.bug != AResumeDropsTheOldName {
		own.replaces = own.replaces.with(own.name)
	}
	own.name = newName
}
