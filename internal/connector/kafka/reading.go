package kafka

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/twinsurge/twinsurge/internal/connector/stored"
)

// mendedReading marks a stored scheme whose topic version 4 has not read.
const mendedReading = 5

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
		if kept, err := stored.Version4Claim(s.decoder.Identity).Made(ctx, s.Cluster); kept || err != nil {
			return 0, err
		} else if kept, err := s.announcedByVersion4(ctx); kept || err != nil {
			return 0, err
		}
	}
	return mendedReading, nil
}

func (s *session) useReading(reading int) {
	s.reading, s.decoder = reading, s.Source.decoder
	if reading != mendedReading {
		s.decoder = s.decoder4
	}
}

// sentAheadBy is more than the time of a stored event is ahead of a connector's clock.
const sentAheadBy = 10 * time.Minute

// formerPages returns where version 4 would have put the records that now have other names, and whether it can have done so by a time.
func (d *decoded) formerPages(by time.Time) map[stored.Page]bool {
	pages := map[stored.Page]bool{}
	for i, source := range d.former {
		for _, c := range d.shapes {
			if page := stored.PageOf(source, d.seqs[i]); source != "" && c.errs[i] == nil {
				pages[page] = pages[page] || d.seqs[i] > 0 || int64(c.events[i].Time) < by.UnixMilli() // a counter's page may have earlier events
			}
		}
	}
	return pages
}

// keepNames gives version 4's reading to the records whose pages that version has begun, as from a file.
// It fails if another topic is read in that way under the same identity, since either might be the first to send a record.
func (s *session) keepNames(ctx context.Context, d *decoded) error {
	pages := d.formerPages(s.began.Add(sentAheadBy))
	if len(pages) == 0 {
		return nil
	}
	if rival, err := stored.Version4Claim(s.decoder.Identity).Made(ctx, s.Cluster); err != nil {
		return err
	} else if rival {
		return fmt.Errorf("%w: under the identity %q another topic keeps version 4's reading, which spells these records' names otherwise, so copies would count twice. "+
			"Give both topics a new identity.name; see 'Changing identities' in docs/guides/kafka.md", errOtherScheme, s.decoder.Identity.Name)
	}
	maps.DeleteFunc(pages, func(_ stored.Page, possible bool) bool { return !possible })
	begun, err := stored.Begun(ctx, s.Cluster, s.decoder.Shapes, pages)
	if err != nil || len(begun) == 0 {
		return err
	}
	var places []int
	var records []*kgo.Record
	for i, source := range d.former {
		if begun[stored.PageOf(source, d.seqs[i])] {
			places, records = append(places, i), append(records, d.records[i])
		}
	}
	former := *s.decoder
	former.Mapping = s.decoder4.Mapping
	old := former.decode(records, s.Cluster.Grid(), true)
	for j, i := range places {
		d.sources[i] = old.sources[j]
		for n, c := range old.shapes {
			d.shapes[n].events[i], d.shapes[n].errs[i] = c.events[j], c.errs[j]
		}
	}
	return nil
}
