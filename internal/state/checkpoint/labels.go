package checkpoint

import (
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// Labels returns the versions of the packs and catalogs in dir, and of the pieces that those
// list. It writes nothing, and passes over a file that is too damaged to have one.
func Labels(fs vfs.FS, dir string) []format.Label {
	return format.Labels(fs, dir, func(path string) []format.Label {
		switch {
		case strings.HasSuffix(path, packSuffix):
			return sealLabel(fs, path, packMagic)
		case strings.HasSuffix(path, catalogSuffix):
			return append(sealLabel(fs, path, catalogMagic), pieceLabels(fs, path)...)
		}
		return nil
	})
}

func sealLabel(fs vfs.FS, path, magic string) []format.Label {
	file, size, err := openSized(fs, path)
	if err != nil {
		return nil
	}
	defer file.Close()
	trailer, err := readTrailer(file, size, magic)
	if err != nil {
		return nil
	}
	label := format.Label{Path: path, Format: format.Checkpoint, Version: trailer.version()}
	if !format.Checkpoint.Knows(label.Version) {
		_, err = unseal(file, size, magic)
		label.Proven = errors.Is(err, errFormat)
	}
	return []format.Label{label}
}

// pieceLabels has one label for each version among a catalog's pieces.
func pieceLabels(fs vfs.FS, path string) (labels []format.Label) {
	catalog, _ := readCatalog(fs, path)
	for _, m := range catalog.GetManifests() {
		for _, p := range m.GetPieces() {
			label := format.Label{Path: path, Format: format.Piece, Version: piece.VersionOf(p.GetMeta()), Proven: true}
			if p.GetPrices() {
				label.Format = format.Prices
			}
			if !slices.Contains(labels, label) {
				labels = append(labels, label)
			}
		}
	}
	return labels
}
