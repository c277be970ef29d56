package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/kafka"
)

func newKafkaCommand() *cobra.Command {
	return withSubcommands(&cobra.Command{Use: "kafka", Short: "Read events from Kafka, or write multipliers to it"},
		newKafkaSourceCommand(), newKafkaSinkCommand())
}

func newKafkaSourceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "source TOPIC",
		Short: "Send a topic's records as events",
		Long: `Sends each record of TOPIC as one event, until Ctrl-C. Its place in Kafka
is its identity, so a crash, a rebalance, or a connector in each region
counts nothing twice. A bad record goes to the dead-letter topic with its reason.
Both topics must exist. See docs/guides/kafka.md.`,
		Example: `  twinsurge kafka source rides --brokers kafka-1:9092 --addr east-1.example.com:7600`,
		Args:    cobra.ExactArgs(1),
	}
	var source kafka.Source
	flags := cmd.Flags()
	flags.StringVar(&source.DeadLetters, "dead-letters", "", "the `topic` for bad records (default: TOPIC.dead)")
	flags.StringVar(&source.Group, "group", "", "the consumer group (default: twinsurge-CLUSTER-REGION)")
	flags.StringVar(&source.Prefix, "source-prefix", "kafka/", "starts the events' sources; the same wherever this topic is read")
	mappingFlag(cmd, &source.Mapping)
	return runConnector(cmd, source.Register, func(ctx context.Context, c connector) error {
		source.Kafka, source.Cluster, source.Topic, source.Format, source.Logger = c.kafka, c.cluster, c.topic, c.format, c.logger
		source.DeadLetters = cmp.Or(source.DeadLetters, c.topic+".dead")
		if source.DeadLetters == c.topic {
			return errors.New("--dead-letters must be another topic")
		}
		return source.Run(ctx)
	})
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
	return runConnector(cmd, func(prometheus.Registerer) {}, func(ctx context.Context, c connector) error {
		if c.format == kafka.CSV {
			return errors.New("a sink's --format must be json or protobuf")
		}
		zone, err := parseZone(*place)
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

// runConnector gives cmd the flags for both ends, and makes run its work. It calls register before it waits for the cluster.
func runConnector(cmd *cobra.Command, register func(prometheus.Registerer), run func(context.Context, connector) error) *cobra.Command {
	connection, brokers := connectionFlags(cmd), brokerFlags(cmd)
	region := regionFlag(cmd, "region", "use only this region")
	format := cmd.Flags().String("format", string(kafka.JSON), "of the records' values: json, protobuf, or for a source with a --mapping, csv")
	listen := cmd.Flags().String("metrics-listen", "", "serve /metrics at this `address`, in plain text and to anyone")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		outliveHangups()
		c := connector{topic: args[0], format: kafka.Format(*format), logger: slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))}
		if c.format != kafka.JSON && c.format != kafka.Protobuf && c.format != kafka.CSV {
			return fmt.Errorf("--format must be json, protobuf or csv, not %q", c.format)
		}
		registry := prometheus.NewRegistry()
		registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
		c.metrics = prometheus.WrapRegistererWith(prometheus.Labels{"topic": c.topic}, registry)
		register(c.metrics)
		if *listen != "" {
			listener, err := net.Listen("tcp", *listen)
			if err != nil {
				return err
			}
			server := &http.Server{Handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}), ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second}
			defer server.Close()
			go server.Serve(listener)
		}
		if c.kafka, err = brokers.options(); err != nil {
			return err
		}
		c.kafka = append(c.kafka, kgo.WithLogger(kgo.BasicLogger(cmd.ErrOrStderr(), kgo.LogLevelWarn, nil)))
		if c.cluster, err = awaitCluster(cmd.Context(), connection, *region, c.logger); err == nil {
			defer c.cluster.Close()
			err = run(cmd.Context(), c)
		}
		if cmd.Context().Err() != nil {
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

// brokers is the flags by which a command reaches Kafka.
type brokers struct {
	seeds                   []string
	tls                     bool
	caFile, mechanism, user string
}

func brokerFlags(cmd *cobra.Command) *brokers {
	b, flags := new(brokers), cmd.Flags()
	flags.StringSliceVar(&b.seeds, "brokers", []string{"localhost:9092"}, "the `addresses` of a few Kafka brokers")
	flags.BoolVar(&b.tls, "kafka-tls", false, "reach the brokers over TLS")
	flags.StringVar(&b.caFile, "kafka-ca", "", "reach the brokers over TLS, trusting the certificate in this `file`")
	flags.StringVar(&b.mechanism, "kafka-sasl", "", "log in by plain, scram-sha-256 or scram-sha-512, with $TWINSURGE_KAFKA_PASSWORD")
	flags.StringVar(&b.user, "kafka-user", "", "the user for --kafka-sasl")
	cmd.MarkFlagsRequiredTogether("kafka-sasl", "kafka-user")
	return b
}

func (b *brokers) options() ([]kgo.Opt, error) {
	options := []kgo.Opt{kgo.SeedBrokers(b.seeds...)}
	if b.caFile != "" {
		config, err := trusting(b.caFile)
		if err != nil {
			return nil, err
		}
		options = append(options, kgo.DialTLSConfig(config))
	} else if b.tls {
		options = append(options, kgo.DialTLSConfig(new(tls.Config)))
	}
	switch password := os.Getenv("TWINSURGE_KAFKA_PASSWORD"); b.mechanism {
	case "":
		return options, nil
	case "plain":
		return append(options, kgo.SASL(plain.Auth{User: b.user, Pass: password}.AsMechanism())), nil
	case "scram-sha-256":
		return append(options, kgo.SASL(scram.Auth{User: b.user, Pass: password}.AsSha256Mechanism())), nil
	case "scram-sha-512":
		return append(options, kgo.SASL(scram.Auth{User: b.user, Pass: password}.AsSha512Mechanism())), nil
	}
	return nil, fmt.Errorf("--kafka-sasl must be plain, scram-sha-256 or scram-sha-512, not %q", b.mechanism)
}
