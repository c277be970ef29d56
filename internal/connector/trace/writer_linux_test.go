package trace

import (
	"fmt"
	"os"
	"testing"
)

func TestADescriptorIsNotItsOwnFilesWriter(t *testing.T) {
	file, err := os.CreateTemp(t.TempDir(), "")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if hasWriter(file) {
		t.Error("a temporary file that is given as stdin would be refused")
	}
	byName := must(os.Open(fmt.Sprint("/dev/fd/", file.Fd())))
	defer byName.Close()
	if hasWriter(byName) {
		t.Error("one that is given by its descriptor's name would be refused")
	}
}
