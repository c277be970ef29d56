package node

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/migrate"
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

// A cluster that hashed differently after an upgrade would look for each cell in the wrong checkpoint.
func TestAnEarlierClusterKeepsItsHashing(t *testing.T) {
	earlier := migrate.EarlierDefaults().Values()
	delete(earlier, "range-resolution")
	line, _ := json.Marshal(earlier)
	for name, file := range map[string]struct{ name, content string }{
		"version 1":          {"owner.east.east-1.4-shards.128-ranges", ""},
		"version 3":          {settingsName(earlier), string(line)},
		"version 3, damaged": {settingsName(earlier), ""},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			if err := os.WriteFile(filepath.Join(dir, file.name), []byte(file.content), 0o644); err != nil {
				t.Fatal(err)
			}
			start := func(flags settings.Values) (*node, error) {
				n := &node{Config: DefaultConfig()}
				n.Dir = dir
				n.Insisted = flags
				return n, n.chooseSettings()
			}
			if n, err := start(nil); err != nil || n.Cluster.Fingerprint() != earlier.Fingerprint() {
				t.Errorf("with no flags: %+v, %v", n.Cluster, err)
			}
			if n, err := start(settings.Values{"range-resolution": "7"}); err == nil {
				t.Errorf("a flag changed the settings to %+v", n.Cluster)
			}
		})
	}
}
