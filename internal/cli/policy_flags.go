package cli

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// laterValue is a flag that is a time, of which a duration counts forward from now.
type laterValue struct{ ms *int64 }

func (v *laterValue) Type() string   { return "time" }
func (v *laterValue) String() string { return showGiven(v.ms, dateAndTime) }

func (v *laterValue) Set(text string) error {
	var at timeValue
	if ahead, err := time.ParseDuration(text); err == nil {
		at = timeValue(time.Now().Add(ahead).UnixMilli())
	} else if at.Set(text) != nil {
		return errors.New("give how long from now, such as 2h, a time such as 2027-01-02T15:04:05Z, or Unix milliseconds")
	}
	v.ms = new(int64(at))
	return nil
}

// switchbackValue is a flag that holds one in JSON, or none if it is empty.
type switchbackValue struct{ *apiv1.Switchback }

func (v *switchbackValue) Type() string   { return "json" }
func (v *switchbackValue) String() string { return "" }

func (v *switchbackValue) Set(text string) error {
	if v.Switchback = nil; text == "" {
		return nil
	}
	v.Switchback = new(apiv1.Switchback)
	return protojson.Unmarshal([]byte(text), v.Switchback)
}

// overrides reports whether any arm has a field whose flag is given.
func overrides(s *apiv1.Switchback, given func(flag string) bool) bool {
	return slices.ContainsFunc(s.GetArms(), func(arm *apiv1.Switchback_Arm) (found bool) {
		for field := range arm.ProtoReflect().Range {
			found = found || given(string(field.Name()))
		}
		return found
	})
}
