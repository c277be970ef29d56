package piece

// Body returns the current record's packed bytes, for the trial with Pebble.
func (r *Reader) Body() []byte { return r.body }
