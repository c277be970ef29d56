package transport

import (
	"net/http"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// oldestSender is the earliest version of the Go library that may write. The connectors of earlier
// versions name records differently, so they would count again what later ones have stored.
// See journal/old-programs.md.
const oldestSender format.Version = 5

// LibraryVersion returns the version of the Go library that a call would be from. Libraries state
// it from version 6 on, and name the cluster from version 5 on.
func LibraryVersion(h http.Header) format.Version {
	if stated, err := strconv.ParseUint(h.Get(apiv1.ClientVersionHeader), 10, 16); err == nil {
		return format.Version(stated)
	} else if h.Get(apiv1.ClusterHeader) != "" {
		return 5
	}
	return 4
}

// oldSender is Forbidden because every old connector exits at that reason.
// At Invalid, a Kafka source would turn its records into dead letters.
func (p *Port) oldSender() *refusal.Error {
	return refusal.New(refusal.Forbidden, "this call looks like one from twinsurge, or its Go library, before version %d, which can count "+
		"records twice: upgrade the program. If the program is your own Connect client, add the header '%s: %s'",
		oldestSender, apiv1.ClusterHeader, p.Cluster)
}

// refuseOldUpgrades keeps old libraries off express connections. Those libraries then call over
// HTTP, where refuseOldWrite can tell their writes from their reads.
func (p *Port) refuseOldUpgrades(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Upgrade") != "" && LibraryVersion(r.Header) < oldestSender {
			WriteRefusal(w, p.oldSender())
			return
		}
		next.ServeHTTP(w, r)
	})
}

// refuseOldWrite is for a unary call that passes isLibraryWrite. Every Go library has used the
// Connect protocol, so REST, gRPC and plain posts of protobuf are never refused.
// A proxy may rewrite either of Connect's two headers, so one is enough.
func (p *Port) refuseOldWrite(h http.Header) error {
	overConnect := h.Get("Content-Type") == "application/proto" &&
		(h.Get("Connect-Protocol-Version") != "" || strings.HasPrefix(h.Get("User-Agent"), "connect-go/"))
	if overConnect && LibraryVersion(h) < oldestSender {
		return p.oldSender()
	}
	return nil
}

// isLibraryWrite reports whether a request, given with its protobuf, is one by which the Go library
// writes: a Send of packed events or of reservations, or a ListBatches. Refusing the list stops a
// Kafka source before it has recorded anything in Kafka.
func isLibraryWrite(request any, body []byte) bool {
	const packedField, reservedField = 4, 5
	switch request.(type) {
	case *apiv1.ListBatchesRequest:
		return true
	case *apiv1.SendRequest: // whose decoder packs all events, so only the body shows how they came
		_, _, tagSize := protowire.ConsumeTag(body)
		batch, _ := protowire.ConsumeBytes(body[max(tagSize, 0):])
		for range 3 { // at most the source and the first seq come before
			field, _, size := protowire.ConsumeField(batch)
			if size < 0 || field == packedField || field == reservedField {
				return size >= 0
			}
			batch = batch[size:]
		}
	}
	return false
}
