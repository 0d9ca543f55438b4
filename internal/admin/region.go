package admin

import "github.com/swapline/swapline/internal/cluster/region"

// Region takes an order about the standby region. It needs the root role.
const Region Method[RegionOrder, region.Report] = "Region"

// ForceRegion is Region under the name by which release 5's command forces a promotion.
const ForceRegion Method[RegionOrder, region.Report] = "ForceRegion"

// A RegionOrder may bring its own login, since no token is given out while there is no leader.
type RegionOrder struct {
	region.Order
	User     string `json:"user,omitempty"`
	Password []byte `json:"password,omitempty"`
}
