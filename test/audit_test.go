package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	grpcstatus "google.golang.org/grpc/status"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/client"
)

type auditLine struct{ Msg, By, From, Method, Outcome, Reason, Request, Result, Error string }

// auditOf returns the lines that name a holder, from every node's log in turn, and all the logs' text.
func (c *securedCluster) auditOf(holder string) (lines []auditLine, all string) {
	for _, n := range c.Nodes() {
		log, err := os.ReadFile(n.Log)
		must(c.t, err)
		all += string(log)
		for text := range strings.Lines(string(log)) {
			var line auditLine
			if json.Unmarshal([]byte(text), &line) == nil && line.Msg == "audit" && strings.Contains(line.By, holder) {
				lines = append(lines, line)
			}
		}
	}
	return lines, all
}

// expectAudit waits until a holder's lines are exactly these, in any order, each as "METHOD OUTCOME REASON".
func (c *securedCluster) expectAudit(t *testing.T, holder string, want ...string) (lines []auditLine) {
	t.Helper()
	slices.Sort(want)
	eventually(t, "the audit lines of "+holder, func() error {
		lines, _ = c.auditOf(holder)
		var got []string
		for _, l := range lines {
			got = append(got, strings.TrimSpace(l.Method+" "+l.Outcome+" "+l.Reason))
		}
		slices.Sort(got)
		return unless(slices.Equal(got, want), "got %q, want %q", got, want)
	})
	return lines
}

