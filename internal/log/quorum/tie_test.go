package quorum

import (
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
)

// rostersOf reads "abc abcC": a letter is a voter, and its capital a later life of the same node.
func rostersOf(text string) (rosters []roster) {
	for word := range strings.SplitSeq(text, " ") {
		var r roster
		for _, letter := range word {
			r = append(r, member{uint64(letter), strings.ToLower(string(letter)), true})
		}
		rosters = append(rosters, r)
	}
	return rosters
}

func TestWhoMayBreakATie(t *testing.T) {
	for _, c := range []struct {
		why, rosters, answered string
		want                   bool
	}{
		{"two of four are running, and one has restarted", "abcd abcd", "Abc", true},
		{"the other two may be running too", "abcd abcd", "ab", false},
		{"one running voter misses some quorums", "abcd abcd", "ABc", false},
		{"Raft can elect by itself", "abcd abcd", "abc", false},
		{"a and d may have committed more under the roster before", "abd abdc", "Abc", false},
		{"but not without a or b", "abd abdc", "abC", true},
		{"the roster before is unknown", " abcd", "Abc", false},
		{"c and d may have committed more under the roster after", "abcd abcd acd", "abC", false},
		{"one node can't be two running voters", "abc abcC", "ab", true},
		{"three voters never tie", "abc abc", "aB", false},
	} {
		answered := respondents{}
		for _, m := range rostersOf(c.answered)[0] {
			answered[m.node] = &quorumpb.Pledge{Id: m.id}
		}
		if got := answered.breaksTie(rostersOf(c.rosters)); got != c.want {
			t.Errorf("%s: got %v", c.why, got)
		}
	}
}
