package mapping

import (
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

func nameUnder(identity string, id Value) (string, error) {
	m := must(Parse([]byte(readingBase + "kind: {always: RIDE_REQUEST}\nidentity: " + identity)))
	source, _, err := m.Identity.Of(recordOf(m, map[string]Value{"id": id}), nil)
	return string(source), err
}

func TestANumberNeverHasTwoNames(t *testing.T) {
	for plain, others := range map[string][]string{
		"7":                {"7.", "7.0", "7.00", "7.000", "7.0000", "7e+0", "70e-1", "0.7E1", "+7", "+7.0", "07.0"},
		"0":                {"0.0", "-0", "-0.0", "-0.000", "+0", "00.0"},
		"-7":               {"-7.0", "-7.000"},
		"7.5":              {"7.50", "7.500", "75e-1", "7.5e0", "07.5", "+7.5"},
		"0.5":              {".5", "0.50", "5e-01", "00.5"},
		"9007199254740993": {"9007199254740993.0", "9007199254740993.00"},
	} {
		for _, text := range append(others, plain) {
			if name, err := nameUnder("{name: r, id: id}", Text(text)); err == nil && name != "r/"+plain || err != nil && text == plain {
				t.Errorf("%s is named %s: %v", text, name, err)
			}
		}
	}
}

// These are the names under which version 5 stored such records.
func TestNoStoredNumberIsRenamed(t *testing.T) {
	for text, want := range map[string]string{"7.000": "r/7.000", "7.50": "r/7.50", "7.00": "r/7", "5e-01": "r/5e-01", "+7": "r/+7", "07.5": "r/07.5", "-0.0": "r/-0"} {
		if name, err := nameUnder("{name: r, id: id, as_written: true}", Text(text)); err != nil || name != want {
			t.Errorf("%s is named %s: %v", text, name, err)
		}
	}
	for _, text := range []string{"100", "007", "+14155550123", "+x", "01.02.2027", "12e340", "10.0.0.10", "trip-1.50", "2027-01-30"} {
		if name, err := nameUnder("{name: r, id: id}", Text(text)); err != nil || name != "r/"+text {
			t.Errorf("%s is named %s: %v", text, name, err)
		}
	}
}

func TestARoundedNumberIsNobodysID(t *testing.T) {
	for _, id := range []Value{Float(1 << 60), Float32(1<<24 + 1), Text("1152921504606846976.00"), Text("1e+18"), Text("1.23457E+14"), Text("1.234568e+14"), Text("1.23456789012E+14")} {
		refused := func(as string, err error) {
			if err == nil || !strings.Contains(err.Error(), "lost digits") {
				t.Errorf("%s as %s: got %v", &id, as, err)
			}
		}
		for _, format := range []string{"number", "string"} {
			m := must(Parse([]byte("{time: {from: at, format: unix_s}, cell: cell, kind: {always: RIDE_REQUEST}, actor: {from: id, format: " + format + "}}")))
			record := recordOf(m, map[string]Value{"at": Uint(1801402200), "cell": Text("892a100d2c3ffff"), "id": id})
			_, err := m.Shapes[0].Event(record, &event.Grid{Resolution: 9}, time.Time{})
			refused("an actor of the format "+format, err)
		}
		_, err := nameUnder("{name: r, id: id, as_written: true}", id)
		refused("an identity", err)
	}
}
