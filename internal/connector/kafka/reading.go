package kafka

import (
	"context"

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
		}
	}
	return mendedReading, nil
}

func (s *session) useReading(reading int) {
	s.reading, s.decoder = reading, new(*s.Source.decoder)
	if reading != mendedReading {
		s.decoder.Mapping = s.decoder.AsVersion4()
	}
}
