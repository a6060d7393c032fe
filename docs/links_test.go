package docs

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

// page is what a Markdown file links to, and the anchors of its headings.
type page struct {
	links   []string
	anchors map[string]bool
}

var notInAnchors = regexp.MustCompile(`[^\pL\pN _-]`)

// addHeading names the anchor as GitHub does, with a number if the heading is a repeat.
func (p *page) addHeading(title string) {
	name := strings.ReplaceAll(notInAnchors.ReplaceAllString(strings.ToLower(title), ""), " ", "-")
	anchor := name
	for n := 1; p.anchors[anchor]; n++ {
		anchor = fmt.Sprintf("%s-%d", name, n)
	}
	p.anchors[anchor] = true
}

func readPage(path string) page {
	source := assert.Must(os.ReadFile(path))
	tree := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	p := page{anchors: map[string]bool{}}
	_ = ast.Walk(tree, func(node ast.Node, entering bool) (ast.WalkStatus, error) { // this walker never fails
		if !entering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Heading:
			p.addHeading(string(node.Lines().Value(source)))
		case *ast.Link:
			p.links = append(p.links, string(node.Destination))
		case *ast.Image:
			p.links = append(p.links, string(node.Destination))
		}
		return ast.WalkContinue, nil
	})
	return p
}

// readPages reads the manual, the journal and the READMEs of the top directories, by their paths.
// It goes no deeper, since builds and Python environments leave other projects' files there.
func readPages() map[string]page {
	pages := map[string]page{}
	for _, pattern := range []string{"*.md", "docs/*.md", "journal/*.md", "journal/bugs/*.md", "[a-z]*/README.md"} {
		for _, name := range assert.Must(fs.Glob(os.DirFS(".."), pattern)) {
			path := filepath.Join("..", name)
			pages[path] = readPage(path)
		}
	}
	return pages
}

// follow says why a link in the file at from leads nowhere. It does not follow links out of the repository.
func follow(pages map[string]page, from, link string) error {
	to, err := url.Parse(link)
	if err != nil || to.IsAbs() {
		return err
	}
	path := from
	if to.Path != "" {
		path = filepath.Join(filepath.Dir(from), to.Path)
	}
	if _, err := os.Stat(path); err != nil || to.Fragment == "" || filepath.Ext(path) != ".md" {
		return err
	}
	target, ok := pages[path]
	if !ok {
		target = readPage(path)
	}
	if !target.anchors[to.Fragment] {
		return fmt.Errorf("%s has no such heading", path)
	}
	return nil
}

func TestEveryLinkResolves(t *testing.T) {
	pages := readPages()
	if len(pages["../README.md"].links) == 0 {
		t.Fatal("found no links in the README")
	}
	for from, p := range pages {
		for _, link := range p.links {
			if err := follow(pages, from, link); err != nil {
				t.Errorf("%s links to %s: %v", from, link, err)
			}
		}
	}
}
