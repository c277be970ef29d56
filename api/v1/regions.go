package apiv1

// RegionURL returns the base URL at which any node, or a load balancer before
// any nodes, serves the API of the named region.
func RegionURL(base, region string) string { return base + "/regions/" + region }

// UnreachedHeader names the region in the answer of a node that could not pass a call on to it.
const UnreachedHeader = "Twinsurge-Unreached"

// ClientVersionHeader has the cluster version of the release whose Go library makes a call.
// Nodes refuse the writes of libraries that are too old.
const ClientVersionHeader = "Twinsurge-Client-Version"

// In a request, ClusterHeader and RegionHeader name who may act on it: any other node refuses it as misdirected.
// In an answer, they name who gave it.
const (
	ClusterHeader = "Twinsurge-Cluster-Name"
	RegionHeader  = "Twinsurge-Region"
)
