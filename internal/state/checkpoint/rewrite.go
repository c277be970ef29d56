package checkpoint

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/state/window"
)

// Rewrite replaces the chosen pieces of the checkpoints in dir by what convert makes of them, in one commit: a crash
// leaves all as it was, or all replaced. No Manager may be running there. A piece that is damaged stays in its
// manifest, so that its checkpoint is found damaged, and fetched from another node, as it would have been.
func Rewrite(fs vfs.FS, dir string, chosen func(window.Piece) bool, convert func(data, meta []byte) (newData, newMeta []byte, err error)) error {
	s, err := openStore(fs, dir, nil, func() {})
	if err != nil {
		return err
	}
	defer s.close()
	held, b := s.held(), s.begin()
	for _, r := range slices.Sorted(maps.Keys(held)) {
		m := &Manifest{Range: r, At: held[r].At, Pieces: slices.Clone(held[r].Pieces), Names: held[r].Names}
		for i, p := range m.Pieces {
			if !chosen(p) || b.err != nil {
				continue
			}
			data := make([]byte, p.Size)
			if _, err = s.Piece(p.ID).ReadAt(data, 0); errors.Is(err, errDamaged) || errors.Is(err, errGone) {
				continue
			} else if err == nil {
				data, p.Meta, err = convert(data, p.Meta)
			}
			if err == nil {
				p.ID, err = b.put(data)
			}
			if p.Size = int64(len(data)); err != nil {
				b.err = fmt.Errorf("range %d: %w", r, err)
			}
			m.Pieces[i], b.manifests[r] = p, m
		}
	}
	return b.commit()
}
