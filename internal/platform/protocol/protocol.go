// Package protocol keeps apart the nodes and witnesses of releases that can't work together.
//
// The path of every call to a peer port begins with the caller's version, so a program of any
// other version has no handler for the call, however old that program is. To each side the other
// then looks cut off. docs/formats/README.md has the headers.
package protocol

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// header has the sender's version and name, in a call and in its answer.
	header = "Twinsurge-Protocol"
	// earlierHeader is the only one from which a node of version 3 takes words for its status. The last field is a node's name.
	earlierHeader = "Twinsurge-Cluster"

	maxRefusals = 64
)

// MismatchError is the refusal of a peer of another version.
type MismatchError struct {
	Peer, Self string
	Theirs     format.Version // zero for 3 or earlier, which send none
	Ours       format.Version
}

func (e MismatchError) Error() string {
	theirs := "3 or earlier"
	if e.Theirs != 0 {
		theirs = fmt.Sprint(e.Theirs)
	}
	return fmt.Sprintf("%s runs cluster version %s, but %s runs version %d", e.Peer, theirs, e.Self, e.Ours)
}

// Gate lets through only the calls and answers of one version, and remembers whom it has refused.
type Gate struct {
	self    string
	version format.Version
	prefix  string
	log     *slog.Logger

	ours, forEarlier string // the values of header and earlierHeader

	mu         sync.Mutex
	refused    map[MismatchError]time.Time
	anyRefused atomic.Bool // spares other calls the lock
}

// NewGate takes the name by which peers are to speak of this process.
func NewGate(self string, version format.Version, log *slog.Logger) *Gate {
	return &Gate{
		self:       self,
		version:    version,
		prefix:     fmt.Sprint("/version-", version),
		log:        log,
		ours:       fmt.Sprint(version, " ", self),
		forEarlier: fmt.Sprintf("%x 0 0 0 %s(upgraded-to-cluster-version-%[1]d)", version, strings.ReplaceAll(self, " ", "-")),
		refused:    map[MismatchError]time.Time{},
	}
}

// Mark puts the version on a call.
func (g *Gate) Mark(r *http.Request) {
	r.URL.Path = g.prefix + r.URL.Path
	r.Header.Set(header, g.ours)
	r.Header.Set(earlierHeader, g.forEarlier)
}

// Check returns a MismatchError for an answer from a peer of another version.
func (g *Gate) Check(answer *http.Response) error {
	name, version := sender(answer.Header)
	if version == g.version {
		if g.anyRefused.Load() {
			g.pardon(name, nameless(answer))
		}
		return nil
	}
	// An earlier program has no such path, or takes the caller for a stranger. Other errors may come from a proxy, or from net/http.
	if answer.StatusCode != http.StatusNotFound && answer.StatusCode != http.StatusConflict {
		return nil
	}
	return g.refuse(cmp.Or(name, nameless(answer)), version)
}

func nameless(answer *http.Response) string { return "the peer at " + answer.Request.URL.Host }

// pardon forgets the refusals of a peer that now has this version.
func (g *Gate) pardon(names ...string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.refused, func(e MismatchError, _ time.Time) bool { return slices.Contains(names, e.Peer) })
	g.forget()
}

func sender(h http.Header) (name string, _ format.Version) {
	digits, name, _ := strings.Cut(h.Get(header), " ")
	if version, err := strconv.ParseUint(digits, 10, 32); err == nil {
		return name, format.Version(version)
	}
	badge := h.Get(earlierHeader)
	return badge[strings.LastIndex(badge, " ")+1:], 0
}

func (g *Gate) refuse(peer string, theirs format.Version) error {
	err := MismatchError{Peer: fmt.Sprintf("%.128s", peer), Self: g.self, Theirs: theirs, Ours: g.version}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.forget()
	_, known := g.refused[err]
	if !known && len(g.refused) == maxRefusals {
		return err
	}
	if !known {
		g.log.Warn("refusing another version: " + err.Error())
	}
	g.refused[err] = time.Now()
	g.anyRefused.Store(true)
	return err
}

func (g *Gate) forget() {
	maps.DeleteFunc(g.refused, func(_ MismatchError, at time.Time) bool { return time.Since(at) > timing.Gone })
	g.anyRefused.Store(len(g.refused) > 0)
}

// Refusals describes the peers that were lately refused, but for those that are known to have this version now.
func (g *Gate) Refusals(upgraded ...string) []string {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.forget()
	var words []string
	for e := range g.refused {
		if e.Theirs > g.version || !slices.Contains(upgraded, e.Peer) {
			words = append(words, e.Error())
		}
	}
	slices.Sort(words)
	return words
}

// Transport returns one that calls Mark and Check.
func (g *Gate) Transport(next http.RoundTripper) http.RoundTripper { return &transport{g, next} }

type transport struct {
	gate *Gate
	next http.RoundTripper
}

func (t *transport) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	t.gate.Mark(r)
	answer, err := t.next.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	if err := t.gate.Check(answer); err != nil {
		answer.Body.Close()
		return nil, err
	}
	return answer, nil
}

// Handler gives next the calls of this version, without the version in their paths.
func (g *Gate) Handler(next http.Handler) http.Handler {
	next = http.StripPrefix(g.prefix, next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(header, g.ours)
		if strings.HasPrefix(r.URL.Path, g.prefix+"/") {
			if g.anyRefused.Load() {
				name, _ := sender(r.Header)
				g.pardon(name)
			}
			next.ServeHTTP(w, r)
			return
		}
		switch name, version := sender(r.Header); {
		case version != 0:
			http.Error(w, g.refuse(name, version).Error(), http.StatusConflict)
		case name != "" || strings.Contains(r.URL.Path, "/twinsurge."):
			g.refuse(cmp.Or(name, "a node"), 0)
			// Version 3 counts any answer as a vote that its own directory is the wrong one, and might not start again.
			panic(http.ErrAbortHandler)
		default:
			http.NotFound(w, r)
		}
	})
}
