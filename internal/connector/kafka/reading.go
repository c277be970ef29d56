package kafka

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/twinsurge/twinsurge/internal/connector/stored"
	"github.com/twinsurge/twinsurge/internal/event"
)

// mendedReading marks a stored scheme whose topic version 4 has not read.
const mendedReading = 5

// awaitUpgrade waits until neither region runs a version whose connectors name records differently.
func (s *Source) awaitUpgrade(ctx context.Context) error {
	defer s.reportWait(time.Now(), 0)()
	for {
		err := stored.CheckUpgraded(ctx, s.Cluster, registrySource, s.WithoutTwin)
		if err != stored.ErrAwaitsUpgrade {
			return explainForbidden(err)
		}
		s.Logger.Warn("waiting for the upgrade of both regions", "why", err)
		if err := pause(ctx, startRetryEvery); err != nil {
			return err
		}
	}
}

// firstReading returns how a topic without a stored scheme is to be read. A mirror follows its original.
func (s *session) firstReading(ctx context.Context) (int, error) {
	progress, err := s.progress(ctx)
	for _, r := range progress {
		if r.stamp.Cluster != "" {
			return r.stamp.Reading, err
		}
	}
	if err != nil || s.names.anyShort() {
		return 0, err
	}
	return s.readingOfIdentity(ctx)
}

func (s *session) readingOfIdentity(ctx context.Context) (int, error) {
	if s.decoder.Identity != nil {
		if kept, err := stored.KeepsVersion4(ctx, s.Cluster, s.decoder.Mapping, s.Prefix); kept || err != nil {
			return 0, err
		}
	}
	return mendedReading, nil
}

// dropUnusedReading is for a topic at which the nodes refused a source of version 4. That source may
// have stored its scheme in Kafka first, which reads as version 4's reading. The topic gets the mended
// one if its offsets show it, or if the cluster knows the identity from later connectors alone.
func (s *session) dropUnusedReading(ctx context.Context) error {
	first, _, err := s.loadSchemes(ctx)
	was := first.ByPrefix[s.Prefix]
	if err != nil || was.By == "" || was.Reading == mendedReading {
		return err
	}
	if reading, err := s.provenReading(ctx, was.scheme); reading != mendedReading || err != nil {
		return err
	}
	return s.updateSchemes(ctx, func() (map[int32]*storedSchemes, error) {
		first, all, err := s.loadSchemes(ctx)
		if now := first.ByPrefix[s.Prefix]; now.By == was.By {
			now.Reading = mendedReading
			first.ByPrefix[s.Prefix] = now
		}
		return all, err
	})
}

// provenReading returns version 4's reading in any doubt.
func (s *session) provenReading(ctx context.Context, of scheme) (int, error) {
	progress, err := s.progress(ctx)
	for _, r := range progress {
		if r.stamp.Scheme != "" && parseScheme(r.stamp.Scheme).By == of.By {
			return r.stamp.Reading, err
		}
	}
	if err != nil || s.decoder.Identity == nil || s.scheme.By != of.By {
		return 0, err
	}
	if registered, err := s.sharedClaim().Made(ctx, s.Cluster); !registered {
		return 0, explainForbidden(err)
	}
	return s.readingOfIdentity(ctx)
}

func (s *session) useReading(reading int) {
	s.reading, s.decoder = reading, s.Source.decoder
	if reading != mendedReading {
		s.decoder = s.decoder4
	}
}

// adviseOnReading asks for the step that ends version 4's names, which a source can't take by itself:
// one of version 5 may be reading the topic too, and would go on under the old names.
func (s *session) adviseOnReading() {
	if s.reading != mendedReading && s.decoder.Identity != nil {
		s.Logger.Warn("the topic's records keep the names that version 4 gave them, which a later release may not support; "+
			"to end that, give the mapping a new identity.name, as 'Changing identities' in docs/guides/kafka.md describes", "topic", s.Topic)
	}
}

// sentAheadBy is more than the time of a stored event is ahead of a connector's clock.
const sentAheadBy = 10 * time.Minute

