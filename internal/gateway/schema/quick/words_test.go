package quick

import (
	"strconv"
	"strings"
	"testing"
)

func TestAnyByteInAnyPlaceIsReadAsStrconvDoes(t *testing.T) {
	for _, base := range []string{"9081726354918273645", "0123", "aB3dEf90"} {
		for at := range base {
			for c := range 256 {
				text := []byte(base)
				text[at] = byte(c)
				digits := len(text) - len(strings.TrimLeft(string(text), "0123456789"))
				want, _ := strconv.ParseUint(string(text[:digits]), 10, 64)
				if got, count := decimal(text); got != want || count != digits {
					t.Fatalf("%q is %d in %d digits", text, got, count)
				}
				if len(text) < 8 {
					continue
				}
				want, err := strconv.ParseUint(string(text[:8]), 16, 64)
				if got, ok := eightHex(text); ok != (err == nil) || ok && got != want {
					t.Fatalf("%q is %x, %v", text, got, ok)
				}
			}
		}
	}
}
