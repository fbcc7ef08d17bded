package api

import (
	"net/url"
	"regexp"
	"strconv"
	"strings"
)

// MaxWebURL bounds a WebURL, in bytes.
const MaxWebURL = 1024

// WebURL is the pattern of links to a repository's files on its code host, as in
// https://github.com/acme/api/blob/{commit}/{path}#L{line}. It is empty if there are none.
type WebURL string

// linePart is the end of a pattern that a link to a whole file leaves out: the fragment, or the parameters from the first that names the line.
var linePart = regexp.MustCompile(`(#|&[^&#]*\{line\}).*`)

func (w WebURL) ofWholeFile() string { return linePart.ReplaceAllString(string(w), "") }

// Check returns an *Error unless the pattern is empty, or makes http or https links to one host.
func (w WebURL) Check() error {
	if w == "" {
		return nil
	}
	page := w.ofWholeFile()
	u, err := url.Parse(string(w))
	switch {
	case len(w) > MaxWebURL, err != nil, strings.ContainsAny(string(w), ` "<>\`):
	case u.Scheme != "http" && u.Scheme != "https", u.Host == "", u.User != nil:
	case !strings.Contains(page, "{path}"), strings.Contains(page, "{line}"):
	default:
		return nil
	}
	return Errorf(CodeInvalidRequest, "Write it like https://HOST/OWNER/NAME/blob/{commit}/{path}#L{line}.",
		"web_url must be an http or https URL of at most %d bytes, with no login, with {path}, and with {line} only after that, behind a # or an &", MaxWebURL)
}

// Link returns the link to a line of a file, or with a line of 0 to the whole file. It is "" if the pattern is.
func (w WebURL) Link(commit, path string, line int) string {
	pattern := string(w)
	if line == 0 {
		pattern = w.ofWholeFile()
	}
	return strings.NewReplacer("{commit}", escapePath(commit), "{path}", escapePath(path), "{line}", strconv.Itoa(line)).Replace(pattern)
}

// commitForms has where a host's address of a file leaves that of its repository, and how that of a commit goes on:
// for GitHub and GitLab, Gitea, Bitbucket, Bitbucket Data Center, Gitiles, and Azure DevOps.
var commitForms = [][2]string{
	{"/blob/{commit}/", "/commit/{commit}"}, {"/src/commit/{commit}/", "/commit/{commit}"}, {"/src/{commit}/{path}#lines-", "/commits/{commit}"},
	{"/browse/{path}?at={commit}", "/commits/{commit}"}, {"/+/{commit}/", "/+/{commit}%5E%21"}, {"?path=/{path}&version=GC{commit}", "/commit/{commit}"},
}

// CommitLink returns the link to the commit that made a patch. For a host whose form isn't known, it is that of the file at the commit.
func (w WebURL) CommitLink(commit, path string) string {
	for _, form := range commitForms {
		if end := strings.LastIndex(string(w), form[0]); end >= 0 {
			return (w[:end] + WebURL(form[1])).Link(commit, path, 0)
		}
	}
	return w.Link(commit, path, 0)
}

var pathUnescaper = strings.NewReplacer("+", "%20", "%2F", "/")

// escapePath writes text so that it keeps its meaning in a URL's path and in its query alike.
func escapePath(text string) string { return pathUnescaper.Replace(url.QueryEscape(text)) }