// isRespelt reports whether a record makes an event, which the other reading names otherwise.
func (d *decoded) isRespelt(i int) bool {
	return d.others[i].source != "" && slices.ContainsFunc(d.shapes, func(c column) bool { return c.errs[i] == nil })
}

// mayBeStored reports whether a record's page can have been begun by a time. A counter's page may have earlier events.
func (d *decoded) mayBeStored(i int, by time.Time) bool {
	return d.seqs[i] > 0 || slices.ContainsFunc(d.shapes, func(c column) bool { return c.errs[i] == nil && int64(c.events[i].Time) < by.UnixMilli() })
}

// keepNames gives the other reading to the records whose pages have been begun under that, as from a file.
func (s *session) keepNames(ctx context.Context, d *decoded) error {
	kept, anyRespelt := s.reading != mendedReading, false
	doubted, respelt := map[int]stored.Page{}, map[stored.Respelt]bool{}
	for i, other := range d.others {
		if !d.isRespelt(i) {
			continue
		}
		anyRespelt = true
		if other.shared && !kept || !d.mayBeStored(i, s.began.Add(sentAheadBy)) {
			continue
		}
		r := stored.Respelt{Former: stored.PageOf(other.source, d.seqs[i]), Mended: stored.PageOf(d.sources[i], d.seqs[i])}
		if kept {
			r.Former, r.Mended = r.Mended, r.Former
		}
		doubted[i], respelt[r] = r.Former, true
	}
	if anyRespelt && !kept {
		if err := s.checkNoneKeepsVersion4(ctx); err != nil {
			return err
		}
	}
	former, err := stored.FormerPages(ctx, s.Cluster, s.decoder.Shapes, respelt, kept)
	maps.DeleteFunc(doubted, func(_ int, page stored.Page) bool { return former[page] == kept })
	if err == nil && len(doubted) > 0 {
		s.readOtherwise(d, slices.Sorted(maps.Keys(doubted)))
	}
	return err
}

// checkNoneKeepsVersion4 fails if another topic has that reading under the same identity, since either might be the first to send a record.
func (s *session) checkNoneKeepsVersion4(ctx context.Context) (err error) {
	var rival bool
	if s.unannounced { // and the nodes take no more announcements
		rival, err = stored.Version4Claim(s.decoder.Identity).Made(ctx, s.Cluster)
	} else {
		rival, err = stored.KeepsVersion4(ctx, s.Cluster, s.decoder.Mapping, s.Prefix)
		s.unannounced = !rival && err == nil
	}
	if !rival || err != nil {
		return err
	}
	return fmt.Errorf("%w: under the identity %q another topic keeps version 4's reading, which spells these records' names otherwise, so copies would count twice. "+
		"Give both topics a new identity.name; see 'Changing identities' in docs/guides/kafka.md", errOtherScheme, s.decoder.Identity.Name)
}

// readOtherwise decodes some of the records again, by the mapping of the other reading.
func (s *session) readOtherwise(d *decoded, places []int) {
	other := *s.decoder
	if other.Mapping = s.decoder4.Mapping; s.reading != mendedReading {
		other.Mapping = s.Source.decoder.Mapping
	}
	var records []*kgo.Record
	for _, i := range places {
		records = append(records, d.records[i])
	}
	again := other.decode(records, s.Cluster.Grid(), true)
	for j, i := range places {
		d.sources[i] = again.sources[j]
		for n, c := range again.shapes {
			d.shapes[n].events[i], d.shapes[n].errs[i] = c.events[j], c.errs[j]
		}
	}
}

// otherContent returns the event that the other reading makes of a run's one record. A copy may be stored so, under the same name.
func (s *session) otherContent(r run) (_ event.Event, differs bool) {
	other := *s.decoder
	other.Mapping = other.WithOtherContents()
	for _, d := range []*decoder{&other, s.decoder} { // keepNames may have given the run either
		for n, c := range d.decode(r.records, s.Cluster.Grid(), true).shapes {
			if strings.HasSuffix(r.source, d.Shapes[n].Suffix()) && c.errs[0] == nil && c.events[0] != r.events[0] {
				return c.events[0], true
			}
		}
	}
	return event.Event{}, false
}
