package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/oauth"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"
	"github.com/twmb/franz-go/pkg/sr"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"github.com/twinsurge/twinsurge/internal/connector/kafka"
	"github.com/twinsurge/twinsurge/internal/connector/serde"
	"github.com/twinsurge/twinsurge/internal/platform/security"
)

// loginClient uses no proxy, like every other client of the program.
func loginClient(config *tls.Config) *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config, IdleConnTimeout: time.Minute}, Timeout: 10 * time.Second}
}

// login is the flags by which a connector shows who it is, to the brokers or to a schema registry.
type login struct {
	prefix                    string // of the flags' names
	caFile, certFile, keyFile string
	user                      string
	oauthURL, tokenFile       string
	scopes                    []string
}

func loginFlags(cmd *cobra.Command, prefix, server string) *login {
	l, flags := &login{prefix: prefix}, cmd.Flags()
	flags.StringVar(&l.caFile, prefix+"-ca", "", "reach "+server+" over TLS, trusting the certificate in this `file`")
	flags.StringVar(&l.certFile, prefix+"-cert", "", "show "+server+" the client certificate in this `file`, which is read anew for each connection")
	flags.StringVar(&l.keyFile, prefix+"-key", "", "the `file` with the key of --"+prefix+"-cert")
	flags.StringVar(&l.user, prefix+"-user", "", "the user or OAuth client ID for "+server+", whose secret is $"+l.passwordVariable())
	flags.StringVar(&l.oauthURL, prefix+"-oauth-url", "", "get tokens for "+server+" from this OAuth token endpoint's `URL`, by client credentials")
	flags.StringSliceVar(&l.scopes, prefix+"-oauth-scope", nil, "the `scopes` to ask of --"+prefix+"-oauth-url")
	flags.StringVar(&l.tokenFile, prefix+"-token-file", "", "log in to "+server+" with the bearer token in this `file`, which is read anew each time")
	cmd.MarkFlagsRequiredTogether(prefix+"-cert", prefix+"-key")
	cmd.MarkFlagsMutuallyExclusive(prefix+"-token-file", prefix+"-user")
	return l
}

func (l *login) passwordVariable() string {
	return "TWINSURGE_" + strings.ToUpper(strings.ReplaceAll(l.prefix, "-", "_")) + "_PASSWORD"
}

func (l *login) password() string { return os.Getenv(l.passwordVariable()) }

// tlsConfig returns nil if no flag asks for TLS.
func (l *login) tlsConfig() (config *tls.Config, err error) {
	if l.caFile != "" {
		config, err = trusting(l.caFile)
	} else if l.certFile != "" {
		config = new(tls.Config)
	}
	if err != nil || l.certFile == "" {
		return config, err
	}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		pair, err := security.ReadKeyPair(l.certFile, l.keyFile)
		if err != nil {
			return nil, fmt.Errorf("--%s-cert and --%[1]s-key: %w", l.prefix, err)
		}
		return &pair, nil
	}
	_, err = config.GetClientCertificate(nil)
	return config, err
}

// tokens returns nil if no flag says where bearer tokens come from. An error wraps refused if trying again won't help.
func (l *login) tokens(refused error) (func() (string, error), error) {
	switch {
	case l.oauthURL != "" && l.user == "", l.oauthURL == "" && l.scopes != nil:
		return nil, fmt.Errorf("OAuth needs both --%s-oauth-url and --%[1]s-user", l.prefix)
	case l.tokenFile != "":
		read := func() (string, error) {
			token, err := security.ReadFile(l.tokenFile)
			return strings.TrimSpace(string(token)), err
		}
		_, err := read()
		return read, err
	case l.oauthURL == "":
		return nil, nil
	}
	config := clientcredentials.Config{ClientID: l.user, ClientSecret: l.password(), TokenURL: l.oauthURL, Scopes: l.scopes}
	source := config.TokenSource(context.WithValue(context.Background(), oauth2.HTTPClient, loginClient(nil)))
	return func() (string, error) {
		token, err := source.Token()
		if answer, ok := errors.AsType[*oauth2.RetrieveError](err); ok && (answer.Response.StatusCode == http.StatusBadRequest || answer.Response.StatusCode == http.StatusUnauthorized) {
			return "", fmt.Errorf("%w: %w", refused, err)
		} else if err != nil {
			return "", err
		}
		return token.AccessToken, nil
	}, nil
}

// brokers is the flags by which a command reaches Kafka.
type brokers struct {
	*login
	seeds      []string
	tls        bool
	mechanism  string
	extensions map[string]string
}

