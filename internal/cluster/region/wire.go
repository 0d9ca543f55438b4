package region

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/cluster/memberpb"
	"github.com/swapline/swapline/internal/cluster/region/regionpb"
	"github.com/swapline/swapline/internal/cluster/rollcall"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/seed"
	"github.com/swapline/swapline/internal/state"
)

func encodeCard(c card) ([]byte, error) {
	return proto.Marshal(&regionpb.Card{
		Name: c.Name, Region: c.Region, PeerUrls: c.PeerURLs, Store: uint64(c.Store), Cluster: c.Cluster,
		ReadReplica: c.ReadReplica, Promoting: c.Promoting, Working: c.Working, ReachesStandby: c.ReachesStandby, SilenceNanos: int64(c.Silence),
		Regions: packRegions(c.Regions), Members: memberpb.FromState(c.Members), Applied: c.Applied, Revision: c.Revision, Empty: c.Empty, SetAside: c.SetAside, Inherited: c.Inherited,
		OwnerUrls: c.OwnerURLs, History: c.History, Milestone: c.Milestone, Kinship: string(c.Kinship),
		LineageName: packName(c.Lineage.Name), Replaces: convert(c.Lineage.Replaces, packName),
	})
}

func decodeCard(body []byte) (card, error) {
	var c regionpb.Card
	err := proto.Unmarshal(body, &c)
	return card{
		Name: c.Name, Region: c.Region, PeerURLs: c.PeerUrls, Store: state.StoreID(c.Store), Cluster: c.Cluster,
		ReadReplica: c.ReadReplica, Promoting: c.Promoting, Working: c.Working, ReachesStandby: c.ReachesStandby, Silence: time.Duration(c.SilenceNanos),
		Regions: unpackRegions(c.Regions), Members: memberpb.ToState(c.Members), Applied: c.Applied, Revision: c.Revision, Empty: c.Empty, SetAside: c.SetAside, Inherited: c.Inherited,
		OwnerURLs: c.OwnerUrls, History: c.History, Milestone: c.Milestone, Kinship: rollcall.Kinship(c.Kinship),
		Lineage: state.Lineage{Name: unpackName(c.LineageName), Replaces: convert(c.Replaces, unpackName)},
	}, err
}

func packName(name epoch.Name) *regionpb.ClusterName {
	return &regionpb.ClusterName{Cluster: name.Cluster, Choice: name.ID}
}

func unpackName(name *regionpb.ClusterName) epoch.Name {
	return epoch.Name{Cluster: name.GetCluster(), ID: name.GetChoice()}
}

func encodePromotion(order seed.Promotion) ([]byte, error) {
	founder := func(name string) *memberpb.Member {
		return &memberpb.Member{Name: name, PeerUrls: order.Founders[name]}
	}
	return proto.Marshal(&regionpb.Promotion{Regions: packRegions(order.Regions), Founders: convert(slices.Sorted(maps.Keys(order.Founders)), founder), Vetted: order.Vetted})
}

func decodePromotion(body []byte) (seed.Promotion, error) {
	var p regionpb.Promotion
	err := proto.Unmarshal(body, &p)
	order := seed.Promotion{Regions: unpackRegions(p.Regions), Founders: map[string][]string{}, Vetted: p.Vetted}
	for _, m := range p.Founders {
		order.Founders[m.Name] = m.PeerUrls
	}
	return order, err
}

func packRegions(r state.Regions) *regionpb.Regions {
	region := func(r state.Region) *regionpb.Region {
		return &regionpb.Region{Name: r.Name, Replicas: memberpb.FromState(r.Replicas)}
	}
	takeover := func(t state.Takeover) *regionpb.Takeover {
		return &regionpb.Takeover{
			Cluster: t.Cluster, Region: t.Region, AtUnixMicros: t.At, Kept: t.Kept, PeerUrls: t.PeerURLs,
		}
	}
	return &regionpb.Regions{Serial: r.Serial, Primary: region(r.Primary), Standby: region(r.Standby), Switching: r.Switching, Takeovers: convert(r.Takeovers, takeover)}
}

func unpackRegions(r *regionpb.Regions) state.Regions {
	region := func(r *regionpb.Region) state.Region {
		return state.Region{Name: r.GetName(), Replicas: memberpb.ToState(r.GetReplicas())}
	}
	takeover := func(t *regionpb.Takeover) state.Takeover {
		at := max(t.AtUnixMicros, -t.AtUnixMicros) // it may be backdated
		return state.Takeover{Cluster: t.Cluster, Region: t.Region, At: at, Kept: t.Kept, PeerURLs: t.PeerUrls}
	}
	return state.Regions{
		Serial: r.GetSerial(), Primary: region(r.GetPrimary()), Standby: region(r.GetStandby()), Switching: r.GetSwitching(), Takeovers: convert(r.GetTakeovers(), takeover),
	}
}

func convert[From, To any](items []From, one func(From) To) (converted []To) {
	for _, item := range items {
		converted = append(converted, one(item))
	}
	return converted
}
