package trace

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/twinsurge/twinsurge/internal/connector/stored"
	"github.com/twinsurge/twinsurge/internal/event"
)

const (
	// markSource has all marks, so they reach the other region in order. A token that admits files' own sources admits it.
	markSource = DigestSource + "records"

	marksPerStore    = 1024
	storesAtOnce     = 16
	eventsPerInquiry = 1024
)

// marks are the claims that say what one owner has sent: a file, or all the files of a class.
//
// Every event leaves a mark on its minute and zone, and one on its second. It then leaves one on itself, or
// else one that says its second is unlisted. So no shared event is missed, and most files are told apart by the first.
// The marks' texts may never change, since senders of different releases must find each other's.
type marks struct {
	owner string
	era   string // tells replays with different times apart
}

func (m marks) on(what ...any) stored.Claim {
	return stored.Claim{Source: markSource, Content: m.owner + " " + m.era + fmt.Sprintln(what...)}
}

func (m marks) onMinute(s spot) stored.Claim {
	return m.on("minute", s.unix/60, uint8(s.kind), uint64(s.zone))
}

func (m marks) onSecond(s spot) stored.Claim { return m.on("second", s.unix, uint8(s.kind)) }

func (m marks) onUnlisted(s spot) stored.Claim { return m.on("unlisted", s.unix, uint8(s.kind)) }

func (m marks) onEvent(e event.Event) stored.Claim {
	return m.on("event", int64(e.Time), uint8(e.Kind), uint64(e.Cell), e.Actor, e.FareCents)
}

// leave marks the events of some spots.
func (m marks) leave(ctx context.Context, c stored.Cluster, spots []spot, l listing) error {
	claims := distinctClaims(spots, m.onMinute)
	claims = append(claims, distinctClaims(spots, m.onSecond)...)
	for s := range l.unlisted {
		claims = append(claims, m.onUnlisted(spot{second: s}))
	}
	for _, e := range l.events {
		claims = append(claims, m.onEvent(e))
	}
	storing, ctx := errgroup.WithContext(ctx)
	storing.SetLimit(storesAtOnce)
	for some := range slices.Chunk(claims, marksPerStore) {
		storing.Go(func() error { return stored.Store(ctx, c, some...) })
	}
	return storing.Wait()
}

func distinctClaims[T any](items []T, claimOn func(T) stored.Claim) []stored.Claim {
	claims := map[string]stored.Claim{}
	for _, item := range items {
		claim := claimOn(item)
		claims[claim.Content] = claim
	}
	return slices.Collect(maps.Values(claims))
}

// marked returns the items whose claims are made, in their order.
func marked[T any](ctx context.Context, c stored.Reservations, items []T, claimOn func(T) stored.Claim) ([]T, error) {
	claims := distinctClaims(items, claimOn)
	made, err := stored.WhichMade(ctx, c, claims...)
	isMade := map[string]bool{}
	for i, claim := range claims {
		isMade[claim.Content] = made[i]
	}
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !isMade[claimOn(item).Content] }), err
}

// hit is a record of the file that an owner has sent, or may have sent if its second is unlisted.
type hit struct {
	Record
	unlisted bool
}

// find yields the first hit in each of some spots of the file, in the file's order, until yield returns false.
func (m marks) find(ctx context.Context, c stored.Reservations, l Load, survey Survey, spots []spot, yield func(hit) bool) error {
	spots, err := marked(ctx, c, spots, m.onMinute)
	if err == nil {
		spots, err = marked(ctx, c, spots, m.onSecond)
	}
	if err != nil || len(spots) == 0 {
		return err
	}
	unlistedSpots, err := marked(ctx, c, spots, m.onUnlisted)
	if err != nil {
		return err
	}
	open, unlisted := setOf(spots), setOf(unlistedSpots)
	report := func(r Record) {
		if s := survey.footprint.spotOf(r.Event); open[s] {
			if delete(open, s); !yield(hit{r, unlisted[s]}) {
				clear(open)
			}
		}
	}
	var inquiry []Record
	inquire := func() error {
		found, err := marked(ctx, c, inquiry, func(r Record) stored.Claim { return m.onEvent(r.Event) })
		for _, r := range found {
			report(r)
		}
		inquiry = inquiry[:0]
		return err
	}
	for e, err := range l.inFile(survey) {
		switch s := survey.footprint.spotOf(e.Event); {
		case err != nil, e.Doubted, !open[s]:
		case unlisted[s]:
			err = inquire()
			report(e.Record)
		default:
			if inquiry = append(inquiry, e.Record); len(inquiry) == eventsPerInquiry {
				err = inquire()
			}
		}
		if err != nil || len(open) == 0 {
			return err
		}
	}
	return inquire()
}

func setOf[T comparable](items []T) map[T]bool {
	set := map[T]bool{}
	for _, item := range items {
		set[item] = true
	}
	return set
}
