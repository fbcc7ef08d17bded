package githubapi

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net/url"
	"path"
	"strings"

	"github.com/spur-search/spur/api"
)

// item has those of GitHub's fields that Spur can fill in.
type item struct {
	Name        string      `json:"name"`
	Path        string      `json:"path"`
	SHA         string      `json:"sha"`
	HTMLURL     string      `json:"html_url"`
	Repository  *repository `json:"repository"`
	Score       float64     `json:"score"`
	TextMatches []textMatch `json:"text_matches"`
}

type repository struct {
	Name     string `json:"name"`
	FullName string `json:"full_name"`
	Owner    struct {
		Login string `json:"login"`
	} `json:"owner"`
	Private bool   `json:"private"`
	Fork    bool   `json:"fork"`
	HTMLURL string `json:"html_url"`
}

type textMatch struct {
	ObjectType string  `json:"object_type"`
	Property   string  `json:"property"`
	Fragment   string  `json:"fragment"`
	Matches    []match `json:"matches"`
}

type match struct {
	Text string `json:"text"`
	// Indices are in bytes, which is how gh reads them. It leaves out a line in which none begins a character.
	Indices [2]int `json:"indices"`
}

// describe returns a page's items, without their text. Their links lead to the code host where Spur knows it, and otherwise to Spur's own site.
func (s *Server) describe(ctx context.Context, site string, found *page) (items []item, err error) {
	repos := map[string]*repository{}
	for _, h := range found.hits {
		if repos[h.Repo] == nil {
			repos[h.Repo], err = s.describeRepo(ctx, site, h.Repo)
			if err != nil {
				return nil, err
			}
		}
		items = append(items, item{
			Name: path.Base(h.Path), Path: h.Path, SHA: h.blob, Repository: repos[h.Repo], Score: 1,
			HTMLURL: cmp.Or(h.links.Link(h.Commit, api.DecodePath(h.Path, h.PathBase64), 0), h.linkOn(site)),
		})
	}
	return items, nil
}

// describeRepo takes the long name of a ref too. That stays the full name, so that a file's branches and tags can be told apart.
func (s *Server) describeRepo(ctx context.Context, site, longName string) (*repository, error) {
	name, _ := api.SplitLongName(longName)
	repo := &repository{Name: path.Base(name), FullName: longName, Private: true, HTMLURL: site + "/tree?" + url.Values{"repo": {longName}}.Encode()}
	repo.Owner.Login, _, _ = strings.Cut(name, "/")
	settings, err := s.spur.Repo(ctx, name)
	if api.HasCode(err, api.CodeNotFound) {
		return repo, nil // It has been renamed or closed since the search began.
	}
	if err != nil {
		return nil, err
	}
	repo.Private, repo.Fork = !settings.Public, settings.Fork
	return repo, nil
}

func (h hit) linkOn(site string) string {
	params := url.Values{"repo": {h.Repo}, "path": {h.Path}}
	if len(h.PathBase64) > 0 {
		params = url.Values{"repo": {h.Repo}, "path_base64": {base64.StdEncoding.EncodeToString(h.PathBase64)}}
	}
	return site + "/file?" + params.Encode()
}

// textMatches has one for each line. For a file with none it has the path, since gh prints nothing else of a file in a pipe.
func (h hit) textMatches() (all []textMatch) {
	if len(h.lines) == 0 {
		return []textMatch{newTextMatch("path", h.Path, [][2]int{{0, len(h.Path)}})}
	}
	for _, line := range h.lines {
		all = append(all, newTextMatch("content", line.Text, line.Ranges))
	}
	return all
}

func newTextMatch(property, fragment string, ranges [][2]int) textMatch {
	found := textMatch{ObjectType: "FileContent", Property: property, Fragment: fragment, Matches: []match{}}
	for _, r := range ranges {
		found.Matches = append(found.Matches, match{Text: fragment[r[0]:r[1]], Indices: r})
	}
	return found
}

// writeAnswer encodes one item at a time, since identical files repeat their lines.
func writeAnswer(w io.Writer, found *page, items []item) error {
	out := bufio.NewWriter(w)
	fmt.Fprintf(out, `{"total_count":%d,"incomplete_results":%t,"items":[`, found.total, found.isUncounted)
	for i, one := range items {
		if i > 0 {
			fmt.Fprint(out, ",")
		}
		one.TextMatches = found.hits[i].textMatches()
		if err := api.Encode(out, one); err != nil {
			return err
		}
	}
	fmt.Fprintln(out, "]}")
	return out.Flush()
}
