package node

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/settings"
)

func TestDamagedSettingsAreMendedOrRefused(t *testing.T) {
	flags := settings.Values{"resolution": "8", "price-max": "2.0"}
	cluster, err := settings.Default().With(flags)
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	path := filepath.Join(dir, settingsName(cluster.Values()))
	if err := storeSettings(vfs.Default, dir, cluster); err != nil {
		t.Fatal(err)
	}
	data, _ := os.ReadFile(path)
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		os.WriteFile(path, data, 0o644)
		data[bit/8] ^= 1 << (bit % 8)
		if got, err := storedSettings(vfs.Default, dir, nil); err != nil || !maps.Equal(got.Values(), cluster.Values()) {
			t.Fatalf("with bit %d flipped: %+v, %v", bit, got, err)
		}
	}

	os.Truncate(path, 0)
	if got, err := storedSettings(vfs.Default, dir, nil); err == nil {
		t.Fatalf("an empty file gave %+v", got)
	}
	if _, err := storedSettings(vfs.Default, dir, flags); err != nil {
		t.Fatalf("with the flags that made it: %v", err)
	}
	if err := storeSettings(vfs.Default, dir, cluster); err != nil || len(readSettings(vfs.Default, path)) != settingsCopies {
		t.Fatalf("it was not mended: %v", err)
	}
}
