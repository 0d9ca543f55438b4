package clients

import "go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

// SyncsEndpoints reports whether a call is from etcd's Go client, which can replace its endpoints with a list of members.
func SyncsEndpoints(call Call) bool { return call.Metadata(rpctypes.MetadataClientAPIVersionKey) != "" }
