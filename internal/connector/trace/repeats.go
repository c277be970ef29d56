package trace

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/twinsurge/twinsurge/internal/connector/stored"
	"github.com/twinsurge/twinsurge/internal/event"
)

// A file that has changed has another digest, and so another source, under which its old records would count again.
// So a run looks for other files' marks, leaves its own, and then looks for those of the runs that came meanwhile.
// Of two runs at once, at least one finds the other. See journal/repeated-records.md.

// The classes of files. A --source or an identity is the user's own word on which events are the same,
// so two named files are never compared.
const (
	byDigest = "d"
	byName   = "n"
)

const (
	secondsPerIndex = 600 // of event time

	arrivalPeriod     = event.Millis(10_000)
	maxArrivalPeriods = 360
)

// Repeated is the error for a file that shares a record with one that was sent under another source.
type Repeated struct {
	Line int
	// Unlisted says that the other file is too large to tell: it has events of that line's kind and second, in its zone.
	Unlisted bool
	// Source is the other file's, if that is a digest and the line is the other's first record.
	Source string
}

func (r *Repeated) Error() string {
	under := "another source"
	if r.Source != "" {
		under = "the source " + r.Source
	}
	if r.Unlisted {
		return fmt.Sprintf("line %d may have been sent already, and could count twice: a file under %s has events of the same kind, second and zone, "+
			"and was too large to be compared one by one", r.Line, under)
	}
	return fmt.Sprintf("line %d has already been sent, or is being sent, in a file under %s, and would count twice", r.Line, under)
}

// runID names one run of send, by its file's class, a digest of the file's source, and a random part. It is short, as it goes in a stored.Set.
type runID string

const ownerLength, runLength = 8, 12

func newRun(class, source string) runID {
	sum, random := sha256.Sum256([]byte(source)), make([]byte, 3)
	rand.Read(random)
	return runID((class + base64.RawURLEncoding.EncodeToString(sum[:]))[:ownerLength] + base64.RawURLEncoding.EncodeToString(random))
}

func (r runID) class() string { return string(r[:1]) }

// owner is the same for all the runs under one source.
func (r runID) owner() string { return string(r[:ownerLength]) }

// withdrawal says that the run has sent nothing, and never will.
func (r runID) withdrawal() stored.Claim { return marks{owner: string(r)}.on("withdrawn") }

// regions is the cluster, as a run sees it.
type regions interface {
	stored.Cluster
	// now is the cluster's time.
	now(ctx context.Context) (event.Millis, error)
	// meet returns clients that have between them all the marks so far. inCut says that they hear nothing of each other.
	meet(ctx context.Context) (sides []stored.Cluster, inCut bool, err error)
}

// repeats finds whether one run's file shares records with others.
type repeats struct {
	Load
	cluster regions
	file    string // its source
	survey  Survey
	run     runID
	spots   []spot // that are young enough to be sent

	// look sets these.
	began   event.Millis
	earlier []runID // that had arrived by then
}

func (l Load) newRepeats(cluster regions, file string, survey Survey, oldest event.Millis) *repeats {
	class := byName
	if l.namedByDigest(file) {
		class = byDigest
	}
	return &repeats{Load: l, cluster: cluster, file: file, survey: survey, run: newRun(class, file), spots: survey.footprint.since(oldest)}
}

func (l Load) namedByDigest(source string) bool {
	return !l.byFields() && ofWholeFile.MatchString(source)
}

// looksForRepeats is false for a new replay, since no other file has its times.
func (l Load) looksForRepeats() bool { return !l.AllowRepeats && (!l.Replay || l.StartGiven) }

func (r *repeats) marksOf(owner string) marks {
	if r.Replay {
		return marks{owner, fmt.Sprintln(r.Start.UnixMilli(), r.Speed)}
	}
	return marks{owner: owner}
}

// clearance says that these very events have been let through under the file's source, and are marked.
func (r *repeats) clearance() stored.Claim {
	return r.marksOf(r.run.owner()).on("cleared", r.survey.Events, r.survey.footprint.digest)
}

