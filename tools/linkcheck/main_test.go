package main

import (
	"slices"
	"testing"
	"testing/fstest"
)

func TestCheck(t *testing.T) {
	root := fstest.MapFS{
		"docs/a.md": {Data: []byte("# A\n\n[good](b.md#the---force-flag-isnt-safe) [self](#a) [web](https://example.com/x) `[code](no.md)`\n\n" +
			"| t |\n|---|\n| [file](c.md) ![picture](c.png) [heading](b.md#gone) |\n")},
		"docs/b.md": {Data: []byte("## The `--force` flag isn't safe\n")},
		"x.go":      {Data: []byte("// See docs/a.md, docs/old.md, docs/a.md#a and docs/a.md#gone.\n")},
	}
	want := []string{
		"docs/a.md: c.md: there is no docs/c.md",
		"docs/a.md: c.png: there is no docs/c.png",
		"docs/a.md: b.md#gone: docs/b.md has no such heading",
		"x.go: /docs/old.md: there is no docs/old.md",
		"x.go: /docs/a.md#gone: docs/a.md has no such heading",
	}
	if got := check(root, []string{"docs/a.md", "docs/b.md", "x.go"}); !slices.Equal(got, want) {
		t.Errorf("got %q\nwant %q", got, want)
	}
}
