package node

import (
	"strings"
	"testing"
)

func TestMalformedAddressesAreRefusedByTheirFlag(t *testing.T) {
	badAddresses := []string{"east-1", "http://east-1:7601", "east-1:7601/", "east-1:", "east-1:0", "east-1:76010", "east-1:peer", " east-1:7601",
		"a:7601;b:7601", "::1:7601", "10.0.0.256:7601", "${HOST}:7601"}
	addresses := []string{"east-1:7601", "East_1.svc.cluster.local.:7601", "10.0.0.1:7601", "[::1]:7601"}
	for flag, c := range map[string]struct {
		set       func(*Config, string)
		good, bad []string
	}{
		"--advertise": {func(c *Config, v string) { c.Advertise = v },
			[]string{"east-1", "1east.example.com.", "10.0.0.1", "::1", "[::1]"},
			[]string{"127.0.0.1:7600", "http://127.0.0.1", "a,b", "a b", "a..b", "10.0.0", "0.0.0.0", "[::]", "[::1]:7600", "fe80::1%eth0", "$(POD_NAME).east", ".east"}},
		"--advertise-wan": {func(c *Config, v string) { c.AdvertiseWAN = v }, addresses, append([]string{":7601", "0.0.0.0:7601"}, badAddresses...)},
		"--join":          {func(c *Config, v string) { c.Join = append(c.Join, v) }, addresses, badAddresses},
		"--twin":          {func(c *Config, v string) { c.Twin = []string{v} }, addresses, badAddresses},
		"--witness":       {func(c *Config, v string) { c.Witness = v }, addresses, badAddresses},
		"--listen":        {func(c *Config, v string) { c.Listen = v }, append([]string{":7600"}, addresses...), badAddresses},
		"--peer-listen":   {func(c *Config, v string) { c.PeerListen = v }, addresses, badAddresses},
		"--etcd-listen":   {func(c *Config, v string) { c.EtcdListen = v }, addresses, badAddresses},
		"--etcd": {func(c *Config, v string) { c.EtcdEndpoints = []string{v} },
			[]string{"etcd:2379", "https://etcd:2379", "unix:///run/etcd"}, []string{"etcd", "https://etcd:port"}},
	} {
		validate := func(value string) error {
			cfg := DefaultConfig()
			cfg.Name, cfg.Dir, cfg.Join = "a", "data", []string{"a:7601"}
			c.set(cfg, value)
			return cfg.Validate()
		}
		for _, value := range c.good {
			if err := validate(value); err != nil {
				t.Errorf("%s %q: %v", flag, value, err)
			}
		}
		for _, value := range c.bad {
			if err := validate(value); err == nil || !strings.HasPrefix(err.Error(), flag+": ") {
				t.Errorf("%s %q: %v", flag, value, err)
			}
		}
	}
}