func TestRolesAndTheAuditTrail(t *testing.T) {
	c := newSecuredCluster(t, "--log-format", "json", "--log-level", "error")
	var issued []string
	token := func(holder, scope string, more ...string) string {
		issued = append(issued, strings.TrimSpace(run(t, append([]string{"token", "--certs", c.certs, "--scope", scope, holder}, more...)...)))
		return issued[len(issued)-1]
	}
	ca := filepath.Join(c.certs, "ca.pem")
	call := func(t *testing.T, want int, token, verb, url, body string, header ...string) {
		t.Helper()
		request, _ := http.NewRequest(verb, url, strings.NewReader(body))
		for i := 0; i < len(header); i += 2 {
			request.Header.Set(header[i], header[i+1])
		}
		response, err := (&http.Client{Transport: bearer{&http.Transport{TLSClientConfig: c.trust.Clone(), DisableKeepAlives: true}, token}}).Do(request)
		must(t, err)
		response.Body.Close()
		must(t, unless(response.StatusCode == want, "%s %s: got %d, want %d", verb, url, response.StatusCode, want))
	}
	overGRPC := func(token string) apiv1connect.PricingClient {
		over := &http.Client{Transport: bearer{&http.Transport{TLSClientConfig: c.trust.Clone(), ForceAttemptHTTP2: true}, token}}
		return apiv1connect.NewPricingClient(over, c.url("west-1"), connect.WithGRPC())
	}

	t.Run("the guide's example", func(t *testing.T) {
		block := shellBlocks(t, "security.md", 1, "twinsurge ", binary+" ", "--certs certs", "--certs "+c.certs)[0]
		contains(t, shell(t, block, "TWINSURGE_CA="+ca, "TWINSURGE_ADDR="+c.url("east-1")), `reason: "winter tariff"`, "no rules")
		c.expectAudit(t, "(bea)", "PutPolicy ok winter tariff", "PutPolicy ok too early")
	})

	t.Run("each scope allows only its own changes", func(t *testing.T) {
		ann, cal, east1 := token("ann", "pricing"), token("cal", "caps"), c.url("east-1")
		const forged = "storm\"}\n{\"msg\":\"audit\",\"by\":\"(ann)\"} \x1b[2J é"
		set, err := overGRPC(cal).SetCap(t.Context(), connect.NewRequest(&apiv1.SetCapRequest{Max: 1.5, Reason: forged}))
		must(t, err)
		library, err := grpc.NewClient(strings.TrimPrefix(c.url("west-1"), "https://"), grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(c.trust)))
		must(t, err)
		defer library.Close()
		asAnn := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+ann)
		err = library.Invoke(asAnn, apiv1connect.PricingLiftCapProcedure, &apiv1.LiftCapRequest{Id: set.Msg.Id}, new(apiv1.LiftCapResponse))
		must(t, unless(grpcstatus.Code(err) == codes.PermissionDenied, "an analyst's lifting of a cap gave %v", err))
		call(t, 403, ann, "POST", east1+"/v1/nodes/east-3:remove", "{}")
		call(t, 403, ann, "POST", east1+"/v1/caps", "not JSON")
		call(t, 403, ann, "POST", east1+"/v1/events", oneEventFrom("x"))
		call(t, 200, ann, "PUT", east1+"/v1/policy", `{"reason": "by HTTP", "rules": [{"max": 2}]}`)
		call(t, 400, ann, "PUT", east1+"/v1/policy", `{"reason": "the rules were forgotten"}`)
		call(t, 409, ann, "PUT", east1+"/v1/policy", `{"if_version": 1, "rules": []}`)
		call(t, 421, ann, "PUT", east1+"/v1/policy", `{"rules": []}`, apiv1.RegionHeader, west)
		call(t, 403, cal, "PUT", east1+apiv1.RegionURL("", west)+"/v1/policy", `{"rules": []}`)
		fails(t, "scope admin", c.as(cal, "east-1", "signal", "add", "eta", "--keep", "count")...)
		contains(t, run(t, c.as(ann, "west-1", "cap", "list")...), set.Msg.Id)
		run(t, c.as(cal, "west-1", "cap", "lift", set.Msg.Id, "--reason", "it has passed")...)

		lines := c.expectAudit(t, "(ann)", "LiftCap forbidden", "RemoveNode forbidden", "SetCap forbidden",
			"PutPolicy ok by HTTP", "PutPolicy invalid", "PutPolicy conflict", "PutPolicy misdirected")
		contains(t, fmt.Sprint(lines), `{"name":"east-3"}`, `{"rules":[{"max":2}]`, `{"version":"`, "address 127.0.0.1", "scope caps")
		c.expectAudit(t, "(cal)", "SetCap ok "+forged, "PutPolicy forbidden", "PutSignal forbidden", "LiftCap ok it has passed")
	})

	t.Run("strangers and revoked tokens", func(t *testing.T) {
		call(t, 401, "guessed-secret", "POST", c.url("east-2")+"/v1/zones:move?token=guessed-secret", "{}")
		call(t, 401, "guessed-secret", "POST", c.url("east-2")+apiv1.RegionURL("", west)+"/twinsurge.v1.Admin/TakeOver", "{}")
		c.expectAudit(t, "address ", "MoveZone unauthenticated", "TakeOver unauthenticated")
		expired := token("old", "admin", "--days", "-1")
		call(t, 401, expired, "POST", c.url("east-2")+"/v1/caps", `{"max": 1}`)
		c.expectAudit(t, "(old)", "SetCap unauthenticated")
	})

	t.Run("the libraries", func(t *testing.T) {
		library, err := client.Dial(t.Context(), client.Config{URLs: []string{c.url("east-1")}, TLS: c.trust, Token: token("gopher", "pricing")})
		must(t, err)
		defer library.Close()
		before, err := library.Policy(t.Context())
		must(t, err)
		_, err = library.PutPolicy(t.Context(), before.Version, nil, client.WithReason(strings.Repeat("x", 1001)))
		contains(t, fmt.Sprint(err), "reason: it may have 1000 bytes")
		put, err := library.PutPolicy(t.Context(), before.Version, []*apiv1.Rule{{Max: new(4.0)}}, client.WithReason("by Go"))
		must(t, err)
		c.expectAudit(t, "(gopher)", "PutPolicy ok by Go", "PutPolicy invalid "+strings.Repeat("x", 1001))

		const program = `
import os, ssl
from twinsurge import Client
c = Client([os.environ["URL"]], token=os.environ["TOKEN"], ssl_context=ssl.create_default_context(cafile=os.environ["CA"]))
first = c.policy()
c.put_policy(first["version"], [], reason="by Python")
back = c.revert_policy(first["version"], reason="undone")
assert (back["rules"], back["reason"]) == (first["rules"], "undone") and back["version"] > first["version"], back
c.lift_cap(c.set_cap(2)["id"], reason="a&b=c")`
		shell(t, `"$PYTHON" -B -c "$PROGRAM"`, "PYTHON="+tool(t, "python3"), "PROGRAM="+program, "PYTHONPATH=../clients/python",
			"URL="+c.url("east-1"), "CA="+ca, "TOKEN="+token("snake", "pricing,caps"))
		c.expectAudit(t, "(snake)", "PutPolicy ok by Python", "PutPolicy ok undone", "SetCap ok", "LiftCap ok a&b=c")
		eventually(t, "the other region has the reason", func() error {
			got, err := overGRPC(issued[0]).GetPolicy(t.Context(), connect.NewRequest(&apiv1.GetPolicyRequest{Version: &put.Version}))
			return unless(err == nil && got.Msg.Reason == "by Go", "%v, %v", got, err)
		})
	})

	t.Run("a revert in a cut", func(t *testing.T) {
		dee := token("dee", "pricing")
		version := regexp.MustCompile(`version (\d+)`).FindStringSubmatch(run(t, c.as(dee, "west-1", "policy", "set", "--max", "2.5")...))[1]
		run(t, c.as(dee, "west-1", "policy", "set", "--max", "1.5")...)
		c.Cut()
		fails(t, "VERSION must be a number", c.as(dee, "west-1", "policy", "revert", "last")...)
		fails(t, "keeps no policy 7", c.as(dee, "west-1", "policy", "revert", "7")...)
		fails(t, "not UTF-8", c.as(dee, "west-1", "policy", "revert", version, "--reason", "caf\xe9")...)
		run(t, c.as(dee, "west-1", "policy", "revert", version, "--reason", "too low")...)
		c.Heal()
		eventually(t, "the east has it", func() error {
			shown := run(t, c.as(dee, "east-1", "policy", "show")...)
			return unless(strings.Contains(shown, "too low") && strings.Contains(shown, " 2.5"), "%s", shown)
		})
		c.expectAudit(t, "(dee)", "PutPolicy ok", "PutPolicy ok", "PutPolicy ok too low")
	})

	_, logs := c.auditOf("")
	for _, secret := range append(issued, "guessed-secret") {
		must(t, unless(!strings.Contains(logs, secret[strings.LastIndexByte(secret, '.')+1:]), "a log has the token %s", secret))
	}
}