func (r *repeats) set(name ...any) stored.Set {
	return stored.Set{Source: markSource, Name: r.marksOf("set").on(name...).Content}
}

// indexes returns the sets of the runs that have events near some spots, which are earliest first.
func (r *repeats) indexes(spots []spot) (sets []stored.Set) {
	for i, s := range spots {
		if i == 0 || s.unix/secondsPerIndex != spots[i-1].unix/secondsPerIndex {
			sets = append(sets, r.set("index", s.unix/secondsPerIndex))
		}
	}
	return sets
}

// arrivals has the runs that finished their marks in one period of the cluster's time.
func (r *repeats) arrivals(period event.Millis) stored.Set { return r.set("arrivals", int64(period)) }

// digestsBeginningWith has the digests of the files whose first event this is.
func (r *repeats) digestsBeginningWith(e event.Event) stored.Set {
	return r.set(marks{}.onEvent(e).Content)
}

func members(ctx context.Context, c stored.Cluster, sets []stored.Set) (runs []runID, _ error) {
	for _, set := range sets {
		texts, err := set.List(ctx, c)
		if err != nil {
			return nil, err
		}
		for _, text := range texts {
			if len(text) == runLength && !slices.Contains(runs, runID(text)) {
				runs = append(runs, runID(text))
			}
		}
	}
	return runs, nil
}

// recent lists the runs that have arrived since this one began, and some earlier ones.
// A run may be listed a period early (see arrive), and the regions' times may differ.
func (r *repeats) recent(ctx context.Context, c stored.Cluster, now event.Millis) ([]runID, error) {
	if now-r.began > maxArrivalPeriods*arrivalPeriod {
		return nil, errors.New("the cluster's time has leapt while the file was compared with others: run this again")
	}
	var sets []stored.Set
	for period := r.began/arrivalPeriod - 2; period <= now/arrivalPeriod+1; period++ {
		sets = append(sets, r.arrivals(period))
	}
	return members(ctx, c, sets)
}

// look returns a *Repeated if an earlier run has marked one of the file's events. It stores nothing.
func (r *repeats) look(ctx context.Context) (err error) {
	if !r.looksForRepeats() {
		return nil
	}
	if r.began, err = r.cluster.now(ctx); err != nil {
		return err
	}
	if r.earlier, err = r.recent(ctx, r.cluster, r.began); err != nil {
		return err
	}
	sides, _, err := r.cluster.meet(ctx)
	for _, side := range sides {
		if err == nil {
			err = r.lookAt(ctx, side)
		}
	}
	return err
}

// lookAt asks for the marks of whole classes first, so that its cost doesn't grow with the number of files.
func (r *repeats) lookAt(ctx context.Context, c stored.Cluster) error {
	suspect := map[spot]bool{}
	for _, class := range r.rivalClasses() {
		if err := r.marksOf(class).find(ctx, c, r.Load, r.survey, r.spots, func(h hit) bool {
			suspect[r.survey.footprint.spotOf(h.Event)] = true
			return true
		}); err != nil {
			return err
		}
	}
	spots := slices.DeleteFunc(slices.Clone(r.spots), func(s spot) bool { return !suspect[s] })
	runs, err := members(ctx, c, r.indexes(spots))
	if err != nil {
		return err
	}
	return r.compare(ctx, c, runs, spots)
}

func (r *repeats) rivalClasses() []string {
	if r.run.class() == byName {
		return []string{byDigest}
	}
	return []string{byDigest, byName}
}

