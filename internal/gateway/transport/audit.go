package transport

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"strings"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/platform/audit"
	"github.com/twinsurge/twinsurge/internal/platform/security"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// A call whose scope allows changes gets exactly one audit line, from the first of these that applies:
//
//  1. It is refused before it reaches a door, as another site's page is: TurnAway or auditUnserved.
//  2. It is refused before its body is decoded, as a stranger is: Visit.end.
//  3. Otherwise audited, which wraps the method itself, and so lies on the way of every protocol.

// maxAuditedBytes bounds each text in a line. A policy may have 1 MiB, and is kept whole under its version.
const maxAuditedBytes = 2000

// audited checks the scope of a change, and logs the call before it is answered.
func audited[Req, Res any](answer func(context.Context, *Req) (*Res, error)) func(context.Context, *Req) (*Res, error) {
	return func(ctx context.Context, req *Req) (res *Res, err error) {
		v := VisitOf(ctx)
		if v.forbidden != nil {
			err = v.forbidden
		} else {
			res, err = answer(ctx, req)
		}
		refused := RefusalOf(err)
		call := v.auditedCall(refused)
		call.MayHaveChanged = refused == nil || Public(refused).Reason == refusal.Unavailable
		call.Details = func() []slog.Attr {
			details := describeRequest(any(req).(proto.Message))
			if refused != nil {
				return append(details, describeRefusal(refused))
			}
			return append(details, describeResult(any(res).(proto.Message)))
		}
		v.audited = true
		v.port.Audit.Record(call)
		return res, err
	}
}

// refuseLater lets a good token that lacks the scope of a change in as far as audited, so that the
// line can say what its holder tried. Whatever else is wrong with the call, it is refused as forbidden.
func (v *Visit) refuseLater(err error) bool {
	refused := RefusalOf(err)
	if !v.need.Changes() || v.stream || refused.Reason != refusal.Forbidden {
		return false
	}
	v.forbidden = refused
	v.Grant = v.port.Credentials.Bearer(v.authorization)
	return true
}

// auditedCall describes a call without its request. It names the holder of an expired or revoked token too.
func (v *Visit) auditedCall(refused *refusal.Error) audit.Call {
	return describeCall(v.method, cmp.Or(v.Grant, v.port.Credentials.Bearer(v.authorization)), v.address, refused)
}

func describeCall(method string, bearer *security.Grant, address admission.Client, refused *refusal.Error) audit.Call {
	call := audit.Call{By: string(clientOf(bearer, address)), From: string(address), Method: method, Outcome: "ok", MayHaveChanged: refused == nil}
	if refused != nil {
		call.Outcome = string(Public(refused).Reason)
		call.Details = func() []slog.Attr { return []slog.Attr{describeRefusal(refused)} }
	}
	return call
}

func describeRefusal(r *refusal.Error) slog.Attr { return slog.String("error", Public(r).Message) }

// describeRequest gives the reason apart, so that a long request can't cut it off. It leaves out an order's guard, which means nothing to a reader.
func describeRequest(request proto.Message) (attrs []slog.Attr) {
	if r, ok := request.(interface{ GetReason() string }); ok && r.GetReason() != "" {
		attrs = append(attrs, slog.String("reason", abridge(r.GetReason())))
	}
	return append(attrs, slog.String("request", fieldsAsJSON(request, func(f protoreflect.FieldDescriptor) bool {
		return f.Name() != "reason" && f.Name() != "guard"
	})))
}

// describeResult gives an answer's numbers and its ID, such as a policy's version. The rest repeats the request.
func describeResult(answer proto.Message) slog.Attr {
	return slog.String("result", fieldsAsJSON(answer, func(f protoreflect.FieldDescriptor) bool {
		isNumber := !f.IsList() && f.Message() == nil && f.Kind() != protoreflect.StringKind && f.Kind() != protoreflect.BytesKind
		return isNumber || f.Name() == "id"
	}))
}

func fieldsAsJSON(m proto.Message, wanted func(protoreflect.FieldDescriptor) bool) string {
	chosen := m.ProtoReflect().New()
	for field, value := range m.ProtoReflect().Range {
		if wanted(field) {
			chosen.Set(field, value)
		}
	}
	var compact bytes.Buffer
	text, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(chosen.Interface())
	if err == nil {
		err = json.Compact(&compact, text)
	}
	if err != nil {
		return err.Error()
	}
	return abridge(compact.String())
}

func abridge(text string) string {
	if len(text) <= maxAuditedBytes {
		return text
	}
	return fmt.Sprintf("%s... (%d bytes in all)", strings.ToValidUTF8(text[:maxAuditedBytes], ""), len(text))
}

// TurnAway refuses a request that has reached no door, and audits it if it is for a change.
func (p *Port) TurnAway(w http.ResponseWriter, r *http.Request, refused *refusal.Error) {
	p.auditUnserved(r, refused)
	WriteRefusal(w, refused)
}

func (p *Port) auditUnserved(r *http.Request, refused *refusal.Error) {
	method := p.changes.methodOf(r)
	if method == "" {
		return
	}
	address, authorization := p.addressOf(r), r.Header.Get("Authorization")
	p.authorize(address, authorization, security.AnyScope) // only to learn whose token it is
	p.Audit.Record(describeCall(method, p.Credentials.Bearer(authorization), address, refused))
}

// changeRoutes tells which change a request is for, without serving it. The zero value knows none.
type changeRoutes struct{ mux *runtime.ServeMux }

// matchedChange is the ResponseWriter by which a route gives its method's name. Nothing is written to it.
type matchedChange struct {
	http.ResponseWriter
	method string
}

func (c *changeRoutes) add(d *door, verb, template string) {
	if !d.need.Changes() {
		return
	}
	if c.mux == nil {
		ignore := func(context.Context, *runtime.ServeMux, runtime.Marshaler, http.ResponseWriter, *http.Request, error) {
		}
		c.mux = runtime.NewServeMux(runtime.WithDisablePathLengthFallback(), runtime.WithErrorHandler(ignore))
	}
	match := func(w http.ResponseWriter, _ *http.Request, _ map[string]string) {
		w.(*matchedChange).method = d.method
	}
	if err := c.mux.HandlePath(verb, template, match); err != nil {
		panic(fmt.Sprintf("the schema gives %s a bad path: %v", d.method, err))
	}
}

// methodOf returns "" for a request that is no change.
func (c *changeRoutes) methodOf(r *http.Request) string {
	if c.mux == nil {
		return ""
	}
	var matched matchedChange
	c.mux.ServeHTTP(&matched, &http.Request{Method: r.Method, URL: r.URL})
	return matched.method
}
