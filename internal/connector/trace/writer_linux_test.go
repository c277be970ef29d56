package trace

import (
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
}
