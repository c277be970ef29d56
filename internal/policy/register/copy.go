package register

import (
	"math"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// UpdateFor brings a Copy up to r, which is the log's at those closed times. It
// returns nil if none was asked for, or if the Copy is from later.
func (r *Register) UpdateFor(have *pb.Have, closed, twinClosed event.Millis) *pb.Update {
	if have == nil || have.Closed >= int64(closed) {
		return nil
	}
	u := &pb.Update{Digest: r.Digest(), Closed: int64(closed), TwinClosed: int64(twinClosed)}
	var known bool
	if u.Records, known = r.Between(have.Digest, u.Digest); !known {
		u.Records, u.Whole = r.Records(), true
	}
	return u
}

// Copy follows the log's Register from outside. It takes the log's word, and
// doesn't merge: a cap that an override has lost could never be lifted.
type Copy struct {
	*Register
	Closed     event.Millis // as of when
	twinClosed event.Millis
}

// Have is what to ask for an Update with.
func (c *Copy) Have() *pb.Have { return &pb.Have{Digest: c.Digest(), Closed: int64(c.Closed)} }

// Update reports false for one that is nil, is late, or was made for what the Copy has since replaced.
func (c *Copy) Update(u *pb.Update) bool {
	if u.GetClosed() <= int64(c.Closed) {
		return false
	}
	next := c.Register
	if u.Digest != next.Digest() {
		if u.Whole {
			next = nil
		}
		if next = next.Apply(u.Records); next.Digest() != u.Digest {
			return false
		}
	}
	c.Register, c.Closed = next, event.Millis(u.Closed)
	c.twinClosed = event.Millis(u.TwinClosed)
	return true
}

// Book indexes the Copy's policy, and its caps that are in force.
func (c *Copy) Book(cluster *rule.Cluster) (*rule.Book, error) {
	return c.bookBy(c.Closed, cluster, compileOrFail)
}

// NoSuchPolicy refuses a version that neither the Copy nor its region's Archive has. A version says when and where it was put: see putPolicy.
func (c *Copy) NoSuchPolicy(version uint64, here event.Region) error {
	put := event.Millis(version / 2)
	if event.Region(version%2) != here && c.twinClosed < put && put <= c.Closed+timing.Ahead {
		return refusal.New(refusal.Unavailable, "version: policy %d has yet to come from %s; ask there, or try again", version, here.Twin())
	}
	return refusal.New(refusal.Invalid, "version: %s keeps no policy %d; an earlier one is sure to be kept only while a price in the history names it", here, version)
}

// Reader is a Copy that keeps a rule.Source up to date. A cap runs out by the
// log's time, so a node's wrong clock can't end it early.
type Reader struct {
	cluster func(*Register) *rule.Cluster
	source  *rule.Source
	copy    Copy

	book    *rule.Book
	targets targets       // of book
	signals event.Signals // that targets were compiled for
	digest  uint64        // of the Register that book was made from
	expires event.Millis  // when the first of its caps runs out
}

// NewReader returns a Reader that has yet to be updated. It calls cluster for the settings under each new Register.
func NewReader(cluster func(*Register) *rule.Cluster, source *rule.Source) *Reader {
	return &Reader{cluster: cluster, source: source}
}

// Have is what to ask for an Update with.
func (r *Reader) Have() *pb.Have { return r.copy.Have() }

// Update fails if the register holds what this node can't price by. The Source then has no Book.
func (r *Reader) Update(u *pb.Update) (err error) {
	if !r.copy.Update(u) {
		return nil
	}
	if at := r.copy.Closed; r.digest != u.Digest || at >= r.expires {
		r.book, err = r.index(at)
		r.digest, r.expires = u.Digest, math.MaxInt64
		for _, c := range r.copy.Caps(at) {
			if c.UntilMs != 0 {
				r.expires = min(r.expires, event.Millis(c.UntilMs))
			}
		}
	}
	heard := rule.Heard{Closed: r.copy.Closed, Digest: u.Digest, Overridden: event.Millis(u.OverriddenMs)}
	if u.Dormant { // so that only the digest can show that no cap is missing
		heard.Closed = 1
	}
	r.source.Set(r.book, event.Millis(min(u.Closed, u.TwinClosed)), heard)
	return err
}

// index compiles only the targets that are new, so that a cap never waits for that.
func (r *Reader) index(at event.Millis) (*rule.Book, error) {
	cluster := r.cluster(r.copy.Register)
	known := r.targets
	if !slices.Equal(r.signals, cluster.Signals) { // a compiled target has its signals' numbers
		known = nil
	}
	r.signals = cluster.Signals
	r.targets = targets{}
	return r.copy.bookBy(at, cluster, func(text string, freeDrivers bool, signals ...event.SignalSpec) (f *rule.Formula, err error) {
		if f = known[text]; f == nil {
			f, err = compileOrFail(text, freeDrivers, signals...)
		}
		r.targets[text] = f
		return f, err
	})
}
