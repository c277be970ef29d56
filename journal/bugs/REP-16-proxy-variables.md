# REP-16: Proxy variables reached the traffic between nodes

**Fixed.** Found at 49e901c7.

**How it showed.** With `HTTP_PROXY` set, the embedded etcd sent Raft to the proxy. If that refused, both regions kept losing their planner.

**Cause.** etcd, gRPC and Go's default transport read the environment. So did the operators' commands, though not those that use the client library.

**Fix.** The program sets `NO_PROXY=*` for itself and its children as it starts, which covers every library at once. The Python client turns grpcio's proxy off.

**Cost.** `status`, `compare`, `zone`, `region` and `init` can no longer go through a forward proxy.

**Shown by** `TestProxyVariablesReachNoTraffic`.