func brokerFlags(cmd *cobra.Command) *brokers {
	b, flags := &brokers{login: loginFlags(cmd, "kafka", "the brokers")}, cmd.Flags()
	flags.StringSliceVar(&b.seeds, "brokers", []string{"localhost:9092"}, "the `addresses` of a few Kafka brokers")
	flags.BoolVar(&b.tls, "kafka-tls", false, "reach the brokers over TLS")
	flags.StringVar(&b.mechanism, "kafka-sasl", "", "log in to the brokers by plain, scram-sha-256, scram-sha-512 or oauthbearer")
	flags.StringToStringVar(&b.extensions, "kafka-oauth-extension", nil, "the SASL extensions of oauthbearer, as `NAME=VALUE`")
	return b
}

func (b *brokers) options() ([]kgo.Opt, error) {
	options := []kgo.Opt{kgo.SeedBrokers(b.seeds...)}
	config, err := b.tlsConfig()
	if err != nil {
		return nil, err
	} else if config != nil {
		options = append(options, kgo.DialTLSConfig(config))
	} else if b.tls {
		options = append(options, kgo.DialTLS())
	}
	mechanism, err := b.sasl()
	if mechanism != nil {
		options = append(options, kgo.SASL(mechanism))
	}
	return options, err
}

func (b *brokers) sasl() (sasl.Mechanism, error) {
	token, err := b.tokens(kafka.ErrLogin)
	switch {
	case err != nil:
		return nil, err
	case (b.mechanism == "oauthbearer") != (token != nil), token == nil && b.extensions != nil:
		return nil, errors.New("--kafka-sasl oauthbearer goes with --kafka-oauth-url or --kafka-token-file, and needs one of them")
	case token != nil:
		return oauth.Oauth(func(context.Context) (oauth.Auth, error) {
			bearer, err := token()
			return oauth.Auth{Token: bearer, Extensions: b.extensions}, err
		}), nil
	case (b.mechanism == "") != (b.user == ""):
		return nil, errors.New("--kafka-sasl and --kafka-user go together")
	case b.mechanism == "":
		return nil, nil
	case b.mechanism == "plain":
		return plain.Auth{User: b.user, Pass: b.password()}.AsMechanism(), nil
	case b.mechanism == "scram-sha-256":
		return scram.Auth{User: b.user, Pass: b.password()}.AsSha256Mechanism(), nil
	case b.mechanism == "scram-sha-512":
		return scram.Auth{User: b.user, Pass: b.password()}.AsSha512Mechanism(), nil
	}
	return nil, fmt.Errorf("--kafka-sasl must be plain, scram-sha-256, scram-sha-512 or oauthbearer, not %q", b.mechanism)
}

// schemaRegistry is the flags by which a source reaches one.
type schemaRegistry struct {
	*login
	urls []string
}

func schemaRegistryFlags(cmd *cobra.Command) *schemaRegistry {
	r := &schemaRegistry{login: loginFlags(cmd, "schema-registry", "the schema registry")}
	cmd.Flags().StringSliceVar(&r.urls, "schema-registry", nil, "the `URLs` of the schema registry whose IDs the records have")
	return r
}

// client returns nil if there is no registry.
func (r *schemaRegistry) client() (*sr.Client, error) {
	config, badTLS := r.tlsConfig()
	token, badTokens := r.tokens(serde.ErrRefused)
	if err := errors.Join(badTLS, badTokens); err != nil {
		return nil, err
	} else if r.urls == nil && (config != nil || token != nil || r.user != "") {
		return nil, errors.New("give the URL of the --schema-registry")
	} else if r.urls == nil {
		return nil, nil
	}
	for _, url := range r.urls {
		if !strings.HasPrefix(url, "https://") && (config != nil || !strings.HasPrefix(url, "http://")) {
			return nil, errors.New("--schema-registry must start with https://, or with http:// if no flag gives a certificate")
		}
	}
	options := []sr.ClientOpt{sr.URLs(r.urls...), sr.UserAgent("twinsurge"), sr.HTTPClient(loginClient(config))}
	if token != nil {
		options = append(options, sr.PreReq(func(req *http.Request) error {
			bearer, err := token()
			req.Header.Set("Authorization", "Bearer "+bearer)
			return err
		}))
	} else if r.user != "" {
		options = append(options, sr.BasicAuth(r.user, r.password()))
	}
	return sr.NewClient(options...)
}
