package transport

import (
	"bytes"
	"encoding/json"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
)

// Packed events and counters hardly compress, and a small compressed body
// could claim far more memory than it was charged for.
var WithoutGzip = connect.WithCompression("gzip", nil, nil)

// compressionHeaders pairs the header in which each protocol names a request's compression with the one that lists what a server takes.
var compressionHeaders = [...]struct{ used, accepted string }{
	{"Content-Encoding", "Accept-Encoding"},
	{"Grpc-Encoding", "Grpc-Accept-Encoding"},
	{"Connect-Content-Encoding", "Connect-Accept-Encoding"},
}

// uncompressedOnly refuses a compressed request in its own protocol. Connect would
// refuse it too, but with an empty grpc-encoding, which other gRPC libraries can't parse.
func (p *Port) uncompressedOnly(next http.Handler) http.Handler {
	rpcErrors := connect.NewErrorWriter(connect.WithRequireConnectProtocolHeader())
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for _, header := range compressionHeaders {
			name := r.Header.Get(header.used)
			if name == "" || name == "identity" {
				continue
			}
			refused := schema.Invalid("body", "it is compressed with %.20q; turn compression off", name)
			p.auditUnserved(r, refused)
			w.Header().Set(header.accepted, "identity")
			if rpcErrors.IsSupported(r) {
				err := connect.NewError(connect.CodeUnimplemented, refused)
				setRefusalHeaders(err.Meta(), refused)
				rpcErrors.Write(w, r, err)
			} else {
				WriteRefusal(w, refused)
			}
			return
		}
		next.ServeHTTP(w, r)
	})
}

// jsonText returns a body without the byte order mark that Windows tools write.
// An empty body is usually a file that a failed step left behind, so it is never taken for {}, unless m needs nothing from it.
func jsonText(body []byte, m proto.Message) ([]byte, error) {
	body = bytes.TrimPrefix(body, []byte("\ufeff"))
	if bytes.IndexByte(body[:min(len(body), 4)], 0) >= 0 {
		return nil, schema.Invalid("body", "it is not JSON in UTF-8: it looks like UTF-16, or is compressed or binary")
	}
	if len(bytes.TrimSpace(body)) > 0 {
		return body, nil
	}
	message := m.ProtoReflect().Descriptor()
	isOrder := message.ParentFile() == apiv1.File_twinsurge_v1_admin_proto // an operator's order is named by its path
	if isOrder || message.Fields().Len() == 0 {
		return nil, nil
	}
	return nil, schema.Invalid("body", "it is empty; send a JSON object")
}

// checkErasure refuses a request that would remove every rule of the policy, if it looks like what a failed step leaves:
// an empty message, a reason alone, or null for the rules. text is the request's JSON, or nil.
// Protobuf leaves an empty list out, in JSON too, so a request that has another field may lack the rules.
func checkErasure(text []byte, m proto.Message) error {
	req, isPut := m.(*apiv1.PutPolicyRequest)
	if !isPut || len(req.Rules) > 0 {
		return nil
	}
	var given struct{ Rules json.RawMessage }
	json.Unmarshal(text, &given)
	if string(given.Rules) == "null" || given.Rules == nil && proto.Equal(req, &apiv1.PutPolicyRequest{Reason: req.Reason}) {
		return schema.Invalid("rules", `they are missing or null; to remove them all, send {"rules": []}, or in protobuf give if_version or request_id`)
	}
	return nil
}
