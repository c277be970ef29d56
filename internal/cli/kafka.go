package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/kafka"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
)

func newKafkaCommand() *cobra.Command {
	return withSubcommands(&cobra.Command{Use: "kafka", Short: "Read events from Kafka, or write multipliers to it"},
		newKafkaSourceCommand(), newKafkaSinkCommand())
}

func newKafkaSourceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "source TOPIC",
		Short: "Send a topic's records as events",
		Long: `Sends the records of TOPIC as events, until Ctrl-C. A record's identity is its place in Kafka,
or the fields that the --mapping names, so a crash, a rebalance, or a connector in each region
counts nothing twice. A bad record goes to the dead-letter topic with its reason.
Both topics must exist. See docs/guides/kafka.md.`,
		Example: `  twinsurge kafka source rides --brokers kafka-1:9092 --addr east-1.example.com:7600
  twinsurge kafka source rides --schema-registry https://registry:8081 --mapping rides.yaml --from 15m`,
		Args: cobra.ExactArgs(1),
	}
	var source kafka.Source
	flags := cmd.Flags()
	flags.StringVar(&source.DeadLetters, "dead-letters", "", "the `topic` for bad records (default: TOPIC.dead)")
	flags.StringVar(&source.Group, "group", "", "the consumer group (default: twinsurge-CLUSTER-REGION)")
	flags.StringVar(&source.Prefix, "source-prefix", stored.KafkaPrefix, "starts the events' sources; the same wherever this topic is read")
	mappingFlag(cmd, &source.Mapping)
	flags.StringVar(&source.SchemaFile, "schema", "", "the .avsc or .proto `file` of values that have no schema registry's framing")
	flags.StringVar(&source.Message, "message", "", "the `name` of their message, if --schema has several")
	countMapEntries := flags.Bool("count-map-entries", false, "whether the producers count a Protobuf map among the nested messages, as Confluent's Python serializer does (default: stop where it matters)")
	flags.BoolVar(&source.EnumDefaults, "enum-defaults", false, "apply the defaults of Protobuf enums in a topic that version 4 began, as in any other")
	flags.StringVar(&source.ReusedOffsets, "reused-offsets", kafka.StopAtReused, "what to do with a record whose offset has another event: stop, count (after Kafka was restored) or dead-letter")
	flags.StringVar(&source.ReplacesIdentity, "replace-identity", "", "let the --mapping give records other identities than they had under this `scheme`, which the refusal names")
	flags.StringArrayVar(&source.DistinctFrom, "distinct-from", nil, "state that this topic shares no records with those read under the identity of this `name`, or with other topics that are read by \"offsets\"; any that it shares count twice (repeatable)")
	flags.BoolVar(&source.WithoutTwin, "without-other-region", false, "start a new identity though the other region is cut off; any of the records that it reads under another count twice")
	flags.BoolVar(&source.AllowCompacted, "allow-compacted", false, "read a compacted topic; records that Kafka removes before they are read never count")
	flags.BoolVar(&source.AllowNoTopicID, "allow-no-topic-id", false, "read from brokers before Kafka 2.8, where a topic that is made again needs a new name")
	flags.Func("from", "if the cluster has not read the topic yet, begin at this `time`: a duration ago such as 15m, or RFC 3339 (default: the topic's start)", func(text string) (err error) {
		source.From, err = parseFrom(text)
		return err
	})
	registry := schemaRegistryFlags(cmd)
	return runConnector(cmd, func(c connector) (err error) {
		source.Register(c.metrics)
		source.Kafka, source.Topic, source.Format, source.Logger = c.kafka, c.topic, c.format, c.logger
		source.DeadLetters = cmp.Or(source.DeadLetters, c.topic+".dead")
		if source.DeadLetters == c.topic {
			return errors.New("--dead-letters must be another topic")
		}
		if flags.Changed("count-map-entries") {
			source.CountMapEntries = countMapEntries
		}
		if source.Registry, err = registry.client(); err != nil {
			return err
		}
		return source.Check()
	}, func(ctx context.Context, c connector) error {
		source.Cluster = c.cluster
		return source.Run(ctx)
	})
}

func parseFrom(text string) (time.Time, error) {
	from, err := time.Parse(time.RFC3339, text)
	if ago, notDuration := time.ParseDuration(text); notDuration == nil {
		from, err = time.Now().Add(-ago), nil
	}
	if err != nil || from.After(time.Now()) {
		return from, errors.New("give a duration such as 15m or 0s, or a past time such as 2027-01-31T18:30:00Z")
	}
	return from, nil
}

func newKafkaSinkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sink TOPIC",
		Short: "Write multipliers to a topic as they are published",
		Long: `Writes every publication to TOPIC, keyed by cell and with its epoch and version, until Ctrl-C.
It begins with the oldest in the history, or else where it had stopped. The topic must exist, and is best compacted. See docs/guides/kafka.md.`,
		Example: `  twinsurge kafka sink prices --brokers kafka-1:9092 --addr east-1.example.com:7600`,
		Args:    cobra.ExactArgs(1),
	}
	place := cmd.Flags().String("zone", "", "only the zone of this cell or LAT,LNG")
	every := cmd.Flags().Duration("every", 500*time.Millisecond, "how often to ask each range for its new publications")
	return runConnector(cmd, func(c connector) error {
		if c.format != kafka.JSON && c.format != kafka.Protobuf {
			return errors.New("a sink's --format must be json or protobuf")
		}
		return nil
	}, func(ctx context.Context, c connector) error {
		zone, err := parseZone(*place, c.cluster.Resolution())
		if err != nil {
			return err
		}
		sink := kafka.Sink{Kafka: c.kafka, Cluster: c.cluster, Topic: c.topic, Zone: zone, Format: c.format, Every: *every, Logger: c.logger, Metrics: c.metrics}
		return sink.Run(ctx)
	})
}

// connector is the two ends of a source or a sink.
type connector struct {
	kafka   []kgo.Opt
	topic   string
	format  kafka.Format
	cluster *client.Client
	logger  *slog.Logger
	metrics prometheus.Registerer
}

// runConnector gives cmd the flags for both ends, and makes run its work. It calls prepare before it waits for the cluster.
func runConnector(cmd *cobra.Command, prepare func(connector) error, run func(context.Context, connector) error) *cobra.Command {
	connection, brokers := connectionFlags(cmd), brokerFlags(cmd)
	region := regionFlag(cmd, "region", "use only this region")
	format := cmd.Flags().String("format", string(kafka.JSON), "of the records' values: json or protobuf, or for a source avro or csv; a schema registry's framing says its own")
	listen := cmd.Flags().String("metrics-listen", "", "serve /metrics at this `address`, in plain text and to anyone")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		outliveHangups()
		c := connector{topic: args[0], format: kafka.Format(*format), logger: slog.New(slog.NewTextHandler(serverLog, nil))}
		if c.format != kafka.JSON && c.format != kafka.Protobuf && c.format != kafka.Avro && c.format != kafka.CSV {
			return fmt.Errorf("--format must be json, protobuf, avro or csv, not %q", c.format)
		}
		registry := prometheus.NewRegistry()
		registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
		registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "twinsurge_dropped_log_lines_total",
			Help: "Lines of the connector's own log that were dropped, because the reader of standard error had stalled."},
			func() float64 { return float64(serverLog.Dropped()) }))
		c.metrics = prometheus.WrapRegistererWith(prometheus.Labels{"topic": c.topic}, registry)
		if c.kafka, err = brokers.options(); err != nil {
			return err
		}
		c.kafka = append(c.kafka, kgo.WithLogger(kgo.BasicLogger(serverLog, kgo.LogLevelWarn, nil)))
		if err := prepare(c); err != nil {
			return err
		}
		if *listen != "" {
			listener, err := net.Listen("tcp", *listen)
			if err != nil {
				return err
			}
			server := &http.Server{Handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}), ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second}
			defer server.Close()
			go server.Serve(listener)
		}
		if c.cluster, err = awaitCluster(cmd.Context(), connection, *region, c.logger); err == nil {
			defer c.cluster.Close()
			err = run(cmd.Context(), c)
		}
		if cmd.Context().Err() != nil && !errors.Is(err, kafka.ErrUnfinished) {
			return nil
		}
		return err
	}
	return cmd
}

// awaitCluster dials for as long as no node answers, which a running connector waits out too.
func awaitCluster(ctx context.Context, connection *connection, region regionValue, logger *slog.Logger) (*client.Client, error) {
	for {
		cluster, err := connection.dial(ctx, region)
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return cluster, err
		}
		logger.Warn("waiting for the cluster; if its nodes are up, check --addr and --ca", "error", err)
	}
}
