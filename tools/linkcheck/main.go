// Linkcheck reports the links in the repository's Markdown that lead to no file or heading, and the
// paths of pages, named in comments and messages, that don't exist. It fetches nothing.
//
// Run it in tools/.
package main

import (
	"bytes"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

func main() {
	list, err := exec.Command("git", "-C", "..", "ls-files", "-z", "--cached", "--others", "--exclude-standard").Output()
	if err != nil {
		fmt.Fprintln(os.Stderr, "git ls-files:", err)
		os.Exit(1)
	}
	problems := check(os.DirFS(".."), strings.FieldsFunc(string(list), func(r rune) bool { return r == 0 }))
	for _, problem := range problems {
		fmt.Fprintln(os.Stderr, problem)
	}
	if len(problems) > 0 {
		os.Exit(1)
	}
}

// mention matches the path of a page, from the root of the repository, and any heading after it.
var mention = regexp.MustCompile(`\b(docs|journal)/[\w/-]+\.md\b(#[\w-]+)?`)

// check returns a line for each broken reference in the named files.
func check(root fs.FS, names []string) (problems []string) {
	for _, name := range names {
		source, err := fs.ReadFile(root, name)
		if err != nil || bytes.IndexByte(source, 0) >= 0 || strings.HasPrefix(name, "tools/linkcheck/") {
			continue // deleted but not yet committed, not text, or this program's own examples
		}
		var links []string
		if path.Ext(name) == ".md" {
			links = parse(source).links
		} else if path.Ext(name) != ".patch" { // whose paths are those of the tree that it would make
			for _, page := range mention.FindAll(source, -1) {
				links = append(links, "/"+string(page))
			}
		}
		for _, link := range links {
			if err := follow(root, name, link); err != nil {
				problems = append(problems, fmt.Sprintf("%s: %s: %v", name, link, err))
			}
		}
	}
	return problems
}

// follow returns an error unless a link in the file from leads somewhere.
func follow(root fs.FS, from, link string) error {
	u, err := url.Parse(link)
	if err != nil || u.Scheme != "" {
		return err
	}
	target := path.Join(path.Dir(from), u.Path)
	if u.Path == "" {
		target = from
	} else if path.IsAbs(u.Path) {
		target = u.Path[1:]
	}
	if _, err := fs.Stat(root, target); err != nil {
		return fmt.Errorf("there is no %s", target)
	}
	if u.Fragment == "" || path.Ext(target) != ".md" {
		return nil
	}
	source, err := fs.ReadFile(root, target)
	if err == nil && !slices.Contains(parse(source).anchors, u.Fragment) {
		return fmt.Errorf("%s has no such heading", target)
	}
	return err
}

type page struct {
	links   []string
	anchors []string
}

func parse(source []byte) (p page) {
	repeats := map[string]int{}
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	ast.Walk(document, func(node ast.Node, entering bool) (ast.WalkStatus, error) {
		if !entering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Link:
			p.links = append(p.links, string(node.Destination))
		case *ast.Image:
			p.links = append(p.links, string(node.Destination))
		case *ast.Heading:
			name := anchor(string(node.Lines().Value(source)))
			if repeats[name]++; repeats[name] > 1 {
				name = fmt.Sprintf("%s-%d", name, repeats[name]-1)
			}
			p.anchors = append(p.anchors, name)
		}
		return ast.WalkContinue, nil
	})
	return p
}

// anchor returns the fragment that GitHub gives a heading.
func anchor(heading string) string {
	return strings.Map(func(r rune) rune {
		switch {
		case r == ' ':
			return '-'
		case r == '-' || r == '_' || unicode.IsLetter(r) || unicode.IsDigit(r):
			return unicode.ToLower(r)
		}
		return -1
	}, heading)
}
