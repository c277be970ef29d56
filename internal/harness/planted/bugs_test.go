package planted

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Catching the bugs takes minutes, so this says at once when a change has moved the place of one.
func TestEveryBugHasItsPlace(t *testing.T) {
	var bugs []Bug
	for _, bug := range Bugs {
		bugs = append(bugs, bug.edits()...)
	}
	for _, bug := range PackageBugs {
		bugs = append(bugs, bug.edits()...)
	}
	for _, bug := range ChaosBugs {
		bugs = append(bugs, bug.edits()...)
	}
	for _, bug := range bugs {
		if _, _, err := plant(bug); err != nil {
			t.Errorf("%s: %v", bug.Name, err)
		}
	}
}

// plant returns the path of the bug's file, and what it would hold.
func plant(bug Bug) (path, source string, err error) {
	if path, err = filepath.Abs(filepath.Join("../..", bug.File)); err != nil {
		return "", "", err
	}
	original, err := os.ReadFile(path)
	if n := strings.Count(string(original), bug.Right); err == nil && n != 1 {
		err = fmt.Errorf("%s has %q %d times: plant this bug afresh", bug.File, bug.Right, n)
	}
	return path, strings.Replace(string(original), bug.Right, bug.Wrong, 1), err
}
