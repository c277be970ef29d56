package admission

import "testing"

func TestAnAddressIsOneClientWhateverItsPort(t *testing.T) {
	for remote, want := range map[string]Client{
		"10.1.2.3:5000":           "address 10.1.2.3",
		"[::ffff:10.1.2.3]:6000":  "address 10.1.2.3",
		"[2001:db8::1:2:3:4]:700": "address 2001:db8::/64",
		"[::1]:80":                "address ::1",
		"@":                       "address unknown",
	} {
		if got := Address(remote); got != want {
			t.Errorf("%s is %q, want %q", remote, got, want)
		}
	}
}
