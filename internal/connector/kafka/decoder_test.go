package kafka

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/twmb/avro"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/event"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// The records and the mapping are those of the Avro guide.
func BenchmarkDecode(b *testing.B) {
	guide := regexp.MustCompile("(?s)```json\n(.*?)```.*<<'END'\n(.*?)identity:").FindStringSubmatch(string(must(os.ReadFile("../../../docs/guides/avro.md"))))
	file, schema := filepath.Join(b.TempDir(), "rides.avsc"), avro.MustParse(guide[1])
	must(0, os.WriteFile(file, []byte(guide[1]), 0o600))
	m := must(mapping.Parse([]byte(strings.Replace(guide[2], "timestamp", "rfc3339", 1))))
	for _, encoding := range []Encoding{{Format: Avro, Mapping: m, SchemaFile: file}, {Format: JSON, Mapping: m}} {
		records := make([]*kgo.Record, recordsAWorker-1)
		for i := range records {
			ride := map[string]any{"producer": "api-17", "sequence": i, "at": time.Now().UTC().Truncate(time.Millisecond), "test": false, "driver_id": rand.IntN(1e6),
				"type": "ONLINE", "position": map[string]any{"lat": float64(40_750_000+rand.IntN(1e4)) / 1e6, "lon": float64(-73_990_000+rand.IntN(1e4)) / 1e6}}
			if rand.IntN(4) == 0 {
				ride["type"], ride["fare"] = "FINISHED", json.Number(fmt.Sprintf("%.2f", 100*rand.Float64()))
			}
			if records[i] = (&kgo.Record{Value: must(json.Marshal(ride))}); encoding.Format == Avro {
				records[i].Value = must(schema.Encode(ride))
			}
		}
		b.Run(string(encoding.Format), func(b *testing.B) {
			d := must(encoding.decoder())
			for n := 0; n < b.N; n += len(records) {
				must(0, d.decode(records, event.Grid{Resolution: 9}, true).shapes[0].errs[0])
			}
		})
	}
}
