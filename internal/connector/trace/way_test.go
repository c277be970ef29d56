package trace

import (
	"context"
	"sync"
	"testing"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
)

// forgetful is a cluster of one source, whose reservations last until the run after the next.
type forgetful struct {
	run   int
	until map[uint64]int
}

func (*forgetful) Shards() int { return 1 }

func (f *forgetful) WhichReserved(_ context.Context, _ string, pages ...uint64) (reserved []bool, _ error) {
	for _, page := range pages {
		reserved = append(reserved, f.run < f.until[page])
	}
	return reserved, nil
}

func (f *forgetful) ReservePages(_ context.Context, _ string, pages ...uint64) error {
	for _, page := range pages {
		f.until[page] = f.run + 2
	}
	return nil
}

func wayOf(settings string) way {
	m := must(mapping.Parse([]byte("{time: {from: at, format: unix_s}, cell: cell, kind: {always: RIDE_REQUEST}, actor: {from: id}, " + settings + "}")))
	return way{Load: Load{Mapping: m}, file: "rides"}
}

func TestEveryRunRenewsAFilesAgreement(t *testing.T) {
	w, cluster := wayOf("events: {a: {}, b: {kind: {always: DRIVER_AVAILABLE}}}"), &forgetful{until: map[uint64]int{}}
	w.survey.Events = 1
	must(0, w.propose(t.Context(), func() error { return nil }, cluster))
	for cluster.run = range 4 {
		if !must(w.renew(t.Context(), cluster)) {
			t.Fatalf("run %d would need the other region", cluster.run)
		}
	}
}

func TestEveryRunRenewsTheClaimOfAFilesReading(t *testing.T) {
	w, cluster := wayOf("identity: {name: rides, id: id}"), &forgetful{until: map[uint64]int{}}
	for cluster.run = range 4 {
		must(0, stored.Store(t.Context(), cluster, must(w.claims(t.Context(), cluster, cluster.run > 0))...))
		if !must(mendedClaim(w.file).Made(t.Context(), cluster)) {
			t.Fatalf("after run %d the file would be taken for version 4's", cluster.run)
		}
	}
}

// overtaken has a rival's whole proposal come just before the first reservation.
type overtaken struct {
	*forgetful
	rival func()
}

func (o overtaken) ReservePages(ctx context.Context, source string, pages ...uint64) error {
	o.rival()
	return o.forgetful.ReservePages(ctx, source, pages...)
}

func TestARunThatIsOvertakenIsRefusedAndTheOtherCanBeRepeated(t *testing.T) {
	const b, c = "b: {kind: {always: DRIVER_AVAILABLE}}", "c: {kind: {always: TRIP_COMPLETED}}"
	ways := []string{"", "events: {a: {}, " + b + "}", "events: {a: {}, " + b + ", " + c + "}", "identity: {name: one, id: id}", "identity: {name: two, id: id}"}
	propose := func(settings string, cluster stored.Cluster) error {
		return wayOf(settings).propose(t.Context(), func() error { return nil }, cluster)
	}
	for _, winner := range ways {
		for _, other := range ways {
			cluster := &forgetful{until: map[uint64]int{}}
			err := propose(other, overtaken{cluster, sync.OnceFunc(func() { must(0, propose(winner, cluster)) })})
			if (err == nil) != (other == winner) {
				t.Errorf("{%s} is overtaken by {%s}, and ends with %v", other, winner, err)
			}
			if _, err := wayOf(winner).claims(t.Context(), cluster, true); err != nil {
				t.Errorf("{%s} has overtaken {%s}, and can't be repeated: %v", winner, other, err)
			}
		}
	}
}
