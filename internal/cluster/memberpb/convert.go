package memberpb

import "github.com/swapline/swapline/internal/state"

// FromState leaves out what only the members' own leader needs.
func FromState(members []state.Member) (sent []*Member) {
	for _, m := range members {
		sent = append(sent, &Member{Id: m.ID, Name: m.Name, PeerUrls: m.PeerURLs, ClientUrls: m.ClientURLs, Learner: m.Learner})
	}
	return sent
}

// ToState is the inverse of FromState.
func ToState(sent []*Member) (members []state.Member) {
	for _, m := range sent {
		members = append(members, state.Member{ID: m.Id, Name: m.Name, PeerURLs: m.PeerUrls, ClientURLs: m.ClientUrls, Learner: m.Learner})
	}
	return members
}
