package client

import "github.com/twinsurge/twinsurge/internal/harness/memnet"

// OnNetwork has a client reach its nodes in memory.
func OnNetwork(cfg Config, network *memnet.Network) Config {
	cfg.dial = network.Dial
	return cfg
}
