package apiv1

// AsPublished gives a multiplier from a read the label that a stream would have given it, and returns it.
func (m *Multiplier) AsPublished() *Multiplier {
	if m.PublishedLabel != nil {
		m.Label, m.PublishedLabel = *m.PublishedLabel, nil
	}
	return m
}
