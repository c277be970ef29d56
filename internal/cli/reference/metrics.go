package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway"
	"github.com/twinsurge/twinsurge/internal/node/metrics"
	"github.com/twinsurge/twinsurge/internal/platform/security"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/settings"
)

func metricsPage(families []*dto.MetricFamily) string {
	var page strings.Builder
	page.WriteString(`# Metrics

Each node serves these at ` + "`/metrics`, beside the usual `go_` and `process_` ones. All have the labels `region` and `node`." + `
The witness serves its own, which have no label for the node. A node leaves out those of a role that it doesn't have. [Monitoring](../guides/monitoring.md) says which to watch.

| metric | type | more labels | |
|---|---|---|---|
`)
	for _, family := range families {
		if !strings.HasPrefix(family.GetName(), "twinsurge_") {
			continue
		}
		var labels []string
		for _, label := range family.Metric[0].Label {
			if name := label.GetName(); name != "region" && name != "node" {
				labels = append(labels, "`"+name+"`")
			}
		}
		fmt.Fprintf(&page, "| `%s` | %s | %s | %s |\n", family.GetName(), strings.ToLower(family.GetType().String()),
			strings.Join(labels, ", "), cell(family.GetHelp()))
	}
	return page.String()
}

// gatherMetrics scrapes a made-up node that has every role and a certificate, so that it leaves no metric out.
func gatherMetrics() ([]*dto.MetricFamily, error) {
	dir, err := os.MkdirTemp("", "twinsurge-reference-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	credentials, err := newCredentials(dir)
	if err != nil {
		return nil, err
	}
	registry := metrics.NewRegistry(metrics.Node{Name: "east-1", Clock: stillClock{}, DroppedLogLines: func() uint64 { return 0 }, TargetFailures: func() uint64 { return 0 },
		Levels: func() map[rule.Hundredths]uint64 { return nil },
		Feeds:  func() map[string]metrics.Feed { return map[string]metrics.Feed{"RIDE_REQUEST": {}} },
		Traffic: func() metrics.Traffic {
			one := map[string]uint64{"kind": 1}
			return metrics.Traffic{Sent: one, PeerCalls: one}
		},
		Report: func() (*apiv1.NodeStatus, []*apiv1.ShardStatus, []*apiv1.RangeCopy) {
			serving := filled(new(apiv1.RangeCopy))
			serving.State = "serving"
			return filled(new(apiv1.NodeStatus)), []*apiv1.ShardStatus{filled(new(apiv1.ShardStatus))}, []*apiv1.RangeCopy{serving}
		}})
	cluster := settings.Default()
	g := gateway.New(gateway.Config{Node: "east-1", Cluster: &cluster, Clock: stillClock{}, Credentials: credentials, Metrics: registry})
	defer g.Close()
	return prometheus.Gatherers{registry, ownOnly(metrics.NewWitnessRegistry(func() (seen [2]metrics.Witnessed) { return seen }))}.Gather()
}

// ownOnly leaves out the metrics that every Go process has.
func ownOnly(g prometheus.Gatherer) prometheus.GathererFunc {
	return func() ([]*dto.MetricFamily, error) {
		families, err := g.Gather()
		return slices.DeleteFunc(families, func(f *dto.MetricFamily) bool { return !strings.HasPrefix(f.GetName(), "twinsurge_") }), err
	}
}

func newCredentials(dir string) (*security.Credentials, error) {
	authority, err := security.EnsureAuthority(dir)
	if err != nil {
		return nil, err
	}
	nodeDir, err := authority.IssueNode("east-1", []string{"localhost"}, time.Hour)
	if err != nil {
		return nil, err
	}
	return security.Load(nodeDir)
}

type stillClock struct{}

func (stillClock) Now() event.Millis     { return 1 }
func (stillClock) Uptime() time.Duration { return 0 }

// filled sets the times in a message and gives each of its lists of messages an element, at any
// depth, since a metric is left out while its time is unset or its list is empty.
func filled[M proto.Message](message M) M {
	m := message.ProtoReflect()
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		switch field := fields.Get(i); {
		case field.IsMap():
		case field.Message() != nil && field.IsList():
			filled(m.Mutable(field).List().AppendMutable().Message().Interface())
		case field.Message() != nil:
			filled(m.Mutable(field).Message().Interface())
		case field.Kind() == protoreflect.Int64Kind && !field.IsList():
			m.Set(field, protoreflect.ValueOfInt64(1))
		}
	}
	return message
}
