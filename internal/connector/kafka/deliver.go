package kafka

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
	"github.com/twinsurge/twinsurge/internal/event"
)

// maxChecksAtOnce bounds the runs under short names whose duplicates are being checked.
const maxChecksAtOnce = 4096

// store returns nil once the cluster has stored or refused each event, with the dead letters of those that it has refused.
func (s *session) store(ctx context.Context, runs []run) (dead []letter, _ error) {
	for len(runs) > 0 {
		if slices.ContainsFunc(runs, func(r run) bool { return r.second }) {
			if err := s.announceSecondNames(ctx); err != nil {
				return nil, err
			}
		}
		answers, err := s.send(ctx, runs)
		if err != nil {
			return nil, err
		}
		var troubled []int // the runs that need more than counting
		checks, ctx := errgroup.WithContext(ctx)
		checks.SetLimit(maxChecksAtOnce)
		var total client.Ack
		for i, a := range answers {
			total.Accepted += a.ack.Accepted
			if a.err == nil && (!runs[i].short || a.ack.Duplicates == 0) {
				total.Duplicates += a.ack.Duplicates
				continue
			}
			troubled = append(troubled, i)
		}
		again := make([][]run, len(troubled))
		refused := make([][]letter, len(troubled))
		for n, i := range troubled {
			checks.Go(func() (err error) {
				again[n], refused[n], err = s.heed(ctx, runs[i], answers[i])
				return err
			})
		}
		s.meters.count(accepted, total.Accepted)
		s.meters.count(duplicate, total.Duplicates)
		if err := checks.Wait(); err != nil {
			return nil, err
		}
		runs = slices.Concat(again...)
		dead = append(dead, slices.Concat(refused...)...)
	}
	return dead, nil
}

// answer is the cluster's to one run.
type answer struct {
	ack client.Ack
	err error
}

func (s *session) send(ctx context.Context, runs []run) ([]answer, error) {
	answers := make([]answer, len(runs))
	var unanswered atomic.Int64
	unanswered.Store(int64(len(runs)))
	done := make(chan struct{})
	batches := make([]client.Batch, len(runs))
	for i := range runs {
		r := &runs[i]
		batches[i] = client.Batch{Source: r.source, FirstSeq: r.firstSeq, Events: r.events, NeverReused: s.decoder.Identity.Vouches()}
	}
	if err := s.Cluster.SendManyAsync(ctx, batches, func(i int, ack client.Ack, err error) {
		if answers[i] = (answer{ack, err}); unanswered.Add(-1) == 0 {
			close(done)
		}
	}); err != nil {
		return nil, err
	}
	select {
	case <-done:
		return answers, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// heed returns what is to be sent in another way, and the dead letters of the events that the cluster has refused.
func (s *session) heed(ctx context.Context, r run, a answer) (again []run, dead []letter, _ error) {
	if client.ReasonOf(a.err) == client.IdentityReused {
		return s.afterReuse(r)
	}
	if refused, ok := errors.AsType[*client.Refused](a.err); ok {
		for _, e := range refused.Events {
			_, problem, _ := strings.Cut(e.Message, ".") // its place in the run says nothing to a reader
			dead = append(dead, letter{r.records[e.BadEvent.Index], e.Reason, problem})
		}
	} else if stored.NameRefused(r.source, a.err) && s.decoder.Identity != nil {
		for _, record := range r.records {
			dead = append(dead, letter{record, client.Invalid, a.err.Error()})
		}
	} else if a.err != nil {
		return nil, nil, a.err
	}
	if !r.short || a.ack.Duplicates == 0 {
		s.meters.count(duplicate, a.ack.Duplicates)
		return nil, dead, nil
	}
	again, dropped, err := s.checkDuplicates(ctx, r, dead)
	s.meters.count(duplicate, max(0, a.ack.Duplicates-len(dropped)))
	if err == nil && len(again) > 0 {
		err = pause(ctx, startRetryEvery)
	}
	return again, append(dead, dropped...), err
}

// afterReuse deals with a run in which some identity belongs to another event.
// The cluster may have stored the rest, so each record is sent alone to learn which.
func (s *session) afterReuse(r run) (again []run, dead []letter, _ error) {
	if len(r.records) > 1 {
		return r.singles(), nil, nil
	}
	other, differs := s.withFareOf4(r)
	if !differs && s.decoder.Identity != nil {
		other, differs = s.otherContent(r)
	}
	switch {
	case r.short:
		return nil, []letter{{r.records[0], client.IdentityReused, shortNameShared}}, nil
	case differs && r.firstTried == nil:
		r.events, r.firstTried = []event.Event{other}, r.events
		return []run{r}, nil, nil
	case s.decoder.Identity != nil:
		return nil, []letter{{r.records[0], client.IdentityReused, fieldsReused}}, nil
	}
	return s.afterReusedOffset(r)
}