// compare returns a *Repeated if one of the runs has marked an event that the file has in some spots.
func (r *repeats) compare(ctx context.Context, c stored.Cluster, runs []runID, spots []spot) error {
	withdrawn, err := marked(ctx, c, runs, runID.withdrawal)
	if err != nil {
		return err
	}
	compared := map[string]bool{r.run.owner(): true}
	for _, other := range runs {
		if compared[other.owner()] || slices.Contains(withdrawn, other) || !slices.Contains(r.rivalClasses(), other.class()) {
			continue
		}
		compared[other.owner()] = true
		var first hit
		if err := r.marksOf(other.owner()).find(ctx, c, r.Load, r.survey, spots, func(h hit) bool { first = h; return false }); err != nil {
			return err
		} else if first.Line == 0 {
			continue
		}
		repeated := &Repeated{Line: first.Line, Unlisted: first.unlisted}
		digests, err := r.digestsBeginningWith(first.Event).List(ctx, c)
		if len(digests) > 0 {
			repeated.Source = DigestSource + digests[0]
		}
		return cmp.Or(err, error(repeated))
	}
	return nil
}

// claim lets other files find this one. It returns a *Repeated if a run that has arrived since look shares an event.
func (r *repeats) claim(ctx context.Context) error {
	sides, err := r.announce(ctx)
	if err == nil && r.looksForRepeats() {
		err = r.lookAgain(ctx, sides)
	}
	if err != nil {
		for _, side := range sides {
			_ = stored.Store(ctx, side, r.run.withdrawal()) // without it, a file that overlaps this one is refused needlessly
		}
		return err
	}
	for _, side := range sides {
		err = cmp.Or(err, stored.Store(ctx, side, r.clearance()))
	}
	return err
}

// announce leaves the run's marks in both regions, and returns clients that see all the marks from before then.
func (r *repeats) announce(ctx context.Context) (sides []stored.Cluster, err error) {
	sides = []stored.Cluster{r.cluster}
	listed, err := listWithinAllowance(ctx, r.cluster, r.survey.footprint, r.spots)
	if err != nil {
		return sides, err
	}
	if err := r.leaveMarks(ctx, r.cluster, listed); err != nil {
		return sides, err
	}
	err = r.arrive(ctx, func(arrival []stored.Claim) error {
		if err := stored.Store(ctx, r.cluster, arrival...); err != nil {
			return err
		}
		met, inCut, err := r.cluster.meet(ctx)
		if err != nil {
			return err
		}
		for sides = met; inCut && len(met) > 0; met = met[1:] {
			if err := r.leaveMarks(ctx, met[0], listed); err != nil {
				return err
			} else if err := stored.Store(ctx, met[0], arrival...); err != nil {
				return err
			}
		}
		return nil
	})
	return sides, err
}

func (r *repeats) leaveMarks(ctx context.Context, c stored.Cluster, listed listing) error {
	for _, owner := range []string{r.run.owner(), r.run.class()} {
		if err := r.marksOf(owner).leave(ctx, c, r.spots, listed); err != nil {
			return err
		}
	}
	var claims []stored.Claim
	for _, index := range r.indexes(r.spots) {
		claims = append(claims, index.Member(string(r.run))...)
	}
	if r.run.class() == byDigest {
		claims = append(claims, r.digestsBeginningWith(r.survey.footprint.head[0]).Member(strings.TrimPrefix(r.file, DigestSource))...)
	}
	return stored.Store(ctx, c, claims...)
}

// arrive adds the run to the arrivals, and does so again if storing that took so long that others may not look there.
func (r *repeats) arrive(ctx context.Context, store func([]stored.Claim) error) error {
	now, err := r.cluster.now(ctx)
	for err == nil {
		period := now / arrivalPeriod
		if err := store(r.arrivals(period).Member(string(r.run))); err != nil {
			return err
		}
		if now, err = r.cluster.now(ctx); now/arrivalPeriod <= period+1 {
			break
		}
	}
	return err
}

func (r *repeats) lookAgain(ctx context.Context, sides []stored.Cluster) error {
	now, err := r.cluster.now(ctx)
	if err != nil {
		return err
	}
	for _, side := range sides {
		runs, err := r.recent(ctx, side, now)
		if err != nil {
			return err
		}
		if err := r.compare(ctx, side, slices.DeleteFunc(runs, func(other runID) bool { return slices.Contains(r.earlier, other) }), r.spots); err != nil {
			return err
		}
	}
	return nil
}
