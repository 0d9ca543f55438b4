package api

import (
	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/token"
)

// adminService serves the calls that etcd lacks.
type adminService struct {
	*server
	gate *token.Gate
}

func (s adminService) register(registrar *rpc.Server) {
	sampler := newSampler(s.server, registrar)
	registrar.RegisterService(admin.Service(
		admin.Region.Handle(s.region),
		admin.ForceRegion.Handle(s.region),
		admin.Replace.Handle(s.replace),
		greetMethod.Handle(s.greet),
		admin.RevisionAt.Handle(s.revisionAt),
		admin.Top.Handle(sampler.top),
		admin.ListClients.Handle(sampler.listClients),
		admin.ListEndpoints.Handle(s.listEndpoints),
		admin.ChangeQuota.Handle(s.changeQuota),
		admin.ListQuotas.Handle(s.listQuotas),
		admin.ChangeRule.Handle(s.changeRule),
		admin.ListRules.Handle(s.listRules),
		admin.HoldLeases.Handle(s.holdLeases),
		admin.ReleaseLeases.Handle(s.releaseLeases),
		admin.HandleExtendedTxn(s.extendedTxn),
	), s)
}
